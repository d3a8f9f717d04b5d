//go:build amd64 || arm64

package child

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// hollowFile makes a temporary file of some size that begins with head. The rest takes no space.
func hollowFile(head []byte, size int64) (path string, remove func(), err error) {
	fd, err := unix.MemfdCreate("header", unix.MFD_CLOEXEC)
	if err != nil {
		return "", nil, err
	}
	path = fmt.Sprint("/proc/self/fd/", fd)
	f := os.NewFile(uintptr(fd), path)
	_, err = f.Write(head)
	if err = errors.Join(err, f.Truncate(size), unix.Access(path, unix.R_OK)); err != nil {
		f.Close()
		return "", nil, err
	}
	return path, func() { f.Close() }, nil
}
