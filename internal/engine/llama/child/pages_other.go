//go:build (darwin || windows) && (amd64 || arm64)

package child

// Only Linux takes these hints.

func preferHugePages([]byte) {}

func prefault([]byte) {}

func movePages(_, _ []byte) {}
