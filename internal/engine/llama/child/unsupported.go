//go:build !((linux || darwin || windows) && (amd64 || arm64))

package child

import (
	"fmt"
	"runtime"
)

// Run fails: there is no arena for this platform.
func Run() error {
	return fmt.Errorf("real models cannot run on %s/%s", runtime.GOOS, runtime.GOARCH)
}
