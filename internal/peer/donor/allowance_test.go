package donor_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// provedUntilExcused asks a witness for proofs until it has given as many as are wanted, or says that it is asked too often.
func provedUntilExcused(t *testing.T, asker, witness *trackertest.Node, m *manifest.Manifest, wanted int) (proved int) {
	t.Helper()
	self := witness.Host.Self()
	samples := slices.Repeat([]audit.Sample{{Ref: m.Ref(1), Slice: m.Slice(1)}}, wire.MaxSpots)
	for proved < wanted {
		testimony, err := donor.ExamineWitness(asker.Donor, t.Context(), audit.Claim{Peer: self, Keeper: self.Role == wire.Donor, Samples: samples})
		proved += len(testimony.Proved)
		if _, excused := errors.AsType[*audit.ExcusedError](err); excused {
			break
		}
		must(t, err)
	}
	return proved
}

func TestAWitnessKeepsUpWithARepairOfSmallSlices(t *testing.T) {
	t.Parallel()
	const wanted = 12_000
	_, m, donors := full(t, 2)
	if proved := provedUntilExcused(t, donors[0], donors[1], m, wanted); proved < wanted {
		t.Errorf("the witness excused itself after %d slices", proved)
	}
}

// A donor is to shed 5,000 slices within its minute. So a witness that excuses itself before that must then prove 250 for each 3 s.
// A slow machine only gives the witness's allowance more time.
func TestAWitnessKeepsUpWithALoweredCap(t *testing.T) {
	t.Parallel()
	const inAll, afterAWait = 5000, 250
	wantPace := func(asker, witness *trackertest.Node, m *manifest.Manifest) {
		if provedUntilExcused(t, asker, witness, m, inAll) >= inAll {
			return
		}
		time.Sleep(3 * time.Second)
		if proved := provedUntilExcused(t, asker, witness, m, afterAWait); proved < afterAWait {
			t.Errorf("a %v proved only %d slices after 3 s", witness.Host.Self().Role, proved)
		}
	}
	_, m, trusted := full(t, 2)
	wantPace(trusted[0], trusted[1], m)
	s, m, strangers := untrusted(t, 1)
	wantPace(strangers[0], s.Seed, m)
}

// A racedStore calls a function, if there is one, just before a slice is read for a proof.
type racedStore struct {
	store.Reader
	reading *atomic.Pointer[func(manifest.Hash)]
}

func (s racedStore) Reopen(h manifest.Hash) error {
	if reading := s.reading.Load(); reading != nil {
		(*reading)(h)
	}
	return s.Reader.Reopen(h)
}

func TestAnAuditThatADeletionOvertakesIsExcused(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	var reading atomic.Pointer[func(manifest.Hash)]
	n := s.Add(wire.Donor, 50)
	n.Disguise = func(r store.Reader) store.Reader { return racedStore{r, &reading} }
	m := s.Publish("m", 5)
	awaitWhole(s, m, []*trackertest.Node{n.Start()})
	s.AwaitRest(s.Trackers[0], 1, 1)
	n.Donor.Halt("it is not to fetch the slice again")
	sample := audit.Sample{Ref: m.Ref(2), Slice: m.Slice(2)}
	reading.Store(new(func(h manifest.Hash) {
		if h == sample.Slice.Hash {
			n.TrackerClient.Deleting(h)
			storetest.Lose(n.Store, h)
		}
	}))
	err := audit.Examine(t.Context(), s.Trackers[0].Host, audit.Claim{Peer: n.Host.Self(), Samples: []audit.Sample{sample}})
	if _, excused := errors.AsType[*audit.ExcusedError](err); !excused {
		t.Errorf("the audit ended with %v", err)
	}
}
