//go:build !unix

package maxprocs

import "time"

// cpuTime fails on Windows, which counts CPU time in steps that are too coarse for quickCheck.
func cpuTime() (used time.Duration, ok bool) { return 0, false }
