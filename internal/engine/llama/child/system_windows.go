//go:build amd64 || arm64

package child

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/windows"
)

// These are the Windows versions of the functions that system_unix.go documents.

func reserve(size int) ([]byte, error) {
	address, err := windows.VirtualAlloc(0, uintptr(size), windows.MEM_RESERVE, windows.PAGE_NOACCESS)
	if err != nil {
		return nil, err
	}
	return bytesAt(address, int64(size)), nil
}

func commit(pages []byte) error {
	_, err := windows.VirtualAlloc(addressOf(pages), uintptr(len(pages)), windows.MEM_COMMIT, windows.PAGE_READWRITE)
	return err
}

func seal(pages []byte) error {
	return windows.VirtualProtect(addressOf(pages), uintptr(len(pages)), windows.PAGE_READONLY, new(uint32))
}

func decommit(pages []byte) error {
	return windows.VirtualFree(addressOf(pages), uintptr(len(pages)), windows.MEM_DECOMMIT)
}

// loadLibrary loads llama.cpp's DLLs, and returns a function that looks up a symbol in each in
// turn. Unlike Unix, Windows does not search a library's dependencies for a symbol.
func loadLibrary(path string) (find func(name string) (uintptr, error), err error) {
	dir := filepath.Dir(path)
	if err := windows.SetDllDirectory(dir); err != nil {
		return nil, err
	}
	var handles []windows.Handle
	ggml := "ggml" + filepath.Base(path)[len("llama"):]
	for _, name := range []string{filepath.Base(path), ggml, "ggml-base.dll"} {
		handle, err := windows.LoadLibrary(filepath.Join(dir, name))
		if err != nil {
			return nil, fmt.Errorf("this system cannot load llama.cpp; is Microsoft's Visual C++ Redistributable installed? %w", err)
		}
		handles = append(handles, handle)
	}
	return func(name string) (address uintptr, err error) {
		for _, handle := range handles {
			address, err = windows.GetProcAddress(handle, name)
			if err == nil {
				break
			}
		}
		return address, err
	}, nil
}

func observe() activity {
	var created, exited, kernel, user windows.Filetime
	// The call cannot fail for the current process.
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &created, &exited, &kernel, &user)
	ticks := int64(kernel.HighDateTime+user.HighDateTime)<<32 + int64(kernel.LowDateTime) + int64(user.LowDateTime)
	return activity{cpu: time.Duration(ticks) * 100 * time.Nanosecond, blocked: blockedThreads()}
}

// allowHoles lets a file have ranges that take no space.
func allowHoles(f *os.File) error {
	return windows.DeviceIoControl(windows.Handle(f.Fd()), windows.FSCTL_SET_SPARSE, nil, 0, nil, 0, new(uint32), nil)
}

func goString(text *byte) string { return windows.BytePtrToString(text) }
