package pager_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATurnEvictsGuessesBeforeItsOwnSlices(t *testing.T) {
	s := newSwarm(t, 4)
	s.listed = make(chan []wire.Demand, 8)
	p := s.pager(t)
	defer p.Turn()()
	defer acquire(t, p, 0)()
	acquire(t, p, 1)()
	if err := s.Fetch(t.Context(), wire.ClassPrefetch, s.manifest.RefsOf([]int{7, 8})...); err != nil {
		t.Fatal(err)
	}
	acquire(t, p, 2, 3)()
	if !p.Ready([]int{0, 1, 2, 3}) {
		t.Error("a turn that fits on the disk lost a slice to a guess")
	}
}

func TestAnEngineAsksForFewerSlicesIfTheyDoNotFit(t *testing.T) {
	s := newSwarm(t, 4)
	p := s.pager(t)
	defer acquire(t, p, 0)()
	acquire(t, p, 7, 8)()
	defer s.store.Pin(s.manifest.HashesOf([]int{7, 8})...)() // These two take room that MaxAsk knows nothing of.
	group, release, err := engine.AcquireFirst(p, []int{1, 2, 3}, func(group []int) (func(), error) { return p.Acquire(t.Context(), group) })
	if err != nil || len(group) != 1 {
		t.Fatalf("it got %v, with the error %v", group, err)
	}
	release()
}
