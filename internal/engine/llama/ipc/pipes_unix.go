//go:build !windows

package ipc

import (
	"os"
	"os/exec"
)

// passFiles makes a command's process inherit files, and returns their file descriptors in that
// process.
func passFiles(cmd *exec.Cmd, files []*os.File) (numbers []uintptr, err error) {
	const afterStandardError = 3
	cmd.ExtraFiles = files
	for i := range files {
		numbers = append(numbers, uintptr(afterStandardError+i))
	}
	return numbers, nil
}
