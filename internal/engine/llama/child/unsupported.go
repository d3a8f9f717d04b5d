//go:build !((linux || darwin || windows) && (amd64 || arm64))

package child

import (
	"fmt"
	"runtime"
)

// Run returns an error, because llama.cpp is not supported on this platform.
func Run() error {
	return fmt.Errorf("real models cannot run on %s/%s", runtime.GOOS, runtime.GOARCH)
}
