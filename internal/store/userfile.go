package store

import (
	"math"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// IsAmongFiles reports whether path leads to the same file as one of the others. It gives up on their drive if that does not answer.
func IsAmongFiles(path string, others []string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return false
	}
	found, _ := ctxtime.Within(new(ctxtime.Guard), lookPatience, func() (bool, error) {
		return slices.ContainsFunc(others, func(other string) bool {
			otherInfo, err := os.Stat(other)
			return err == nil && os.SameFile(info, otherInfo)
		}), nil
	})
	return found
}

// IsServed reports whether a running seed or donor of any data folder has marked a file as one that it serves. See mark.go.
func IsServed(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return hasMark(f, firstMark, math.MaxInt64)
}
