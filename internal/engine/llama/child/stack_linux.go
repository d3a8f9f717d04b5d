//go:build amd64 || arm64

package child

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"
)

// spareStackBytes is how much stack any thread has left.
const spareStackBytes = 1 << 20

// threadMain returns a C function that calls the func() to which its argument points. There is only one, because a process
// can make only so many.
var threadMain = sync.OnceValue(func() uintptr {
	return purego.NewCallback(func(f *func()) uintptr {
		(*f)()
		return 0
	})
})

// withStack calls f on a thread where the C functions that it calls have at least that much stack. Only the part that
// they use takes memory.
func withStack(bytes int, f func()) (err error) {
	if bytes <= spareStackBytes {
		f()
		return nil
	}
	space, err := reserve(roundUp(bytes, spareStackBytes) + 2*spareStackBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unix.Munmap(space)) }()
	// The lowest part stays unreadable, so that an overflow cannot write over other memory.
	stack := space[spareStackBytes:]
	err = commit(stack)
	call := func(name string, args ...uintptr) {
		var function uintptr
		if err == nil {
			function, err = purego.Dlsym(purego.RTLD_DEFAULT, name)
		}
		if err != nil {
			return
		}
		if status, _, _ := purego.SyscallN(function, args...); int32(status) != 0 {
			err = os.NewSyscallError(name, unix.Errno(int32(status)))
		}
	}
	thread := &struct {
		main func()
		id   uintptr
		// attributes has room for a pthread_attr_t.
		attributes [16]uintptr
	}{main: f}
	var pinned runtime.Pinner
	defer pinned.Unpin()
	pinned.Pin(thread)
	attributes := uintptr(unsafe.Pointer(&thread.attributes))
	call("pthread_attr_init", attributes)
	call("pthread_attr_setstack", attributes, addressOf(stack), uintptr(len(stack)))
	call("pthread_create", uintptr(unsafe.Pointer(&thread.id)), attributes, threadMain(), uintptr(unsafe.Pointer(&thread.main)))
	call("pthread_join", thread.id, 0)
	call("pthread_attr_destroy", attributes)
	return err
}
