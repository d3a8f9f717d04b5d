package audit_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestStrangersUseUpOnlyTheirOwnReadings(t *testing.T) {
	s := trackertest.New(t, 1)
	m := s.Publish("m", 5)
	s.Await("the seed serves the model", func() bool {
		_, known := s.Seed.Metadata.Slice(m.Ref(1))
		return known && s.Seed.Holdings.Durable(m.Slice(1).Hash)
	})
	stranger, honest := s.Add(wire.Chatter, 1).Start(), s.Add(wire.Chatter, 1).Start()
	audit.ServeWithNoRefill(s.Seed.Host, s.Seed.Metadata, s.Seed.Holdings, wire.MaxSpots+1)
	claim := audit.Claim{Peer: s.Seed.Host.Self(), Samples: slices.Repeat([]audit.Sample{{Ref: m.Ref(1), Slice: m.Slice(1)}}, wire.MaxSpots)}
	for _, want := range []int{wire.MaxSpots, 1, 0} {
		testimony, err := audit.ExamineWitness(t.Context(), stranger.Host, claim)
		if excused := errors.As(err, new(*audit.ExcusedError)); len(testimony.Proved) != want || excused != (want < wire.MaxSpots) {
			t.Fatalf("the stranger got %d proofs, want %d: %v", len(testimony.Proved), want, err)
		}
	}
	if testimony, err := audit.ExamineWitness(t.Context(), honest.Host, claim); len(testimony.Proved) < wire.MaxSpots {
		t.Errorf("an honest examiner got %d proofs: %v", len(testimony.Proved), err)
	}
}

func TestASeedGivesStrangersASeedsAllowance(t *testing.T) {
	if got := audit.StrangersReadings(t, trackertest.New(t, 1).Seed.Host); got != 1024 {
		t.Errorf("a stranger gets %d readings at once", got)
	}
}
