package llama

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

// cancelGrace is how long a cancelled child has to finish its forward pass. If it
// does, it keeps its weights and context for the next chat.
const cancelGrace = 5 * time.Second

// A child that misses this many pulses in a row is frozen, and is killed. They
// are counted and not timed, since the parent may have been suspended with it.
const mostMissedPulses = 15

// A process is one life of the child.
type process struct {
	cmd     *exec.Cmd
	exited  chan struct{}
	stderr  firstLine
	pipes   ipc.Pipes
	decoder *gob.Decoder
	lastID  int64
	spoke   bool // the last command has given some of a reply

	sending sync.Mutex
	encoder *gob.Encoder
}

func start(args []string) (*process, error) {
	if len(args) == 0 {
		return nil, errors.New("this program cannot run real models")
	}
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &process{cmd: exec.Command(program, args...), exited: make(chan struct{})}
	if err := p.launch(); err != nil {
		return nil, fmt.Errorf("starting llama.cpp's process: %w", err)
	}
	go func() {
		_ = p.cmd.Wait() // crashed reports the exit status
		close(p.exited)
	}()
	go p.watch()
	return p, nil
}

func (p *process) launch() error {
	commands, err := p.cmd.StdinPipe()
	if err != nil {
		return err
	}
	// Another process may have inherited the child's standard error, and keep it open.
	p.cmd.Stderr = &p.stderr
	p.cmd.WaitDelay = time.Second
	p.pipes, err = ipc.Start(p.cmd)
	p.encoder = gob.NewEncoder(commands)
	p.decoder = gob.NewDecoder(p.pipes.Events)
	return err
}

// watch kills the child if its pulse stops, and returns when it is dead.
func (p *process) watch() {
	var missed atomic.Int32
	go func() {
		var pulses [64]byte
		for {
			if _, err := p.pipes.Pulse.Read(pulses[:]); err != nil {
				return
			}
			missed.Store(0)
		}
	}()
	for ticks := time.Tick(ipc.PulseEvery); missed.Load() < mostMissedPulses; missed.Add(1) {
		select {
		case <-ticks:
		case <-p.exited:
			return
		}
	}
	_, _ = p.stderr.Write([]byte("it was frozen\n"))
	_ = p.cmd.Process.Kill()
}

// do sends a command and serves the child until it is done. Whatever goes wrong,
// it leaves the child either ready for another command or dead.
func (p *process) do(ctx context.Context, cmd ipc.Command, f *feeder, emit func(engine.Piece) error) (ipc.Done, error) {
	p.lastID++
	cmd.ID = p.lastID
	p.spoke = false
	p.stderr.reset()
	p.send(cmd)

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	finished := make(chan struct{})
	defer close(finished)
	defer context.AfterFunc(ctx, func() { p.cancel(cmd.ID, finished) })()
	go func() {
		// A fetch may take hours, and is pointless once the child has died.
		select {
		case <-p.exited:
			cancel(p.crashed())
		case <-finished:
		}
	}()

	// The child has finished reading the slices that were last supplied when it sends its next event.
	releaseSupplied := func() {}
	for {
		var event ipc.Event
		err := p.decoder.Decode(&event)
		releaseSupplied()
		releaseSupplied = func() {}
		if err != nil {
			return ipc.Done{}, cmp.Or(context.Cause(ctx), p.lost())
		}
		switch {
		case event.Done != nil:
			// The first cause is the one that can be acted on: a missing slice, say.
			err = cmp.Or(context.Cause(ctx), event.Done.Failure.Err())
			if event.Done.Spent {
				p.stop()
			}
			return *event.Done, err
		case event.Need != nil:
			var supply ipc.Supply
			supply.Located, releaseSupplied, err = f.supply(ctx, *event.Need)
			p.send(ipc.Command{Supply: &supply})
		case event.Expect != nil:
			absent := f.weights.Expect(ctx, event.Expect.Needed, event.Expect.Guessed)
			p.send(ipc.Command{Supply: &ipc.Supply{Absent: absent}})
		case ctx.Err() == nil:
			p.spoke = true
			err = emit(event.Piece)
		}
		if err != nil {
			cancel(err)
		}
	}
}

// send ignores errors. They mean that the child is dead, which its events show.
func (p *process) send(cmd ipc.Command) {
	p.sending.Lock()
	defer p.sending.Unlock()
	_ = p.encoder.Encode(cmd)
}

func (p *process) cancel(id int64, finished <-chan struct{}) {
	p.send(ipc.Command{ID: id, Cancel: true})
	select {
	case <-finished:
	case <-time.After(cancelGrace):
		_ = p.cmd.Process.Kill()
	}
}

// lost makes sure of the death of a child whose events have ended.
func (p *process) lost() error {
	p.stop()
	return p.crashed()
}

// crashed describes a child that has exited.
func (p *process) crashed() error {
	if line := p.stderr.String(); line != "" {
		return fmt.Errorf("%w (%v): %s", ErrCrashed, p.cmd.ProcessState, line)
	}
	return fmt.Errorf("%w (%v)", ErrCrashed, p.cmd.ProcessState)
}

func (p *process) alive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// stop kills the child, which has nothing to save.
func (p *process) stop() {
	_ = p.cmd.Process.Kill()
	<-p.exited
	p.pipes.Close()
}

// A firstLine keeps the start of what is written to it. A dying child says why
// in its first line, and the rest is a backtrace.
type firstLine struct {
	mu   sync.Mutex
	text []byte
}

func (l *firstLine) Write(p []byte) (int, error) {
	const maxBytes = 300
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, p[:min(len(p), maxBytes-len(l.text))]...)
	return len(p), nil
}

func (l *firstLine) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	line, _, _ := bytes.Cut(bytes.TrimSpace(l.text), []byte("\n"))
	return string(line)
}

func (l *firstLine) reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = nil
}
