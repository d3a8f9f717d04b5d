//go:build !windows

package ipc

import (
	"os"
	"os/exec"
)

// bequeath has a command inherit files, and returns the numbers by which it will know them.
func bequeath(cmd *exec.Cmd, files []*os.File) (numbers []uintptr, err error) {
	const afterStandardError = 3
	cmd.ExtraFiles = files
	for i := range files {
		numbers = append(numbers, uintptr(afterStandardError+i))
	}
	return numbers, nil
}
