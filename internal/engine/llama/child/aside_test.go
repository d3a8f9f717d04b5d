//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowWorkGivesUpTheTurnAndIsAbandoned(t *testing.T) {
	for _, want := range []error{errRunaway, errCancelled} {
		synctest.Test(t, func(t *testing.T) {
			p := &parent{model: new(model)}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			p.cpu.join()
			p.beginTurn(current{command: &command{Context: ctx}})
			otherComputed := false
			go func() {
				p.cpu.join()
				otherComputed = true
				p.cpu.leave()
				if errors.Is(want, errCancelled) {
					cancel()
				}
			}()
			unstuck := make(chan struct{})
			_, err := aside(p, bounds{time: time.Minute}, func(interrupted func() error) (int, error) {
				<-unstuck
				if interrupted() == nil {
					t.Error("the work was not told to stop")
				}
				return 0, nil
			})
			if !errors.Is(err, want) || !otherComputed || p.strays.Load() != 1 {
				t.Errorf("got %v, want %v; another command computed: %v; strays: %d", err, want, otherComputed, p.strays.Load())
			}
			close(unstuck)
			if synctest.Wait(); p.strays.Load() != 0 {
				t.Error("work that has ended still counts")
			}
		})
	}
}

func TestAContextThatIsBeingLoadedDoesNotCountAgainstATemplate(t *testing.T) {
	const limitBytes = 16 << 20
	var heap heapLedger
	runtime.GC()
	begunBefore := heap.watch(limitBytes)
	done := heap.expect(2 * limitBytes)
	begunDuring := heap.watch(limitBytes)
	loaded := make([]byte, 2*limitBytes)
	done()
	if begunBefore() || begunDuring() {
		t.Error("the context was counted")
	}
	own := make([]byte, 2*limitBytes)
	if !begunBefore() || !begunDuring() {
		t.Error("the template's own memory was not counted")
	}
	runtime.KeepAlive(loaded)
	runtime.KeepAlive(own)
}

func TestOnlyWorkThatHasMadeMuchIsBlamedForTheHeap(t *testing.T) {
	const limitBytes = 16 << 20
	for madeBytes, want := range map[int64]error{1000: nil, limitBytes: errRunaway} {
		synctest.Test(t, func(t *testing.T) {
			p := &parent{model: new(model)}
			p.cpu.join()
			p.beginTurn(current{command: &command{Context: t.Context()}})
			within := bounds{time: time.Minute, heapBytes: limitBytes, madeBytes: new(atomic.Int64)}
			within.madeBytes.Store(madeBytes)
			runtime.GC()
			_, err := aside(p, within, func(func() error) ([]byte, error) {
				grown := make([]byte, 2*limitBytes)
				time.Sleep(time.Second)
				return grown, nil
			})
			if !errors.Is(err, want) {
				t.Errorf("work that made %d bytes gave %v", madeBytes, err)
			}
			time.Sleep(2 * time.Second)
		})
	}
}

func TestAGrammarWaitsOnlyBrieflyForAProcessThatStaysBusy(t *testing.T) {
	for strays, wantErr := range map[int32]bool{manyStrays: false, maxStrays: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			p := &parent{model: new(model)}
			p.cpu.join()
			p.beginTurn(current{command: &command{Context: ctx}})
			p.working.Store(2)
			p.strays.Store(strays)
			if err := p.awaitFewerStrays(); (err != nil) != wantErr || ctx.Err() != nil {
				t.Errorf("beside %d strays, got %v", strays, err)
			}
		})
	}
}

func TestOnlyWorkThatRanAloneFailsForTheHeap(t *testing.T) {
	const limitBytes = 8 << 20
	synctest.Test(t, func(t *testing.T) {
		p := &parent{model: new(model)}
		runtime.GC()
		var commands sync.WaitGroup
		for _, runsAway := range []bool{false, true, true} {
			commands.Go(func() {
				p.cpu.join()
				defer p.cpu.leave()
				p.beginTurn(current{command: &command{Context: t.Context()}})
				within := bounds{time: time.Minute, heapBytes: limitBytes, madeBytes: new(atomic.Int64)}
				within.madeBytes.Store(limitBytes)
				_, err := asideOnHeap(p, within, runsAway, func(interrupted func() error) (int, error) {
					var kept [][]byte
					for runsAway && interrupted() == nil {
						kept = append(kept, make([]byte, limitBytes))
						time.Sleep(turnGrace)
					}
					time.Sleep(time.Second)
					runtime.KeepAlive(kept)
					return 0, nil
				})
				if errors.Is(err, errRunaway) != runsAway {
					t.Errorf("got %v, where the work runs away: %v", err, runsAway)
				}
			})
			time.Sleep(10 * turnGrace)
		}
		commands.Wait()
		time.Sleep(2 * time.Second)
	})
}
