package catalog

// Import adds restored history to the catalog.
type Import struct{}

func (*Import) applyTo(*Generation) error { return newConflict("import is not implemented") }
