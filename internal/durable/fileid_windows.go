package durable

import (
	"os"

	"golang.org/x/sys/windows"
)

// IDOf returns the identity of a file or a folder, or zero if it cannot be looked at.
func IDOf(path string) FileID {
	f, err := os.Open(path)
	if err != nil {
		return FileID{}
	}
	defer f.Close()
	var info windows.ByHandleFileInformation
	if windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info) != nil {
		return FileID{}
	}
	return FileID{Device: uint64(info.VolumeSerialNumber), Inode: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)}
}
