package test

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAFileThatCannotReachItsDiskIsNotPublished(t *testing.T) {
	t.Parallel()
	needStrace(t)
	operator, file := newMachine(t), generate(t, 1)
	operator.run("init", "127.0.0.1:1")
	publishWithoutSyncOf := func(path string) *process {
		return operator.beginWithoutSyncOf(path, "publish", file, "--no-profile")
	}
	publishWithoutSyncOf(file).fail("could not be written to its disk")
	publishWithoutSyncOf(filepath.Join(operator.data, "operator")).fail("signed and in effect")
}

func TestACommandThatIsRepeatedAfterAFailedSyncSyncsAgain(t *testing.T) {
	t.Parallel()
	needStrace(t)
	operator := newMachine(t)
	operator.run("init", "127.0.0.1:1")
	operator.run("publish", generate(t, 1), "--name", model, "--no-profile", "--staged")
	operator.run("ban", "192.0.2.0/24")
	for _, command := range [][]string{{"release", model}, {"withdraw", model}, {"ban", "--lift", "192.0.2.0/24"}} {
		for range 2 {
			operator.beginWithoutSyncOf(filepath.Join(operator.data, "operator"), command...).fail("input/output error")
		}
	}
}

func needStrace(t *testing.T) {
	if err := exec.Command("strace", "-o", "/dev/null", "true").Run(); err != nil {
		t.Skipf("this needs strace: %v", err)
	}
}

func (m *machine) beginWithoutSyncOf(path string, args ...string) *process {
	flags := []string{"-f", "-o", "/dev/null", "-P", path, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO", kestrel}
	return m.spawn(exec.Command("strace", append(flags, args...)...))
}
