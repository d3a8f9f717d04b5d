package rollcall

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func accountFrom(network byte, slices int) *account {
	from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, network, 1}), 4100)
	return &account{RollCall: wire.RollCall{NextMs: 5000}, from: from, held: holdings{1: make([]uint32, slices)}}
}

func TestWhenADonorCeasesToCount(t *testing.T) {
	now := time.Now()
	r := newRoster(wire.PeerID{}, DefaultRound, false, now)
	want := func(when string, donors int) {
		t.Helper()
		if got := len(r.view(now).donors); got != donors {
			t.Errorf("%s, %d donors count; want %d", when, got, donors)
		}
	}
	dialled := contact{Peer: wire.Peer{ID: wire.PeerID{1}}}
	r.addContacts([]wire.Peer{dialled.Peer})
	r.noteDial(dialled, accountFrom(1, 1), nil, now)
	r.noteVisitor(wire.PeerID{2}, accountFrom(2, 1), nil, now)
	r.noteVisitor(wire.PeerID{3}, accountFrom(3, 1), nil, now)
	r.noteDial(dialled, nil, errors.New("timed out"), now)
	want("after one failed dial", 3)
	r.noteDial(dialled, nil, errors.New("timed out"), now)
	want("after two", 2)
	r.noteVisitor(wire.PeerID{3}, nil, audit.ErrDisproved, now)
	r.noteVisitor(wire.PeerID{3}, accountFrom(3, 1), nil, now)
	want("after a failed proof and a lucky one", 1)
	now = now.Add(4 * DefaultRound)
	r.due(now)
	want("when a visitor is overdue", 0)
}

func TestOneNetworkCannotFillARoster(t *testing.T) {
	now := time.Now()
	r := newRoster(wire.PeerID{}, DefaultRound, false, now)
	honest := wire.PeerID{1}
	r.noteVisitor(honest, accountFrom(1, 1000), nil, now)
	for i := range byte(40) {
		r.noteVisitor(wire.PeerID{2, i}, accountFrom(2, maxRosterBytes/4/10), nil, now)
	}
	if donors := len(r.view(now).donors); donors > 10 || r.proved(honest) == nil {
		t.Errorf("%d donors count, and the honest one has %d slices", donors, r.proved(honest).count())
	}
}

func TestADonorBehindNATTakesOnlyWhatMostNetworksAndItsOwnCountAgreeOn(t *testing.T) {
	model := indextest.Model{Name: 1, Slices: 3, SliceBytes: 1000}
	x := index.New(nil)
	x.SetModels(model)
	v := view{settled: true}
	// Slice 0 has five copies. Two networks of three ask for it and for slice 1, and one with three names for slice 2.
	for i, network := range []int{1, 2, 3, 3, 3} {
		held := &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{{Model: 1, Held: []uint32{0}}}}
		x.Report(x.Join(indextest.Peer(i, wire.Donor, wire.ReachDialable), indextest.Network(i)), held, time.Time{})
		refs := []manifest.Ref{model.Ref(0), model.Ref(1)}
		if network == 3 {
			refs = []manifest.Ref{model.Ref(2)}
		}
		d := counted{account: new(account), network: indextest.Network(network)}
		for _, ref := range refs {
			d.Share = append(d.Share, wire.Assignment{Ref: ref, Class: wire.ClassRepair})
		}
		v.donors = append(v.donors, d)
	}
	share := agreedShare(x, v, placement.Unled{Policy: placement.DefaultPolicy()})
	if len(share) != 1 || share[0] != (wire.Assignment{Ref: model.Ref(1), Class: wire.ClassRepair}) {
		t.Errorf("the donor takes %+v, want only a repair of slice 1", share)
	}
}

func TestADonorCannotHangUpOnEveryProofThatItLacks(t *testing.T) {
	now := time.Now()
	r := newRoster(wire.PeerID{}, DefaultRound, false, now)
	id := wire.PeerID{1}
	r.noteVisitor(id, accountFrom(1, 10), nil, now)
	r.noteVisitor(id, nil, errUnproved, now)
	if len(r.view(now).donors) != 1 || r.proved(id) != nil {
		t.Error("after one broken visit, the donor must still count, and must prove its whole list afresh")
	}
	r.noteVisitor(id, nil, errUnproved, now)
	r.noteVisitor(id, accountFrom(1, 10), nil, now)
	if len(r.view(now).donors) != 0 {
		t.Error("a donor counts though it has left two challenges in a row unanswered")
	}
}

func TestOneNetworksManyNamesNeitherSlowARollCallNorDrawItsDials(t *testing.T) {
	now := time.Now()
	r := newRoster(wire.PeerID{}, DefaultRound, false, now)
	for i := range 1000 {
		a := accountFrom(1, 1000)
		a.Port = 4100
		r.noteVisitor(wire.PeerID{1, byte(i >> 8), byte(i)}, a, nil, now)
	}
	if period, dials := r.period(), len(r.due(now)); period > 2*DefaultRound || dials != dialsPerTick {
		t.Errorf("the period is %v, and %d dials are due at once", period, dials)
	}
}
