package sim

import (
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// inParallel calls do for each number below n, and returns when all calls have. It uses one core for each minPerCore of them, up to
// Options.Cores. A panic in any call becomes the caller's.
func (w *world) inParallel(n, minPerCore int, do func(i int)) {
	if w.alwaysSplit {
		minPerCore = 1
	}
	cores := min(w.Cores, n/minPerCore)
	if cores <= 1 {
		for i := range n {
			do(i)
		}
		return
	}
	// The cores take numbers a few at a time, so that they finish together even if some calls take far longer than others.
	batch := max(1, minPerCore/8)
	var taken atomic.Int64
	var failure atomic.Pointer[string]
	work := func() {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(new(fmt.Sprintf("%v\n%s", cause, debug.Stack())))
			}
		}()
		for {
			first := int(taken.Add(int64(batch))) - batch
			if first >= n {
				return
			}
			for i := first; i < min(first+batch, n); i++ {
				do(i)
			}
		}
	}
	var others sync.WaitGroup
	for range cores - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	if cause := failure.Load(); cause != nil {
		panic(*cause)
	}
}
