package tracker_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// joinAndListen is like join, but returns a function that takes the messages which the tracker has sent to the peer since the last call.
func joinAndListen(t *testing.T, tr *tracker.Tracker, n int, messages ...wire.Message) (heard func() []wire.Message) {
	r, w := io.Pipe()
	context.AfterFunc(t.Context(), func() { w.Close() })
	s := &stream{n: n, Reader: io.MultiReader(bytes.NewReader(frames(messages...)), r), sent: new(bytes.Buffer)}
	go tr.Serve(t.Context(), s)
	synctest.Wait()
	return func() (all []wire.Message) {
		synctest.Wait()
		r := wire.NewReader(s.sent)
		for m, err := r.Read(); err == nil; m, err = r.Read() {
			all = append(all, m)
		}
		return all
	}
}

// A heldSource is a source of random numbers that gives none until the channel is closed.
type heldSource chan struct{}

func (s heldSource) Uint64() uint64 {
	<-s
	return rand.Uint64()
}

// needsCopies adds a donor that holds all of m, and one that follows the tracker and has room, so that the next plan gives orders.
func needsCopies(t *testing.T, tr *tracker.Tracker, m *manifest.Manifest) {
	tr.Step()
	time.Sleep(3 * time.Second) // The tracker does not plan just after it has learnt of a model.
	all := wire.News{Model: m.ID(), Held: indextest.Model{Slices: m.Len()}.All()}
	join(t, tr, 2, vouched(2), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{all}})
	join(t, tr, 3, vouched(3), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping, Following: true, DiskBytes: 1e9, FreeBytes: 1e9}})
}

func TestQueriesAreAnsweredWhileTheTrackerPlans(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		planner := make(heldSource)
		tr.PlanWith(planner)
		needsCopies(t, tr, m)
		heard := joinAndListen(t, tr, 4, hello(4, wire.Chatter))
		heard()
		respond := tr.Responder(hello(4, wire.Chatter).Self.ID)
		planned := make(chan struct{})
		go func() {
			defer close(planned)
			tr.Step()
		}()
		synctest.Wait()

		used := &wire.Report{Ping: true, News: []wire.News{{Model: m.ID(), Used: []uint32{7}}}}
		respond(frames(used, &wire.Lookup{Refs: []manifest.Ref{m.Ref(7)}}, &wire.GetDemand{Model: m.ID()}))
		answers := heard()
		select {
		case <-planned:
			t.Fatal("the planner was not held up, so this test shows nothing")
		default:
		}
		close(planner)
		<-planned
		if len(answers) != 3 || answers[0].Kind() != wire.KindState || len(answers[1].(*wire.Sources).Lists[0]) != 1 {
			t.Fatalf("during the plan, a ping and two queries got %v", answers)
		}
		if demand := answers[2].(*wire.Demands).Slices; len(demand) > 0 {
			t.Errorf("a report changed the index during the plan: demand is %v", demand)
		}

		time.Sleep(time.Second)
		respond(frames(&wire.GetDemand{Model: m.ID()}))
		answers = heard()
		if len(answers) != 1 || !slices.ContainsFunc(answers[0].(*wire.Demands).Slices, func(d wire.Demand) bool { return d.Index == 7 }) {
			t.Errorf("after the plan, the report should count and get no second answer, but the peer got %v", answers)
		}
	})
}

// The race detector fails this test if a survey changes what a query reads, or reads what a query changes.
func TestSurveysAndQueriesShareNothing(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		needsCopies(t, tr, m)
		join(t, tr, 4, hello(4, wire.Donor), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping, Following: true, FreeBytes: 1e9}})
		respond := tr.Responder(vouched(3).Self.ID)
		for i := range m.Len() {
			var both sync.WaitGroup
			both.Go(func() {
				tr.Step()
				tr.Status()
			})
			refs := []manifest.Ref{m.Ref(i)}
			respond(frames(
				&wire.Lookup{Refs: refs}, &wire.Lookup{Refs: refs, Keepers: true}, &wire.FindNeighbours{Model: m.ID(), Count: 4}, &wire.GetDemand{Model: m.ID()},
				&wire.Report{
					Vitals: wire.Vitals{Standing: wire.Keeping, Following: true, DiskBytes: 1e9, FreeBytes: 1e9},
					News:   []wire.News{{Model: m.ID(), Held: []uint32{uint32(i)}}},
				},
			))
			both.Wait()
			time.Sleep(10 * time.Millisecond)
		}
		if got := tr.Status().Models[0].MinCopies; got != 2 {
			t.Errorf("some reports were lost: the fewest copies are %d", got)
		}
	})
}
