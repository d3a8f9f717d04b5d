//go:build !linux || !(amd64 || arm64)

package store

import "os"

// readCached always reports a miss, because this system has no read that never waits for the disk.
func readCached(*os.File, []byte, int64) (ok bool) { return false }
