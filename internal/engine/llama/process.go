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
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

// cancelGrace is how long the child process has to stop after its last chat is cancelled, before it is
// killed. If it stops in time, it keeps its weights and context for the next chat.
const cancelGrace = 5 * time.Second

// maxMissedHeartbeats is how many heartbeats in a row the child process may miss before it is
// killed as frozen. Counting them is safer than a timeout, which would also expire when the whole
// machine is suspended.
const maxMissedHeartbeats = 15

// killGrace is how long a frozen child process has to die, before it is given up. A thread that waits
// for a hung disk or driver cannot be killed.
const killGrace = 30 * time.Second

// A process is one run of the child process, from its start until it exits.
type process struct {
	cmd *exec.Cmd
	// exited is closed when the child has exited, or has been given up. status then says how.
	exited chan struct{}
	status string
	ending sync.Once
	stderr firstLine
	pipes  ipc.Pipes
	// loaded is the result of the Load.
	loaded ipc.Done
	// hasProjector means that the child has loaded the model's projector.
	hasProjector atomic.Bool
	// silent is closed when the child's events have ended.
	silent chan struct{}

	mu     sync.Mutex
	lastID int64
	// calls holds the commands that are under way, by their IDs.
	calls map[int64]call

	sending sync.Mutex
	encoder *gob.Encoder
}

// A call is a command that the child process has yet to finish.
type call struct {
	ctx    context.Context
	events chan ipc.Event
}

// start starts the child process in the folder of llama.cpp's libraries. They have the system look for their dependencies in
// the current folder, so that must be one whose files are trusted as code.
func start(args []string, librariesDir string) (*process, error) {
	if len(args) == 0 {
		return nil, errors.New("this program cannot run real models")
	}
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &process{cmd: exec.Command(program, args...), exited: make(chan struct{}), silent: make(chan struct{}), calls: make(map[int64]call)}
	p.cmd.Dir = librariesDir
	if runtime.GOOS == "linux" {
		// This name still means the running program after its file has been upgraded or deleted.
		p.cmd.Path = "/proc/self/exe"
	}
	launched := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.launch()
		launched <- err
		if err == nil {
			// The error of Wait is ignored, because ProcessState says the same.
			_ = p.cmd.Wait()
			p.end(p.cmd.ProcessState.String())
		}
	}()
	if err := <-launched; err != nil {
		return nil, fmt.Errorf("cannot start llama.cpp's process: %w", err)
	}
	go p.watch()
	go p.route()
	return p, nil
}

// absolute returns the path by which the child process, which has another current folder, finds a file. It keeps an empty
// path empty.
func absolute(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	if runtime.GOOS == "windows" {
		full, _ := filepath.Abs(path) // If there is no current folder, the path names no file anyway.
		return cmp.Or(full, path)
	}
	// filepath.Abs would go by $PWD, and cancel a ".." against the name before it, which may be that of a symbolic link.
	dir, err := syscall.Getwd()
	if err != nil {
		return path
	}
	return strings.TrimSuffix(dir, "/") + "/" + path
}

// end records how the child process has ended, unless that is already known.
func (p *process) end(status string) {
	p.ending.Do(func() {
		p.status = status
		close(p.exited)
	})
}

func (p *process) launch() error {
	commands, err := p.cmd.StdinPipe()
	if err != nil {
		return err
	}
	p.cmd.Stderr = &p.stderr
	// Limit the wait for the child's standard error to close, because another process may have
	// inherited it and keep it open.
	p.cmd.WaitDelay = time.Second
	p.pipes, err = ipc.Start(p.cmd)
	p.encoder = gob.NewEncoder(commands)
	return err
}

// watch kills the child process if its heartbeats stop. It returns once the child has exited or
// been killed.
func (p *process) watch() {
	var missed atomic.Int32
	go func() {
		var heartbeats [64]byte
		for {
			if _, err := p.pipes.Heartbeat.Read(heartbeats[:]); err != nil {
				return
			}
			missed.Store(0)
		}
	}()
	for ticks := time.Tick(ipc.HeartbeatInterval); missed.Load() < maxMissedHeartbeats; missed.Add(1) {
		select {
		case <-ticks:
		case <-p.exited:
			return
		}
	}
	_, _ = p.stderr.Write([]byte("llama.cpp's process was killed, because it had stopped responding\n"))
	_ = p.cmd.Process.Kill()
	select {
	case <-p.exited:
	case <-time.After(killGrace):
		p.end("it cannot be killed")
		p.pipes.Close()
	}
}

// route passes each of the child's events to its command, until they end.
func (p *process) route() {
	defer close(p.silent)
	for decoder := gob.NewDecoder(p.pipes.Events); ; {
		var event ipc.Event
		if decoder.Decode(&event) != nil {
			return
		}
		p.mu.Lock()
		c, ok := p.calls[event.ID]
		if event.Done != nil {
			delete(p.calls, event.ID)
		}
		p.mu.Unlock()
		if !ok {
			return
		}
		c.events <- event
	}
}

// begin registers a command, and returns its ID. The caller must read the command's events until Done.
func (p *process) begin(c call) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.calls) == 0 {
		p.stderr.reset()
	}
	p.lastID++
	p.calls[p.lastID] = c
	return p.lastID
}

// wanted reports whether any command that is under way has not been cancelled.
func (p *process) wanted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.calls {
		if c.ctx.Err() == nil {
			return true
		}
	}
	return false
}

// do sends a command to the child process, and answers the child's requests until the command is
// done. Whatever goes wrong, it leaves the child either ready for another command or dead.
func (p *process) do(ctx context.Context, cmd ipc.Command, f *feeder, emit func(engine.Piece) error) (ipc.Done, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	events := make(chan ipc.Event)
	cmd.ID = p.begin(call{ctx, events})
	p.send(cmd)
	finished := make(chan struct{})
	defer close(finished)
	defer context.AfterFunc(ctx, func() { p.cancel(cmd.ID, finished) })()
	go func() {
		// Cancel any fetch if the child dies, because a fetch may take hours and would then be
		// pointless.
		select {
		case <-p.exited:
			cancel(p.crashed())
		case <-finished:
		}
	}()

	// Keep supplied slices on disk until the child's next event, which shows that it has finished
	// reading them.
	releaseSupplied := func() {}
	for {
		var event ipc.Event
		select {
		case event = <-events:
		case <-p.silent:
			releaseSupplied()
			return ipc.Done{}, cmp.Or(context.Cause(ctx), p.lost())
		}
		releaseSupplied()
		releaseSupplied = func() {}
		var err error
		switch {
		case event.Release:
		case event.Done != nil:
			// Prefer the parent's own error, such as a slice that could not be fetched. The child's
			// error is then only a consequence of it.
			err = cmp.Or(context.Cause(ctx), event.Done.Failure.Err())
			return *event.Done, err
		case event.Need != nil:
			var supply ipc.Supply
			supply.Located, releaseSupplied, err = f.supply(ctx, *event.Need)
			p.send(ipc.Command{ID: cmd.ID, Supply: &supply})
			if event.Need.Optional {
				err = nil
			}
		case event.ReserveBytes > 0:
			var supply ipc.Supply
			releaseSupplied, supply.Reserved = f.reserve(event.ReserveBytes)
			p.send(ipc.Command{ID: cmd.ID, Supply: &supply})
		case event.Expect != nil:
			absent := f.weights.Expect(ctx, event.Expect.Needed, event.Expect.Guessed)
			p.send(ipc.Command{ID: cmd.ID, Supply: &ipc.Supply{Absent: absent}})
		case ctx.Err() == nil:
			err = emit(event.Piece)
		}
		if err != nil {
			cancel(err)
		}
	}
}

// send sends a command to the child process. It ignores errors, because they mean that the child is
// dead, and reading its events will show that.
func (p *process) send(cmd ipc.Command) {
	p.sending.Lock()
	defer p.sending.Unlock()
	_ = p.encoder.Encode(cmd)
}

func (p *process) cancel(id int64, finished <-chan struct{}) {
	p.send(ipc.Command{ID: id, Cancel: true})
	for wasWanted := p.wanted(); ; {
		select {
		case <-finished:
			return
		case <-time.After(cancelGrace):
		}
		isWanted := p.wanted()
		if !wasWanted && !isWanted {
			_ = p.cmd.Process.Kill()
			return
		}
		wasWanted = isWanted
	}
}

// lost is called when the child's events end unexpectedly. It kills the child in case it still
// runs, and returns an error that describes the crash.
func (p *process) lost() error {
	p.stop()
	return p.crashed()
}

// crashed returns an error that describes how the child process exited.
func (p *process) crashed() error {
	if line := p.stderr.String(); line != "" {
		return fmt.Errorf("%w (%v): %s", ErrCrashed, p.status, line)
	}
	return fmt.Errorf("%w (%v)", ErrCrashed, p.status)
}

// recall returns a slice from the child's memory.
func (p *process) recall(ctx context.Context, slice int) ([]byte, error) {
	if !p.alive() {
		return nil, ErrCrashed
	}
	done, err := p.do(ctx, ipc.Command{Recall: engine.Given(slice)}, nil, nil)
	return done.Recalled, err
}

// alive reports whether the child process runs. It returns false for a nil process.
func (p *process) alive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// stop kills the child process and waits for it to exit. That is safe, because the child has
// nothing to save.
func (p *process) stop() {
	_ = p.cmd.Process.Kill()
	<-p.exited
	p.pipes.Close()
}

// A firstLine is a writer that keeps only the start of what is written to it. It captures the
// child's standard error, where the first line says why the child crashed, and the rest is a
// backtrace.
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
