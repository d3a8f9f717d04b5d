package placement_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const strandedSlices = 50

// A stranding is a swarm with no seed, in which a leaver has the only copy of a model that is not an import.
type stranding struct {
	*world
	model     indextest.Model
	leaver    *index.Peer
	importers []*index.Peer
}

func newStranding(t *testing.T, importers int) *stranding {
	w := &stranding{world: newWorld(t, 1)}
	w.planner.Policy = placement.Policy{Headroom: wire.Floor, Ample: wire.Floor + 1}
	w.model = w.publish(strandedSlices)
	w.Leave(w.seed)
	for network := range importers {
		w.addImporter(network + 1)
	}
	w.leaver = w.addLeaver()
	return w
}

func (w *stranding) addImporter(network int) {
	p := w.donor(100, wire.ReachDialable, network)
	w.holdAll(p, wire.Keeping, w.model.All())
	w.importers = append(w.importers, p)
}

func (w *stranding) addLeaver() *index.Peer {
	p := w.donors(1, 100, wire.ReachDialable)[0]
	w.holdAll(p, wire.Leaving, nil)
	return p
}

func (w *stranding) holdAll(p *index.Peer, standing wire.Standing, imported []uint32) {
	vitals := p.Vitals
	vitals.Standing = standing
	w.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{{Model: w.model.Name, Held: w.model.All(), Imported: imported}}}, w.now)
}

func TestALeaversSliceIsCopiedOnceIfAllOtherCopiesAreImports(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(w *stranding)
		orders int
	}{
		{"one leaver", func(*stranding) {}, strandedSlices},
		{"two leavers", func(w *stranding) { w.addLeaver() }, strandedSlices},
		{"the heirs' network has two imports", func(w *stranding) { w.addImporter(1) }, strandedSlices},
		{"an import has become a file", func(w *stranding) { w.holdAll(w.importers[0], wire.Keeping, w.model.All()[:10]) }, 10},
		{"the leaver has imported it too", func(w *stranding) { w.holdAll(w.leaver, wire.Leaving, w.model.All()) }, 0},
		{"the seed is back", func(w *stranding) { w.holdAll(w.join(wire.Seed, wire.ReachDialable, 0), wire.Checking, nil) }, 0},
		{"no donor is trusted", func(w *stranding) { w.planner.Policy.KeepsSurplus = true }, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newStranding(t, 4)
			w.donor(200, wire.ReachDialable, 1)
			w.donor(200, wire.ReachDialable, 1)
			c.change(w)
			var handover placement.Handover
			first := w.plan()
			if done := handover.Done(w.Index, w.leaver, w.now); done != (c.orders == 0) {
				t.Errorf("before any copy is made, done is %v", done)
			}
			w.obey(first)
			if orders := len(first) + w.settle(); orders != c.orders {
				t.Errorf("got %d orders, want %d", orders, c.orders)
			}
			if !handover.Done(w.Index, w.leaver, w.now) {
				t.Error("the leaver is not released at the end")
			}
		})
	}
}

func TestAStrandedLeaverDoesNotWaitForRoomThatIsKeptForRepairs(t *testing.T) {
	w := newStranding(t, 4)
	heir := w.donors(1, 40, wire.ReachDialable)[0]
	w.settle()
	if heir.Claims() == 0 || heir.FreeBytes < wire.ReserveBytes(heir.DiskBytes) {
		t.Errorf("the heir has %d slices, and %d bytes free", heir.Claims(), heir.FreeBytes)
	}
	if placement.Needed(w.Index, w.leaver) {
		t.Error("the leaver waits for copies that will never be ordered")
	}
}

func TestStrandedSlicesLeaveRoomForPromisedCopies(t *testing.T) {
	w := newStranding(t, 4)
	for _, p := range w.importers {
		w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping, Following: true}}, w.now)
	}
	w.seed = w.join(wire.Seed, wire.ReachDialable, 0)
	w.publish(strandedSlices)
	heir := w.donors(1, strandedSlices+10, wire.ReachDialable)[0]
	w.settle()
	if !heir.HoldsModelOf(&w.Models()[1].Slices[0]) || heir.Claims() == strandedSlices {
		t.Errorf("the heir has %d slices, and the new model has %v copies", heir.Claims(), w.status(1).ByCopies)
	}
}

func TestImportersDoNotHideTheHeirFromALeaver(t *testing.T) {
	w := newStranding(t, wire.MaxSources)
	heir := w.donors(1, 200, wire.ReachDialable)[0]
	enrolment := make(index.Enrolment)
	for _, p := range w.Donors() {
		enrolment[index.Invite(p.ID.VouchKey())] = true
	}
	w.SetEnrolment(enrolment)
	w.holdAll(heir, wire.Keeping, nil)
	keepers := w.Keepers(w.leaver, manifest.Ref{Model: w.model.Name}, w.now)
	if !slices.ContainsFunc(keepers, func(s wire.Source) bool { return s.ID == heir.ID }) {
		t.Errorf("the only anchor is not among the %d holders that are named", len(keepers))
	}
}
