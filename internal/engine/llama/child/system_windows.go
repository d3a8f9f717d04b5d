//go:build amd64 || arm64

package child

import (
	"fmt"
	"os"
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

// loadLibrary has Windows look for a DLL's dependencies beside that DLL, and not beside this program, which may lie among
// a user's downloads.
func loadLibrary(path string) (symbolFinder, error) {
	// A backend whose driver is missing must fail without a dialogue box.
	windows.SetErrorMode(windows.SetErrorMode(0) | windows.SEM_FAILCRITICALERRORS)
	handle, err := windows.LoadLibraryEx(path, 0, windows.LOAD_WITH_ALTERED_SEARCH_PATH)
	if err != nil {
		return nil, fmt.Errorf("this system cannot load llama.cpp's %s; is Microsoft's Visual C++ Redistributable installed? %w", path, err)
	}
	return func(name string) (uintptr, error) { return windows.GetProcAddress(handle, name) }, nil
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
