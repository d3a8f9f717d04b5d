//go:build unix

package interrupt

import (
	"os"

	"golang.org/x/sys/unix"
)

// InBackground reports whether another job has the terminal of standard input. The system would stop this process if it read that.
func InBackground() bool {
	foreground, err := unix.IoctlGetInt(int(os.Stdin.Fd()), unix.TIOCGPGRP)
	own, _ := unix.Getpgid(0) // A process can always ask for its own.
	return err == nil && foreground != own
}

// InScript reports whether this process is only a part of a job that a shell has started, as a line of a script is.
func InScript() bool {
	job, _ := unix.Getpgid(0) // A process can always ask for its own.
	session, _ := unix.Getsid(0)
	return job != os.Getpid() && job != session
}
