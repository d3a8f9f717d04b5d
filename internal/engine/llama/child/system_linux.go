//go:build amd64 || arm64

package child

import (
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// widen lets a pipe carry weights in fewer steps. Failing to costs only time.
func widen(pipe *os.File) { _, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, 1<<20) }

// preferHugePages applies to memory that has not been touched yet. Failing to
// costs only time.
func preferHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_HUGEPAGE) }

// prefault backs memory in one call, instead of a fault for each page. Failing to
// costs only time.
func prefault(pages []byte) { _ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }

// memoryLimitBytes returns the limit of the container that the process is in.
func memoryLimitBytes() int64 {
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return limit
	}
	return math.MaxInt64
}
