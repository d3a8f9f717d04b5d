//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

var errCancelled = errors.New("the chat was cancelled")

// Run is the main function of the child process. It serves the parent's commands, and returns when
// the parent has gone. llama.cpp may still be computing then, so the caller must exit.
func Run() error {
	// Ignore Ctrl-C and SIGTERM. They reach the whole process group, and the parent decides what to
	// do about them.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	// Limit the stack, because a chat template may recurse for ever.
	debug.SetMaxStack(64 << 20)
	// Ask Linux to kill this process first if memory runs out all the same. That costs one chat, and
	// no other program's work. Other systems have no such file.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	// Linux would list this process as "exe", after the name by which it was started.
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0)
	pipes, err := ipc.Inherit()
	if err != nil {
		return err
	}
	p := &parent{events: gob.NewEncoder(pipes.Events), supplies: make(chan ipc.Supply, 1)}
	commands := make(chan ipc.Command, 1)
	go p.serve(commands)
	go sendHeartbeats(pipes.Heartbeat, &stallWatch{progress: &p.progress, observe: observe})
	for decoder := gob.NewDecoder(os.Stdin); ; {
		var cmd ipc.Command
		switch err := decoder.Decode(&cmd); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case cmd.Cancel:
			p.cancelledID.Store(max(cmd.ID, p.cancelledID.Load()))
		case cmd.Supply != nil:
			p.supplies <- *cmd.Supply
		default:
			commands <- cmd
		}
	}
}

// sendHeartbeats tells the parent process that this one runs, and ends this one if it has stalled.
func sendHeartbeats(pipe io.Writer, watch *stallWatch) {
	for range time.Tick(ipc.HeartbeatInterval) {
		if watch.stalled() {
			fmt.Fprintln(os.Stderr, errStalled)
			os.Exit(1)
		}
		if _, err := pipe.Write([]byte{0}); err != nil {
			return
		}
	}
}

// parent is the child process's connection to its parent process.
type parent struct {
	events    *gob.Encoder
	supplies  chan ipc.Supply
	currentID int64
	// model is nil until a Load has finished.
	model *model
	// used records the slices that the current command has used.
	used        usage
	progress    progress
	cancelledID atomic.Int64
	// locations remembers where on disk each slice was last supplied. It is nil unless the whole
	// model fits on the disk, because otherwise slices can be evicted.
	locations map[int]manifest.Location
	// expecting means that the parent may still be prefetching the slices from the last call of
	// expect.
	expecting bool
}

func (p *parent) serve(commands <-chan ipc.Command) {
	// Stay on one thread, because ggml's thread pool and GPU drivers keep state for each thread.
	runtime.LockOSThread()
	for idle := time.Tick(time.Second); ; {
		select {
		case <-idle:
			if m := p.model; m != nil && m.experts != nil {
				// An error in giving memory back is ignored, because the next chat will meet it
				// again and report it.
				_ = m.experts.arena.shrinkUnderPressure()
			}
		case cmd := <-commands:
			var done ipc.Done
			var err error
			p.currentID = cmd.ID
			p.used.reset()
			p.progress.busy.Store(true)
			switch {
			case cmd.Load != nil:
				p.progress.patience.Store(cmd.Load.StallHeartbeats)
				if cmd.Load.FitsDisk {
					p.locations = make(map[int]manifest.Location)
				}
				p.model, err = load(*cmd.Load, p)
			case cmd.Recall.Given:
				done.Recalled, err = p.model.recall(cmd.Recall.Value)
			default:
				done, err = p.model.chat(cmd, p)
				done.Used = p.used.order
			}
			if err == nil {
				done.Device = p.model.device()
				done.ContextTokens = p.model.contextTokens
			}
			done.Failure = ipc.FailureOf(err)
			done.MustExit = errors.Is(err, errRunaway)
			p.progress.busy.Store(false)
			p.send(ipc.Event{Done: &done})
		}
	}
}

// send sends an event to the parent process. It ignores errors, because they mean that the parent
// is gone, and Run then returns.
func (p *parent) send(event ipc.Event) {
	p.progress.whileWaiting(func() { _ = p.events.Encode(event) })
}

// supply waits for the parent's answer to a Need or an Expect. A download can take hours, so the
// experts in RAM give way to other programs meanwhile.
func (p *parent) supply() (answer ipc.Supply) {
	p.progress.whileWaiting(func() {
		for ticks := time.Tick(pressureInterval); ; {
			select {
			case answer = <-p.supplies:
				return
			case <-ticks:
			}
			if p.model != nil && p.model.experts != nil && p.model.experts.arena.fetching {
				// An error in giving memory back is ignored, because the next miss will meet it again.
				_ = p.model.experts.arena.shrinkUnderPressure()
			}
		}
	})
	return answer
}

func (p *parent) emit(piece engine.Piece) {
	if piece != (engine.Piece{}) {
		p.send(ipc.Event{Piece: piece})
	}
}

func (p *parent) cancelled() bool { return p.cancelledID.Load() >= p.currentID }
