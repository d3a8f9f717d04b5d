package ipc

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
)

// pipesEnv is the environment variable that gives the child process the file descriptors of the
// pipes that it has inherited.
const pipesEnv = "KESTREL_ENGINE_PIPES"

// Pipes holds one process's ends of the pipes between the parent and the child.
type Pipes struct {
	// Events and Heartbeat are both written by the child and read by the parent.
	Events, Heartbeat *os.File
}

// Start starts the child process with its pipes, and returns the parent's ends of them. The
// caller must stay locked to its thread for as long as the child runs, because Linux kills the child
// when that thread ends.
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
	ours.Heartbeat, theirs.Heartbeat, err = os.Pipe()
	if err != nil {
		return ours, err
	}
	numbers, err := passFiles(cmd, theirs.all())
	if err != nil {
		return ours, err
	}
	// Marshalling a list of numbers cannot fail.
	list, _ := json.Marshal(numbers)
	cmd.Env = append(cmd.Environ(), pipesEnv+"="+string(list))
	return ours, startTethered(cmd)
}

// Inherit is called in the child process, and returns the child's ends of the pipes that Start
// made.
func Inherit() (p Pipes, err error) {
	var numbers [2]uintptr
	if json.Unmarshal([]byte(os.Getenv(pipesEnv)), &numbers) != nil {
		return p, errors.New("this command is internal: kestrel starts it by itself, and it cannot be run by hand")
	}
	p.Events = os.NewFile(numbers[0], "events")
	p.Heartbeat = os.NewFile(numbers[1], "heartbeat")
	return p, nil
}

// Close closes this process's ends of the pipes.
func (p Pipes) Close() {
	for _, end := range p.all() {
		end.Close()
	}
}

func (p Pipes) all() []*os.File { return []*os.File{p.Events, p.Heartbeat} }
