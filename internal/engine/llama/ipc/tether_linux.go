package ipc

import (
	"os/exec"
	"syscall"
)

// startTethered starts a process that the kernel kills when the calling thread ends, even if the
// process is stopped.
func startTethered(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}
