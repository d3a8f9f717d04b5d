//go:build linux || darwin || freebsd || netbsd || openbsd

package editor

import (
	"os"
	"os/signal"

	"golang.org/x/sys/unix"
)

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

// onForeground calls f whenever the program has been suspended and gets its terminal back, until stop has returned.
func onForeground(terminal int, f func()) (stop func()) {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, unix.SIGCONT)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range continued {
			own, _ := unix.Getpgid(0) // It cannot fail for this process.
			if owner, err := unix.IoctlGetInt(terminal, unix.TIOCGPGRP); err == nil && owner == own {
				f()
			}
		}
	}()
	return func() {
		signal.Stop(continued)
		close(continued)
		<-done
	}
}
