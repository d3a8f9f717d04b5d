//go:build amd64 || arm64

package child

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// allowHoles returns an error if a file cannot have ranges that take no space.
func allowHoles(f *os.File) error {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) != nil || unix.ByteSliceToString(stat.Fstypename[:]) != "apfs" {
		return errors.ErrUnsupported
	}
	return nil
}
