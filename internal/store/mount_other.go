//go:build !linux

package store

import "path/filepath"

// MayBeMounted reports whether a folder may be a mount point.
func MayBeMounted(dir string) bool { return !SameDisk(dir, filepath.Dir(dir)) }
