package ipc

import (
	"os/exec"
	"unsafe"

	"golang.org/x/sys/windows"
)

// startTethered starts a process in a job that ends with this process, even if it is suspended. If
// that cannot be arranged, it still exits when its standard input closes.
func startTethered(cmd *exec.Cmd) error {
	if err := cmd.Start(); err != nil {
		return err
	}
	// The job's handle is left open, since closing it would kill the process.
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return nil
	}
	var limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
	limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE
	_, _ = windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation, uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits)))
	_ = cmd.Process.WithHandle(func(process uintptr) { _ = windows.AssignProcessToJobObject(job, windows.Handle(process)) })
	return nil
}
