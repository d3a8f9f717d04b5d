//go:build !(linux || darwin || freebsd || netbsd || openbsd)

package editor

// keepKeys does nothing on this system.
func keepKeys(int) bool { return false }

func onForeground(int, func()) (stop func()) { return func() {} }
