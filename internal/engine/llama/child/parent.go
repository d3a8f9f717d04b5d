//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"context"
	"encoding/gob"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// parent is the child process's connection to its parent process. Each command is served by a goroutine of its own,
// which may use the fields below cpu only during its turns.
type parent struct {
	sending  sync.Mutex
	events   *gob.Encoder
	progress progress
	// strays counts the work that aside has abandoned, and that still runs.
	strays        atomic.Int32
	strayGrammars strayGrammars
	// working counts the commands that have not been answered, apart from those in awaitFewerStrays.
	working atomic.Int32
	cpu     timeshare

	current
	// model is nil until a Load has finished.
	model *model
	// locations remembers where on disk each slice was last supplied. It is nil unless the whole
	// model fits on the disk, because otherwise slices can be evicted.
	locations map[int]manifest.Location
	seals     manifest.Seals
	// ahead is nil unless the model is larger than the RAM.
	ahead *readAhead
	// sharesPasses means that other commands may compute while one is in the midst of a pass. A GPU's gate can serve only one
	// pass at a time.
	sharesPasses bool
}

// current is the state of the command whose turn it is.
type current struct {
	command *command
	// used records the slices that the command has used.
	used usage
	// expecting means that the parent may still be prefetching the slices from the last call of
	// expect.
	expecting bool
	supplies
}

// A command is one that is being served. Its context ends when the parent process cancels it.
type command struct {
	context.Context
	cancel   context.CancelFunc
	id       int64
	supplies chan ipc.Supply
	ended    atomic.Bool
}

func (p *parent) serve(c *command, cmd ipc.Command) {
	// Stay on one thread, because GPU drivers keep state for each thread.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	p.working.Add(1)
	defer p.working.Add(-1)
	p.cpu.join()
	p.beginTurn(current{command: c, supplies: supplies{failures: make(map[int]int)}})
	var done ipc.Done
	var err error
	switch {
	case cmd.Load != nil:
		p.progress.patience.Store(cmd.Load.StallHeartbeats)
		if cmd.Load.FitsDisk {
			p.locations = make(map[int]manifest.Location)
		}
		if p.model, err = load(*cmd.Load, p); p.model != nil {
			done.GPU = p.model.gpuIdentity
		}
	case cmd.Recall.Given:
		done.Recalled, err = p.model.recall(cmd.Recall.Value)
	case cmd.Projector != nil:
		err = p.model.receiveProjector(*cmd.Projector)
	case cmd.OnlyPrepare:
		err = p.model.prepareTurn(*cmd.Chat, p)
	case cmd.OnlyTokenize:
		done.Tokens, err = p.model.tokensOf(*cmd.Chat, p)
	default:
		done, err = p.model.chat(cmd, p)
		done.Used = p.used.order
	}
	if err == nil {
		done.Device = p.model.device()
		done.PassedOver = p.model.passedOver
		done.ContextTokens = p.model.contextTokens
	}
	done.Failure = ipc.FailureOf(err)
	p.endTurn()
	p.cpu.leave()
	c.ended.Store(true)
	p.write(ipc.Event{ID: c.id, Done: &done})
}

func (p *parent) beginTurn(state current) {
	p.current = state
	p.progress.steps.Add(1)
	p.progress.busy.Store(true)
}

func (p *parent) endTurn() current {
	p.progress.busy.Store(false)
	return p.current
}

// yield lets other commands compute, if it is their turn.
func (p *parent) yield() {
	p.release()
	defer p.setDraftAside()()
	state := p.endTurn()
	p.cpu.yield()
	p.beginTurn(state)
}

// stepAside lets other commands compute during a wait, which must not use the model.
func (p *parent) stepAside(wait func()) {
	defer p.setDraftAside()()
	state := p.endTurn()
	r := p.cpu.suspend()
	wait()
	p.cpu.resume(r)
	p.beginTurn(state)
}

// setDraftAside keeps the passes of other commands from the drafter of the current one, until restore is called.
func (p *parent) setDraftAside() (restore func()) {
	e := p.model.experts
	if e == nil {
		return func() {}
	}
	own := e.drafter
	e.drafter = nil
	return func() { e.drafter = own }
}

func (p *parent) shrinkWhileIdle() {
	for range time.Tick(time.Second) {
		p.shrinkBetweenTurns()
	}
}

// shrinkBetweenTurns has the experts in RAM give way to other programs.
func (p *parent) shrinkBetweenTurns() {
	p.cpu.ifIdle(func() {
		if p.model != nil && p.model.experts != nil {
			// An error in giving memory back is ignored, because the next chat will meet it again and report it.
			_ = p.model.experts.arena.shrinkUnderPressure()
		}
	})
}

// send sends an event of the current command to the parent process.
func (p *parent) send(event ipc.Event) {
	event.ID = p.command.id
	p.held = nil
	p.progress.whileWaiting(func() { p.write(event) })
}

// write ignores errors, because they mean that the parent is gone, and Run then returns.
func (p *parent) write(event ipc.Event) {
	p.sending.Lock()
	defer p.sending.Unlock()
	_ = p.events.Encode(event)
}

// supply waits for the parent's answer to a Need or an Expect, and lets no other command compute meanwhile.
func (p *parent) supply() (answer ipc.Supply) {
	p.progress.whileWaiting(func() {
		answer = p.command.nextSupply(func() {
			if p.model != nil && p.model.experts != nil && p.model.experts.arena.fetching {
				// An error in giving memory back is ignored, because the next miss will meet it again.
				_ = p.model.experts.arena.shrinkUnderPressure()
			}
		})
	})
	return answer
}

// supplyAside is like supply, but lets other commands compute unless the answer comes at once. Since no command waits for room on
// the disk during its turn, one that holds some will get the turn in which to read it. See journal/waiting-for-slices.md.
func (p *parent) supplyAside() (answer ipc.Supply) {
	c := p.command
	select {
	case answer = <-c.supplies:
	case <-time.After(turnGrace):
		p.stepAside(func() { answer = c.nextSupply(p.shrinkBetweenTurns) })
	}
	return answer
}

// nextSupply waits for a Supply. A download can take hours, so it calls shrink now and then, which must have the experts
// in RAM give way to other programs.
func (c *command) nextSupply(shrink func()) ipc.Supply {
	for ticks := time.Tick(pressureInterval); ; shrink() {
		select {
		case answer := <-c.supplies:
			return answer
		case <-ticks:
		}
	}
}

func (p *parent) emit(pieces []engine.Piece) {
	for _, piece := range pieces {
		p.send(ipc.Event{Piece: piece})
	}
}

func (p *parent) cancelled() bool { return p.command.Err() != nil }
