package slowclock

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// FileAge is the time since a file was changed, in the machine's seconds. A file's
// times are the kernel's, so time.Since would take them to lie in the future.
func FileAge(info fs.FileInfo) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME, &now) // Reading this clock cannot fail.
	return time.Unix(now.Unix()).Sub(info.ModTime())
}
