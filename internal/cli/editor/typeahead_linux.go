package editor

import "golang.org/x/sys/unix"

// These are the requests that read and change a terminal's mode.
const (
	getMode = unix.TCGETS
	setMode = unix.TCSETS
)

// noKey turns off a special key of the terminal.
const noKey = 0
