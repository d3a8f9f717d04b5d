//go:build unix

package durable

import "golang.org/x/sys/unix"

// IDOf returns the identity of a file or a folder, or zero if it cannot be looked at.
func IDOf(path string) FileID {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return FileID{}
	}
	return FileID{Device: uint64(info.Dev), Inode: info.Ino} //nolint:unconvert // The field has different types on different systems.
}
