//go:build !linux && !windows

package ipc

import (
	"os/exec"
	"syscall"
)

// startTethered starts a process in a group of its own. If it is stopped when its parent ends, the
// kernel then sends it SIGHUP.
func startTethered(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}
