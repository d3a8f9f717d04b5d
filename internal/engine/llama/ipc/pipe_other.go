//go:build !linux && !windows

package ipc

import "os"

func newPipe() (r, w *os.File, err error) { return os.Pipe() }
