package durable

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// ChangeTimeNs returns when a file was last changed in any way, which copying programs do not put
// back as they do the time of modification. It returns zero if the system cannot say.
func ChangeTimeNs(f *os.File) int64 {
	var info struct {
		created, read, written, changed windows.Filetime
		attributes, padding             uint32
	}
	err := windows.GetFileInformationByHandleEx(windows.Handle(f.Fd()), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)))
	if err != nil {
		return 0
	}
	return info.changed.Nanoseconds()
}
