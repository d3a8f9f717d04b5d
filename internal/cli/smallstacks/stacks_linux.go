//go:build amd64 || arm64

package smallstacks

import (
	"os"
	"slices"
	"unsafe"

	"github.com/ebitengine/purego"
)

// stackBytes is ample for the only C code that runs outside the engine's process, which looks up names.
const stackBytes = 256 << 10

// This cannot wait for main: the first garbage collection comes while other packages start, and makes a thread for each core.
func init() {
	if isEngine := len(os.Args) > 2 && slices.Equal(os.Args[1:3], []string{"engine", "child"}); isEngine {
		return
	}
	attributes := new([16]uintptr) // That has room for a pthread_attr_t.
	for _, name := range []string{"pthread_attr_init", "pthread_attr_setstacksize", "pthread_setattr_default_np"} {
		function, err := purego.Dlsym(purego.RTLD_DEFAULT, name)
		if err != nil {
			return
		}
		purego.SyscallN(function, uintptr(unsafe.Pointer(attributes)), stackBytes) // Only the second takes the size.
	}
}
