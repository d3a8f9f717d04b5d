package conversation

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAPipelineIsToldFromAPipeThatWasLeftOpen(t *testing.T) {
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	wantPipelineFound(t, in, out)
}

func TestACommandMayWriteThroughANamedPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	made := syscall.Mkfifo(path, 0o600)
	in, inErr := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	out, outErr := os.OpenFile(path, os.O_WRONLY, 0)
	if err := errors.Join(made, inErr, outErr); err != nil {
		t.Fatal(err)
	}
	wantPipelineFound(t, in, out)
}

func wantPipelineFound(t *testing.T, in, out *os.File) {
	t.Helper()
	defer in.Close()
	defer out.Close()
	writer := exec.Command("sleep", "600")
	writer.Stdout = out
	if isFedByACommand(in) {
		t.Error("a pipe that no other command has was taken for a pipeline")
	}
	if err := writer.Start(); err != nil {
		t.Fatal(err)
	}
	defer writer.Wait()
	defer writer.Process.Kill()
	if !isFedByACommand(in) {
		t.Error("the command that writes to the pipe was not found")
	}
}
