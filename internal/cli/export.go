package cli

import "errors"

type exportCommand struct{}

func (*exportCommand) Run() error { return errors.ErrUnsupported }
