//go:build !linux

package store

import "os"

// Files are marked only on Linux.

func setMark(*os.File, int64) {}

func hasMark(*os.File, int64, int64) bool { return false }
