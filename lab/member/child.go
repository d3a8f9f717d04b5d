//go:build linux

package member

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// Child is a program that does a node's work. It logs to the node's log, writes
// JSON values to its output, and must exit when its input ends. It is in the
// node's process group, and so is paused and killed with it.
type Child struct {
	Input  io.Writer
	Output *json.Decoder

	cmd  *exec.Cmd
	done chan struct{}
	err  error
}

// StartChild starts a Child.
func StartChild(name string, args ...string) (*Child, error) {
	c := &Child{cmd: exec.Command(name, args...), done: make(chan struct{})}
	output, writer := io.Pipe()
	c.cmd.Stdout = writer
	c.cmd.Stderr = os.Stderr
	c.Output = json.NewDecoder(output)
	var err error
	c.Input, err = c.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := c.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(c.done)
		c.err = c.cmd.Wait()
		writer.CloseWithError(c.err)
	}()
	return c, nil
}

// Done is closed when the program has exited.
func (c *Child) Done() <-chan struct{} { return c.done }

// Close tells the program to leave, and waits until it has.
func (c *Child) Close() error {
	_ = c.cmd.Process.Signal(syscall.SIGTERM) // The program may have exited already.
	<-c.done
	if !c.cmd.ProcessState.Exited() { // Being ended by the signal is no error.
		return nil
	}
	return c.err
}
