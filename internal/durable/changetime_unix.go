//go:build unix

package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// ChangeTimeNs returns when a file was last changed in any way. Unlike the time of modification, no
// program can put it back. It returns zero if the system cannot say.
func ChangeTimeNs(f *os.File) int64 {
	var info unix.Stat_t
	if unix.Fstat(int(f.Fd()), &info) != nil {
		return 0
	}
	return info.Ctim.Nano()
}
