package donor_test

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// keepInLine has a witness tell its first few askers to come back, and hang up on the next. It returns a count of the questions.
func keepInLine(witness *trackertest.Node, times int32) *atomic.Int32 {
	asked := new(atomic.Int32)
	witness.Host.Handle(network.Proof, func(conn network.Conn) {
		defer conn.Close()
		m, _ := wire.NewReader(conn).Read()
		if c, ok := m.(*wire.Challenge); ok && c.Whole && asked.Add(1) <= times {
			wire.Write(conn, &wire.Refuse{Ref: c.Spots[0].Ref, Busy: true, RetryAfterMs: 1})
			io.Copy(io.Discard, conn)
		}
	})
	return asked
}

func TestALeaverWaitsInASeedsLineAndInNoDonors(t *testing.T) {
	t.Parallel()
	const times = 5
	s, _, donors := full(t, 2)
	leaver := donors[0].Donor
	ofSeed, ofDonor := keepInLine(s.Seed, times), keepInLine(donors[1], times)
	// Only the calls below are to ask, so the donor's own rounds must find no tracker that names a holder.
	leaver.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	donor.ShedOnto(t.Context(), leaver, donors[1].Host.Self())
	if ofDonor.Load() != 1 || leaver.Reassurances() != 0 {
		t.Errorf("it asked a donor %d times, and has %d reasons to wait", ofDonor.Load(), leaver.Reassurances())
	}
	donor.ShedOnto(t.Context(), leaver, s.Seed.Host.Self())
	if ofSeed.Load() != times+1 || leaver.Reassurances() != times {
		t.Errorf("it asked the seed %d times, and has %d reasons to wait", ofSeed.Load(), leaver.Reassurances())
	}
}
