//go:build (darwin || windows) && (amd64 || arm64)

package child

// withStack calls f. Only Linux's std::regex needs more stack for a longer word.
func withStack(_ int, f func()) error {
	f()
	return nil
}
