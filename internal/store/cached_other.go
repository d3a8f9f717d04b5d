//go:build !linux || !(amd64 || arm64)

package store

import "os"

func readCached(*os.File, []byte, int64) (ok bool) { return false }
