package conversation

import (
	"os"
	"os/exec"
	"testing"
)

func TestAPipelineIsToldFromAPipeThatWasLeftOpen(t *testing.T) {
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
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
