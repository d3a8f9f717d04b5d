//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// This file has the work that a request may make slow, and that needs no context: rendering, tokenizing, the steps of a grammar,
// and validation. It never keeps other chats waiting, and never costs them the process. See journal/a-request-fails-alone.md.

const (
	// turnGrace is how long a command keeps its turn while it waits. Most waits are shorter, and a command that gave its turn up
	// for each would get one token for each layer of another chat's prompt.
	turnGrace = 10 * time.Millisecond
	// With manyStrays pieces of abandoned work running, a request with a grammar waits up to strayPatience for a new process.
	// It then goes on in this one, unless there are maxStrays.
	manyStrays    = 4
	maxStrays     = 16
	strayPatience = 2 * time.Second
	// maxUnderestimate is how many times its bounds.madeBytes some work is taken to have allocated at most.
	maxUnderestimate = 4
	// strayIdleS is how many seconds the process may be idle with abandoned work running, before it exits to end that work.
	strayIdleS = 15
)

// errRunaway means that some work has passed its bounds.
var errRunaway = errors.New("it took too much time or memory")

// bounds limit some work. If heapBytes is zero, its memory is not watched.
type bounds struct {
	time      time.Duration
	heapBytes int64
	// madeBytes must be set with heapBytes. The work keeps in it a low estimate of all that it has allocated.
	madeBytes *atomic.Int64
	// grammar is the text of the grammar of which the work is a step, if any.
	grammar string
	// unlock, if set, is called once the work has ended and its result can be taken. Abandoned work goes on taking memory until then.
	unlock func()
}

// mayBeToBlame reports whether the work has made enough to be why the heap, which all requests share, has grown by heapBytes.
func (b bounds) mayBeToBlame() bool {
	return b.heapBytes > 0 && b.madeBytes.Load() >= b.heapBytes/maxUnderestimate
}

// aside does some work in a goroutine of its own. If the command is cancelled or the work passes its bounds, aside returns at
// once, and the function that work was given begins to return an error. Work that cannot obey is left to end by itself, so it
// must own whatever it uses.
func aside[T any](p *parent, within bounds, work func(interrupted func() error) (T, error)) (result T, err error) {
	type outcome struct {
		result T
		err    error
	}
	var abandoned atomic.Bool
	done := make(chan outcome, 1)
	exceeded := p.model.heap.watch(within.heapBytes)
	// In case madeBytes misses something, this much growth stops the work whoever is to blame.
	farExceeded := p.model.heap.watch(maxUnderestimate * within.heapBytes)
	go func() {
		var o outcome
		o.result, o.err = work(func() error {
			if abandoned.Load() {
				return errCancelled
			}
			return nil
		})
		done <- o
		if within.unlock != nil {
			within.unlock()
		}
	}()
	ticks := time.Tick(turnGrace)
	select {
	case o := <-done:
		return o.result, o.err
	case <-ticks:
	}
	cancelled := p.command.Done()
	p.stepAside(func() {
		// Count ticks instead of reading the clock, so that time during which the process is suspended does not count.
		for spent := turnGrace; err == nil; spent += turnGrace {
			select {
			case o := <-done:
				result, err = o.result, o.err
				return
			case <-cancelled:
				err = errCancelled
			case <-ticks:
				heapGrew := farExceeded() || (within.mayBeToBlame() && exceeded())
				switch {
				case len(done) > 0: // The work has ended, so the growth may be that of work which was waiting for its lock.
				case spent >= within.time:
					err = errRunaway
				case heapGrew:
					err = errHeapGrew
				}
			}
		}
		abandoned.Store(true)
		p.strays.Add(1)
		p.strayGrammars.add(within.grammar, 1)
		go func() {
			<-done
			p.strayGrammars.add(within.grammar, -1)
			p.strays.Add(-1)
		}()
	})
	return result, err
}

// strayGrammars counts the abandoned steps of each grammar that are still running.
type strayGrammars struct {
	mu    sync.Mutex
	steps map[string]int
}

func (s *strayGrammars) add(grammar string, steps int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.steps == nil {
		s.steps = make(map[string]int)
	}
	if s.steps[grammar] += steps; s.steps[grammar] == 0 {
		delete(s.steps, grammar)
	}
}

// check refuses a grammar that has left many steps running, so that a client which keeps sending it cannot reach maxStrays.
func (s *strayGrammars) check(grammar string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if grammar != "" && s.steps[grammar] >= manyStrays {
		return blameSchema(errRunaway)
	}
	return nil
}

// awaitFewerStrays makes a chat wait for a moment if much abandoned work is running. Only the end of the process can stop that work,
// so it exits as soon as all of its commands wait here. None of them has sent anything, so the parent gives them to a new process.
func (p *parent) awaitFewerStrays() error {
	if p.strays.Load() < manyStrays {
		return nil
	}
	command := p.command
	p.stepAside(func() {
		p.working.Add(-1)
		defer p.working.Add(1)
		ctx, cancel := context.WithTimeout(command, strayPatience)
		defer cancel()
		for ctxtime.Sleep(ctx, turnGrace) && p.strays.Load() >= manyStrays {
			if p.working.Load() == 0 {
				os.Exit(0)
			}
		}
	})
	if p.cancelled() {
		return errCancelled
	}
	if p.strays.Load() >= maxStrays {
		return errors.New("llama.cpp is still busy with the schemas of earlier requests, which took too long; try again once the model's other chats have ended")
	}
	return nil
}

// exitForStrays ends the process once it has no command, and only abandoned work keeps a core busy. The parent starts another
// for the next chat.
func (p *parent) exitForStrays() {
	ticks := time.Tick(time.Second)
	for idleS := 0; idleS < strayIdleS; idleS++ {
		<-ticks
		if p.strays.Load() == 0 || !p.cpu.empty() {
			idleS = 0
		}
	}
	os.Exit(0)
}
