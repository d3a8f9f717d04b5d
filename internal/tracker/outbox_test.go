package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestRequestsAreNotReadWhileAnswersPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Another goroutine is stuck in a write, as it is when the peer has been sent a call and reads nothing.
		o := &outbox{flushing: true}
		answered := 0
		go func() {
			for ; answered < 2; answered++ {
				o.flushAnswers()
				o.awaitRoom()
				o.add(&wire.Sources{Lists: [][]wire.Source{make([]wire.Source, wire.MaxLookupRefs*wire.MaxSources)}})
			}
		}()
		synctest.Wait()
		if answered != 1 {
			t.Errorf("%d full lookups were answered into the queue", answered)
		}
		o.mu.Lock()
		o.release(o.queue)
		o.mu.Unlock()
		synctest.Wait()
		if answered != 2 {
			t.Error("the next request was not read once the answer had gone")
		}
	})
}

func TestAManifestThatHasStalledDoesNotKeepOthersFromBeingAsked(t *testing.T) {
	now := time.Now()
	s := &session{sendingManifest: true, progressAt: now}
	if !s.deliversManifest(now) || s.deliversManifest(now.Add(wire.Silence)) {
		t.Error("a manifest does not count as arriving for just as long as bytes come")
	}
}
