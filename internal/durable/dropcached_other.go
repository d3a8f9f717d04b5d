//go:build !linux

package durable

import "os"

// DropCached does nothing on this system.
func DropCached(*os.File) bool { return false }
