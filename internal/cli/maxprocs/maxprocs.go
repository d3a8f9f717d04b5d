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
	"time"
)

// Adapt changes the number of processors as the load does, until ctx ends.
// It returns at once if the user has set GOMAXPROCS, or the system cannot tell the load.
func Adapt(ctx context.Context) {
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
	}
}

// The loads are in cores.
const (
	// A load between idleLoad and lightLoad that lasts for steadyTime needs only one processor.
	// An idle program gains nothing by that, and is better left ready.
	idleLoad   = 0.01
	lightLoad  = 0.6
	steadyTime = 2 * time.Second
	slowCheck  = time.Second

	// On one processor, the load is looked at every quickCheck. So work that could use more waits no longer than
	// that, and at most once in steadyTime.
	quickCheck = 50 * time.Millisecond
	heavyLoad  = 0.75
	// A check that comes stallTime late shows that the processor was held up, by a slow disk or by other programs.
	stallTime = 25 * time.Millisecond
)

// A policy decides whether one processor is enough.
type policy struct {
	single bool
	// elapsed and used are the time and the CPU time since the present steadyTime began.
	elapsed, used time.Duration
}

// interval returns how soon observe is to be called.
func (p *policy) interval() time.Duration {
	if p.single {
		return quickCheck
	}
	return slowCheck
}

// observe takes the time since the last call, and the CPU time that was used in it.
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
