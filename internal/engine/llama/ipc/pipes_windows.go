package ipc

import (
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/windows"
)

// passFiles makes a command's process inherit files, and returns their handles in that process.
func passFiles(cmd *exec.Cmd, files []*os.File) (numbers []uintptr, err error) {
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	for _, f := range files {
		if err := windows.SetHandleInformation(windows.Handle(f.Fd()), windows.HANDLE_FLAG_INHERIT, windows.HANDLE_FLAG_INHERIT); err != nil {
			return nil, err
		}
		cmd.SysProcAttr.AdditionalInheritedHandles = append(cmd.SysProcAttr.AdditionalInheritedHandles, syscall.Handle(f.Fd()))
		numbers = append(numbers, f.Fd())
	}
	return numbers, nil
}
