// Package maxprocs runs the program on one processor while it is lightly but steadily busy, as it is when weights
// flow at a home link's speed.
//
// Each packet passes through several goroutines. With processors to spare, Go's runtime wakes a thread at each
// hand-over, which finds nothing to do and sleeps again. That takes about as much CPU as the work does, from the cores
// that run the model. With one processor the goroutines simply follow each other.
//
// The engine that runs real models is a process of its own, and is not affected. Code in this process that sizes
// a pool of workers must ask [runtime.NumCPU], since [runtime.GOMAXPROCS] may say one for the moment.
package maxprocs

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// Adapt changes the number of processors as the load does, until ctx ends. It uses no more than ceiling, once that is positive.
// It returns at once if the user has set GOMAXPROCS, or the system cannot tell the load.
func Adapt(ctx context.Context, ceiling *atomic.Int32) {
	used, ok := cpuTime()
	if !ok || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	var p policy
	defer func() {
		if p.single {
			runtime.SetDefaultGOMAXPROCS()
		}
	}()
	timer := time.NewTimer(p.interval())
	defer timer.Stop()
	for last := time.Now(); ; timer.Reset(p.interval()) {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now := time.Now()
		nowUsed, _ := cpuTime()
		wasSingle := p.single
		p.observe(now.Sub(last), nowUsed-used)
		last = now
		used = nowUsed

		switch {
		case p.single && !wasSingle:
			runtime.GOMAXPROCS(1)
		case wasSingle && !p.single:
			runtime.SetDefaultGOMAXPROCS()
		}
		if limit := int(ceiling.Load()); limit > 0 && runtime.GOMAXPROCS(0) > limit {
			runtime.GOMAXPROCS(limit)
		}
	}
}

// A load is CPU time divided by elapsed time, so a load of 1 is one busy core.
const (
	// The program moves to one processor once its load has stayed between idleLoad and lightLoad for steadyTime. An idle
	// program would gain nothing, so it keeps every processor ready.
	idleLoad   = 0.01
	lightLoad  = 0.6
	steadyTime = 2 * time.Second
	// slowCheck is how often the load is measured while the program has all its processors.
	slowCheck = time.Second

	// quickCheck is how often the load is measured on one processor. Work that needs more processors waits at most this long
	// for them.
	quickCheck = 50 * time.Millisecond
	// heavyLoad is the load on one processor above which the program takes back all of them.
	heavyLoad = 0.75
	// stallTime is how late a measurement may be. A later one shows that a slow disk or another program held the processor
	// up, and the program takes back all its processors.
	stallTime = 25 * time.Millisecond
)

// A policy decides whether one processor is enough.
type policy struct {
	single bool
	// elapsed and used are the time and the CPU time since the current period of steadyTime began.
	elapsed, used time.Duration
}

// interval returns how long the caller should wait before it next calls observe.
func (p *policy) interval() time.Duration {
	if p.single {
		return quickCheck
	}
	return slowCheck
}

// observe updates the decision, given the time since the last call and the CPU time that the process used in it.
func (p *policy) observe(elapsed, used time.Duration) {
	load := used.Seconds() / elapsed.Seconds()
	stalled := elapsed > p.interval()+stallTime
	tooBusy := load > heavyLoad || (!p.single && load > lightLoad)
	if stalled || tooBusy {
		*p = policy{}
		return
	}
	p.elapsed += elapsed
	p.used += used
	if p.elapsed >= steadyTime {
		idle := p.used.Seconds() < idleLoad*p.elapsed.Seconds()
		*p = policy{single: !idle}
	}
}
