package ipc

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
)

// pipesEnv tells the child the numbers of the pipes that it has inherited.
const pipesEnv = "KESTREL_ENGINE_PIPES"

// Pipes are one process's ends of the pipes between the two.
type Pipes struct {
	Events, Pulse *os.File // from the child
}

// Start starts the child, and returns the parent's ends.
func Start(cmd *exec.Cmd) (ours Pipes, err error) {
	var theirs Pipes
	defer func() {
		theirs.Close()
		if err != nil {
			ours.Close()
		}
	}()
	ours.Events, theirs.Events, err = os.Pipe()
	if err != nil {
		return ours, err
	}
	ours.Pulse, theirs.Pulse, err = os.Pipe()
	if err != nil {
		return ours, err
	}
	numbers, err := bequeath(cmd, theirs.all())
	if err != nil {
		return ours, err
	}
	list, _ := json.Marshal(numbers) // numbers always can be
	cmd.Env = append(cmd.Environ(), pipesEnv+"="+string(list))
	return ours, cmd.Start()
}

// Inherit returns the child's ends.
func Inherit() (p Pipes, err error) {
	var numbers [2]uintptr
	if json.Unmarshal([]byte(os.Getenv(pipesEnv)), &numbers) != nil {
		return p, errors.New("this is a part of kestrel that it starts by itself")
	}
	p.Events = os.NewFile(numbers[0], "events")
	p.Pulse = os.NewFile(numbers[1], "pulse")
	return p, nil
}

// Close closes all the ends.
func (p Pipes) Close() {
	for _, end := range p.all() {
		end.Close()
	}
}

func (p Pipes) all() []*os.File { return []*os.File{p.Events, p.Pulse} }
