//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/signal"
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

// Run serves the parent, and returns when that has gone. llama.cpp may still be
// computing then, so the caller must exit.
func Run() error {
	// Ctrl-C reaches the whole process group, and is the parent's to interpret.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	debug.SetMaxStack(64 << 20) // a chat template may recurse for ever
	pipes, err := ipc.Inherit()
	if err != nil {
		return err
	}
	p := &parent{events: gob.NewEncoder(pipes.Events), supplies: make(chan ipc.Supply, 1)}
	commands := make(chan ipc.Command, 1)
	go p.serve(commands)
	go pulse(pipes.Pulse)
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

func pulse(pipe io.Writer) {
	for range time.Tick(ipc.PulseEvery) {
		if _, err := pipe.Write([]byte{0}); err != nil {
			return
		}
	}
}

// parent is the child's view of its parent.
type parent struct {
	events      *gob.Encoder
	supplies    chan ipc.Supply
	currentID   int64
	used        usage // by the current command
	cancelledID atomic.Int64
	// locations has the last one that was given for each slice. It is nil unless the model fits the disk.
	locations map[int]manifest.Location
	// expecting is set if the parent may still be fetching what expect last named.
	expecting bool
}

func (p *parent) serve(commands <-chan ipc.Command) {
	runtime.LockOSThread() // ggml's thread pool and GPU drivers keep state by thread
	var m *model
	for idle := time.Tick(time.Second); ; {
		select {
		case <-idle:
			if m != nil && m.experts != nil {
				_ = m.experts.arena.giveWay() // the next chat meets any error again
			}
		case cmd := <-commands:
			var done ipc.Done
			var err error
			p.currentID = cmd.ID
			p.used.reset()
			switch {
			case cmd.Load != nil:
				if cmd.Load.FitsDisk {
					p.locations = make(map[int]manifest.Location)
				}
				m, err = load(*cmd.Load, p)
			case cmd.Recall.Given:
				done.Recalled, err = m.recall(cmd.Recall.Value)
			default:
				done, err = m.chat(cmd, p)
				done.Used = p.used.order
			}
			if err == nil {
				done.Device = m.device()
				done.ContextTokens = m.contextTokens
			}
			done.Failure = ipc.FailureOf(err)
			done.Spent = errors.Is(err, errRunawayTemplate)
			p.send(ipc.Event{Done: &done})
		}
	}
}

// send ignores errors. They mean that the parent is gone, which ends Run.
func (p *parent) send(event ipc.Event) { _ = p.events.Encode(event) }

func (p *parent) emit(piece engine.Piece) {
	if piece != (engine.Piece{}) {
		p.send(ipc.Event{Piece: piece})
	}
}

func (p *parent) cancelled() bool { return p.cancelledID.Load() >= p.currentID }
