package tracker_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// borrowers starts donors that store nothing, and yet claim every slice and pass
// every audit: they answer from the disk of a donor that has everything.
func borrowers(s *trackertest.Swarm, n int, lender store.Reader) {
	for range n {
		liar := s.Add(wire.Donor, 1000)
		liar.Disguise = func(store.Reader) store.Reader { return lender }
		liar.Start()
	}
}

func TestBorrowedCopiesNeitherCountNorGetRealOnesDeleted(t *testing.T) {
	t.Parallel()
	const honest, liars = 6, 12
	s := trackertest.New(t, 1)
	old := s.Publish("old", 10)
	tr := s.Trackers[0].Tracker
	s.Await("the tracker has the model", func() bool { return tr.Copies(old.ID()) != nil })
	borrowers(s, liars, s.Seed.Holdings)
	s.Await("the liars have reported", func() bool { return tr.Status().Followers == liars })
	if status := tr.Status(); status.Donors > 0 || status.Newcomers != liars || status.Models[0].AtRisk != old.Len() {
		t.Fatalf("with no real copy, status says %+v", status)
	}

	// The donors have room for three copies of two such models.
	donors := s.Donors(honest, old.Len()+3)
	s.AwaitRest(s.Trackers[0], honest, 1)
	fresh := s.Publish("fresh", 10)
	s.Await("the new model has its copies", func() bool { return minOnDisk(fresh, donors) >= wire.Floor })
	status := s.AwaitRest(s.Trackers[0], honest, 2)
	for i, m := range []*manifest.Manifest{fresh, old} {
		if least := minOnDisk(m, donors); least != wire.Floor || status.Models[i].MinCopies != least {
			t.Errorf("the rarest slice of %s has %d real copies, and status says %+v", m.Name(), least, status.Models[i])
		}
	}
}

// Audits cannot tell these liars from real donors. Only enrolment keeps them from having real copies deleted.
func TestBorrowersThatPassedTheirTrialGetNoEnrolledCopyDeleted(t *testing.T) {
	t.Parallel()
	const honest, liars = 6, 12
	s := trackertest.New(t, 1)
	old := s.Publish("old", 10)
	tr := s.Trackers[0].Tracker
	borrowers := s.Donors(liars, 3)
	s.Await("the liars have passed their trial", func() bool { return tr.Status().Donors == liars })
	for _, liar := range borrowers {
		s.Await("the liar has saved its voucher", func() bool {
			_, err := os.Stat(filepath.Join(liar.Dir, "voucher"))
			return err == nil
		})
		liar.Stop()
		if err := os.RemoveAll(liar.SlicesDir()); err != nil {
			t.Fatal(err)
		}
		liar.Disguise = func(store.Reader) store.Reader { return s.Seed.Holdings }
		liar.Start()
	}
	s.Await("the borrowed copies count", func() bool { return tr.Status().Models[0].MinCopies == liars })

	var donors []*trackertest.Node
	for i := range honest {
		// The donors have room for three copies of two such models.
		donors = append(donors, s.Enrolled(fmt.Sprint("donor-", i), old.Len()+3))
	}
	s.Await("the old model has its real copies", func() bool { return minOnDisk(old, donors) >= wire.Floor })
	fresh := s.Publish("fresh", 10)
	s.Await("the new model has its real copies", func() bool {
		if least := minOnDisk(old, donors); least < wire.Floor {
			t.Fatalf("a slice of the old model is down to %d real copies", least)
		}
		return minOnDisk(fresh, donors) >= wire.Floor
	})
	s.Await("status counts the real copies, and no others", func() bool {
		status := tr.Status()
		return status.Donors == honest && status.Models[1].MinCopies == minOnDisk(old, donors)
	})
}

func TestVoucherOutlastsRestartsOfDonorsAndTrackers(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 2)
	donors := s.Donors(3, 50)
	s.Publish("m", 10)
	s.AwaitRest(s.Trackers[0], 3, 1)
	counts := func(n *trackertest.Node, copies, newcomers int) func() bool {
		return func() bool {
			status := n.Tracker.Status()
			return status.Newcomers == newcomers && len(status.Models) == 1 && status.Models[0].MinCopies == copies
		}
	}
	s.Await("the tracker that ordered nothing counts the copies too", counts(s.Trackers[1], 3, 0))

	for _, n := range append(donors, s.Trackers...) {
		n.Stop()
	}
	if err := os.Remove(filepath.Join(donors[0].Dir, "voucher")); err != nil {
		t.Fatal(err)
	}
	for _, n := range append(donors, s.Trackers[1]) {
		n.Start()
	}
	s.Await("it counts the two that have their vouchers", counts(s.Trackers[1], 2, 1))
}

func TestOnlyASwarmTrackersVoucherForThisDonorIsGood(t *testing.T) {
	meta, m := published(t)
	_, strangerKey, _ := ed25519.GenerateKey(nil)
	self := hello(2, wire.Donor).Self.ID
	for name, c := range map[string]struct {
		voucher wire.Voucher
		copies  int
	}{
		"good":            {*wire.NewVoucher(trackerKey, self), 1},
		"none":            {},
		"another donor's": {voucher: vouched(3).Voucher},
		"a stranger's":    {voucher: *wire.NewVoucher(strangerKey, self)},
		"unsigned":        {voucher: wire.Voucher{Tracker: vouched(2).Voucher.Tracker}},
	} {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
			tr.Step()
			h := hello(2, wire.Donor)
			h.Voucher = c.voucher
			all := wire.News{Model: m.ID(), Held: indextest.Model{Slices: m.Len()}.All()}
			join(t, tr, 2, h, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{all}})
			if got := tr.Status().Models[0].MinCopies; got != c.copies {
				t.Errorf("%s: %d copies count", name, got)
			}
		})
	}
}

// When a tracker dies, all its donors turn to the same other one within seconds. Every tracker must check every new voucher.
func TestDonorsThatComeFromAnotherTrackerGetNewVouchersOnlyAsTheyAreAudited(t *testing.T) {
	const donors = 40
	deadID, deadKey, _ := ed25519.GenerateKey(nil)
	meta, m := published(t, wire.Peer{ID: wire.PeerID(deadID), Addrs: []string{"192.0.2.2:4100"}})
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		following := wire.Vitals{Standing: wire.Keeping, Following: true}
		var listeners []func() []wire.Message
		var responders []func([]byte) bool
		for n := 2; n < 2+donors; n++ {
			h := hello(n, wire.Donor)
			h.Voucher = *wire.NewVoucher(deadKey, h.Self.ID)
			listeners = append(listeners, joinAndListen(t, tr, n, h, &wire.Report{Vitals: following, News: []wire.News{{Model: m.ID(), Held: []uint32{1}}}}))
			responders = append(responders, tr.Responder(h.Self.ID))
		}
		newVouchers := func() (n int) {
			for _, heard := range listeners {
				n += len(slices.DeleteFunc(heard(), func(m wire.Message) bool { return m.Kind() != wire.KindVoucher }))
			}
			return n
		}
		if n := newVouchers(); n > 0 {
			t.Fatalf("%d donors got a voucher as soon as they followed the tracker", n)
		}
		for range 3 * time.Minute / time.Second {
			for _, respond := range responders {
				respond(frames(&wire.Report{Vitals: following}))
			}
			tr.PassAudits()
			time.Sleep(time.Second)
		}
		if n := newVouchers(); n != donors {
			t.Errorf("%d donors got %d vouchers", donors, n)
		}
	})
}

func TestFullDonorIsEstablishedByALongRunOfAudits(t *testing.T) {
	var p tracker.Probation
	began := time.Unix(0, 0)
	for minute := range 17 {
		over := p.NoteAudit(minute != 5, false, began.Add(time.Duration(minute)*time.Minute))
		if over != (minute == 16) {
			t.Fatalf("after %d minutes, with an audit missed in the fifth, probation is over: %v", minute, over)
		}
	}
}

func TestSilentNamesDoNotKeepANewcomerFromItsAudit(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		claim := func(n, held int) {
			news := wire.News{Model: m.ID(), Held: indextest.Model{Slices: held}.All()}
			join(t, tr, n, hello(n, wire.Donor), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{news}})
		}
		for name := range 300 {
			claim(10+name%4+name*sameNetwork, m.Len())
			tr.BeginAudits()
		}
		claim(2, 1)
		if audited := tr.BeginAudits(); !slices.Contains(audited, hello(2, wire.Donor).Self.ID) {
			t.Errorf("the newcomer is not among those audited: %v", audited)
		}
	})
}

func TestAnEnrolledLiarIsNotCounted(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	m := s.Publish("m", 5)
	tr := s.Trackers[0].Tracker
	liar := s.Enrolled("liar", 3)
	s.Await("the liar has saved its voucher", func() bool {
		_, err := os.Stat(filepath.Join(liar.Dir, "voucher"))
		return err == nil
	})
	liar.Stop()
	if err := os.RemoveAll(liar.SlicesDir()); err != nil {
		t.Fatal(err)
	}
	liar.Disguise = func(store.Reader) store.Reader { return s.Seed.Holdings }
	liar.Start()
	s.Await("the liar is counted or suspected", func() bool { return slices.Min(tr.Copies(m.ID())) > 0 || tr.Status().Suspects > 0 })

	var err error
	if tr.Status().Suspects == 0 {
		err = fmt.Errorf("a donor with %d slices counts as a copy of all %d", len(liar.Store.List()), m.Len())
	}
	knownbug.Shows(t, "9.5-enrolled-liar-is-one-false-copy", err, "slices counts as a copy of all")
}

// A donor's session begins again when it moves from TCP to UDP. Its trial slice may have been the only one that it lacked.
func TestADonorThatReconnectsDuringItsTrialIsTriedAgain(t *testing.T) {
	meta, m := published(t)
	all := indextest.Model{Slices: m.Len()}.All()
	holds := func(indexes ...uint32) *wire.Report {
		vitals := wire.Vitals{Standing: wire.Keeping, Following: true, DiskBytes: 1e9, FreeBytes: 1e9}
		return &wire.Report{Vitals: vitals, News: []wire.News{{Model: m.ID(), Held: indexes}}}
	}
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		time.Sleep(3 * time.Second) // The tracker does not plan just after it has learnt of a model.
		ordered := func(heard func() []wire.Message) (indexes []uint32) {
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				tr.PassAudits()
			}
			for _, message := range heard() {
				if orders, ok := message.(*wire.Orders); ok {
					for _, fetch := range orders.Fetch {
						indexes = append(indexes, fetch.Ref.Index)
					}
				}
			}
			return indexes
		}
		join(t, tr, 2, vouched(2), holds(all...))
		if got := ordered(joinAndListen(t, tr, 3, hello(3, wire.Donor), holds(all[1:]...))); !slices.Equal(got, all[:1]) {
			t.Fatalf("the donor that lacks one slice was ordered %v", got)
		}

		heard := joinAndListen(t, tr, 3, hello(3, wire.Donor), holds(all...))
		trial := ordered(heard)
		if len(trial) != 1 {
			t.Fatalf("in its second session the donor was ordered %v", trial)
		}
		tr.Responder(hello(3, wire.Donor).Self.ID)(frames(holds(trial...)))
		ordered(heard)
		if newcomers := tr.Status().Newcomers; newcomers != 0 {
			t.Errorf("%d donors are still on probation", newcomers)
		}

		if got := ordered(joinAndListen(t, tr, 4, hello(4, wire.Donor), holds(all...))); len(got) > 0 {
			t.Errorf("a stranger that claims every slice was ordered %v", got)
		}
	})
}
