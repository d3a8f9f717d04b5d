//go:build (darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"os"
)

// hollowFile makes a temporary file of some size that begins with head. The rest takes no space.
func hollowFile(head []byte, size int64) (path string, remove func(), err error) {
	f, err := os.CreateTemp("", "kestrel-header-*")
	if err != nil {
		return "", nil, err
	}
	remove = func() { os.Remove(f.Name()) }
	_, err = f.Write(head)
	if err == nil {
		err = allowHoles(f)
	}
	if err == nil {
		err = f.Truncate(size)
	}
	if err = errors.Join(err, f.Close()); err != nil {
		remove()
		return "", nil, err
	}
	return f.Name(), remove, nil
}
