package child

import (
	"math"
	"os"
)

// macOS has no counterparts of what system_linux.go tunes.

func widen(*os.File) {}

func preferHugePages([]byte) {}

func prefault([]byte) {}

func memoryLimitBytes() int64 { return math.MaxInt64 }
