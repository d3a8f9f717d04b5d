//go:build !linux

package slowclock

import (
	"io/fs"
	"time"
)

// FileAge is the time since a file was changed. Only on Linux can a clock be slowed.
func FileAge(info fs.FileInfo) time.Duration { return time.Since(info.ModTime()) }
