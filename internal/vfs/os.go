package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
)

type osFS struct {
	root string
	// permissions limits those of new files and directories, as the umask does.
	permissions os.FileMode
}

// NewOS returns the operating system's directory tree at root, which it creates if absent.
func NewOS(root string) (FS, error) { return newOS(root, 0o777) }

// NewPrivateOS is like NewOS, but only the owner can access the files and directories that it creates.
func NewPrivateOS(root string) (FS, error) { return newOS(root, 0o700) }

func newOS(root string, permissions os.FileMode) (FS, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	existing := root
	for {
		if _, err := os.Stat(existing); !errors.Is(err, os.ErrNotExist) {
			break
		}
		existing = filepath.Dir(existing)
	}
	o := osFS{root, permissions}
	if err := o.makeDirectoryBelow(existing, root); err != nil {
		return nil, err
	}
	return o, nil
}

func (o osFS) resolvePath(name string) string { return filepath.Join(o.root, name) }

func (o osFS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(o.resolvePath(name), os.O_RDWR|flags, o.permissions&0o666)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (o osFS) Create(name string) (File, error) { return o.openFile(name, os.O_CREATE|os.O_TRUNC) }

func (o osFS) Open(name string) (File, error) { return o.openFile(name, 0) }

func (o osFS) Remove(name string) error { return os.Remove(o.resolvePath(name)) }

func (o osFS) Rename(oldName, newName string) error {
	return os.Rename(o.resolvePath(oldName), o.resolvePath(newName))
}

func (o osFS) MakeDirectory(name string) error {
	return o.makeDirectoryBelow(o.root, o.resolvePath(name))
}

func (o osFS) List(directory string) ([]string, error) {
	file, err := os.Open(o.resolvePath(directory))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (o osFS) SyncDirectory(directory string) error { return syncDirectory(o.resolvePath(directory)) }

func (o osFS) GetFreeBytes() (int64, error) { return getFreeBytes(o.root) }

// makeDirectoryBelow creates directory and syncs its parents up to ancestor. It syncs existing entries too, because
// the process that created them may have been killed before its own sync.
func (o osFS) makeDirectoryBelow(ancestor, directory string) error {
	if err := os.MkdirAll(directory, o.permissions); err != nil {
		return err
	}
	for len(directory) > len(ancestor) {
		directory = filepath.Dir(directory)
		if err := syncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}

func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
