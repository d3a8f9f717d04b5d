package pager_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// distant is a swarm whose fetches take a minute.
type distant struct{ *swarm }

func (d distant) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	if !ctxtime.Sleep(ctx, time.Minute) {
		return context.Cause(ctx)
	}
	return d.swarm.Fetch(ctx, class, refs...)
}

func TestAFinishedReplyWaitsOnlyWhileItsSlicesArrive(t *testing.T) {
	for _, test := range []struct {
		hurried           bool
		arriving, givesUp time.Duration
	}{{true, 0, 5 * time.Second}, {true, 30 * time.Second, 35 * time.Second}, {true, time.Minute, 0}, {false, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			s := newSwarm(t, 9)
			began := time.Now()
			lastProgress := func(...manifest.Ref) time.Time { return began.Add(min(time.Since(began), test.arriving)) }
			p, err := pager.New(pager.Config{Manifest: s.manifest, Store: s.store, Exchange: distant{s}, LastProgress: lastProgress})
			if err != nil {
				t.Fatal(err)
			}
			refetch := p.Refetch
			if test.hurried {
				refetch = p.RefetchPromptly
			}
			var gaveUp time.Duration
			if refetch(t.Context(), []int{3}) != nil {
				gaveUp = time.Since(began)
			}
			if gaveUp != test.givesUp {
				t.Errorf("with %+v, it gave up after %v", test, gaveUp)
			}
		})
	}
}
