//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"fmt"
	"time"
	"unsafe"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"
)

const reserveFlags = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE

// reserve returns a range of address space that has no memory behind it and cannot be read.
func reserve(size int) ([]byte, error) { return unix.Mmap(-1, 0, size, unix.PROT_NONE, reserveFlags) }

// commit makes reserved pages of memory readable and writable.
func commit(pages []byte) error { return unix.Mprotect(pages, unix.PROT_READ|unix.PROT_WRITE) }

// seal makes committed pages of memory read-only.
func seal(pages []byte) error { return unix.Mprotect(pages, unix.PROT_READ) }

// decommit frees pages, and makes them unreadable, in one step.
func decommit(pages []byte) error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&pages[0]), uintptr(len(pages)), unix.PROT_NONE, reserveFlags|unix.MAP_FIXED)
	return err
}

// loadLibrary loads a shared library and its dependencies. Its symbols stay its own, since the variants of a backend all
// have the same.
func loadLibrary(path string) (symbolFinder, error) {
	handle, err := purego.Dlopen(path, purego.RTLD_NOW|purego.RTLD_LOCAL)
	if err != nil {
		return nil, fmt.Errorf("this system cannot load llama.cpp: %w", err)
	}
	return func(name string) (uintptr, error) { return purego.Dlsym(handle, name) }, nil
}

// observe returns this process's activity so far.
func observe() activity {
	var used unix.Rusage
	// The call cannot fail with these arguments.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used)
	return activity{cpu: time.Duration(used.Utime.Nano() + used.Stime.Nano()), pagesRead: used.Majflt, blocked: blockedThreads()}
}

func goString(text *byte) string { return unix.BytePtrToString(text) }
