//go:build (darwin || windows) && (amd64 || arm64)

package child

// These functions only speed up memory allocation, with calls that exist only on Linux. Here they
// do nothing.

func preferHugePages([]byte) {}

func prefault([]byte) {}

func movePages(_, _ []byte) {}

// discard sets memory to zero. Only on Linux does it also free the pages.
func discard(memory []byte) { clear(memory) }
