//go:build linux || darwin || freebsd || netbsd || openbsd

package editor

import "golang.org/x/sys/unix"

// keepKeys has the terminal keep what is typed as it is, until the editor reads it. The system would otherwise edit each line
// itself, and drop the end of a long one. Ctrl-C still sends its signal. It reports whether it has worked.
func keepKeys(terminal int) bool {
	mode, err := unix.IoctlGetTermios(terminal, getMode)
	if err != nil {
		return false
	}
	mode.Lflag &^= unix.ICANON | unix.ECHO | unix.IEXTEN
	mode.Iflag &^= unix.ICRNL
	mode.Cc[unix.VQUIT] = noKey // That key would kill the program, and leave the terminal in this mode.
	mode.Cc[unix.VMIN] = 1
	mode.Cc[unix.VTIME] = 0
	return unix.IoctlSetTermios(terminal, setMode, mode) == nil
}
