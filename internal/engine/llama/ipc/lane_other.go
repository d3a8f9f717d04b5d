//go:build !linux && !windows

package ipc

import "os"

func newLane() (r, w *os.File, err error) { return os.Pipe() }
