package test

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAFileThatCannotReachItsDiskIsNotPublished(t *testing.T) {
	t.Parallel()
	if err := exec.Command("strace", "-o", "/dev/null", "true").Run(); err != nil {
		t.Skipf("this needs strace: %v", err)
	}
	operator, file := newMachine(t), generate(t, 1)
	operator.run("init", "127.0.0.1:1")
	publishWithoutSyncOf := func(path string) *process {
		return operator.spawn(exec.Command("strace", "-f", "-o", "/dev/null", "-P", path, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO",
			kestrel, "publish", file, "--no-profile"))
	}
	publishWithoutSyncOf(file).fail("could not be written to its disk")
	publishWithoutSyncOf(filepath.Join(operator.data, "operator")).fail("signed and in effect")
}
