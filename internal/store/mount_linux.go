package store

import "golang.org/x/sys/unix"

// MayBeMounted reports whether a folder may be a mount point, even of a folder on the same file system.
func MayBeMounted(dir string) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, 0, 0, &stat)
	kernelTells := err == nil && stat.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0
	return !kernelTells || stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
