//go:build darwin || freebsd || netbsd || openbsd

package editor

import "golang.org/x/sys/unix"

// These are the requests that read and change a terminal's mode.
const (
	getMode = unix.TIOCGETA
	setMode = unix.TIOCSETA
)

// noKey turns off a special key of the terminal.
const noKey = 0xff
