package tracker_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyAbandonedQueriesGetEmptyAnswers(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		needsCopies(t, tr, m)
		heard := joinAndListen(t, tr, 4, hello(4, wire.Chatter))
		heard()
		lookup := &wire.Lookup{Refs: []manifest.Ref{m.Ref(7)}}
		tr.Responder(hello(4, wire.Chatter).Self.ID)(frames(
			lookup, &wire.GetDemand{Model: m.ID()}, lookup, new(wire.Report), &wire.Abandon{Except: 1}, lookup,
		))
		answers := heard()
		if len(answers) != 4 || len(answers[0].(*wire.Sources).Lists) != 0 || answers[1].Kind() != wire.KindDemands {
			t.Fatalf("the two abandoned queries of four should get empty answers, but got %v", answers)
		}
		for _, answer := range answers[2:] {
			if lists := answer.(*wire.Sources).Lists; len(lists) != 1 || len(lists[0]) != 1 {
				t.Errorf("a lookup that was still awaited got %v", lists)
			}
		}
	})
}

// A peer hangs up on a tracker that has said nothing for a whole lease.
func TestAnOverloadedTrackerSpeaksToPeersThatItCannotHear(t *testing.T) {
	meta, _ := published(t)
	for _, overloaded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
			heard := joinAndListen(t, tr, 4, hello(4, wire.Chatter))
			if overloaded {
				tr.SetOverloaded()
			}
			runFor(tr, time.Minute, nil)
			heard()
			for range 3 {
				runFor(tr, wire.Lease/2, nil)
				if spoke := len(heard()) > 0; spoke != overloaded {
					t.Fatalf("overloaded: %v; spoke within half a lease: %v", overloaded, spoke)
				}
			}
		})
	}
}
