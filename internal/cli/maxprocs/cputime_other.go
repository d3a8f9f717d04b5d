//go:build !unix

package maxprocs

import "time"

// cpuTime reports nothing on Windows, which counts CPU time in steps too coarse to measure the load every 50 ms.
func cpuTime() (used time.Duration, ok bool) { return 0, false }
