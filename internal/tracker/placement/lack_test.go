package placement_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The advice on missing disk space is followed, and one donor fewer than it asks for must not be enough.
func TestLackIsWhatItTakesToReachTheFloor(t *testing.T) {
	type donor struct{ room, network int }
	for name, c := range map[string]struct {
		donors             []donor
		slices, more, each int
	}{
		"no donor":            {nil, 300, 3, 100},
		"two with vast disks": {[]donor{{5000, 1}, {5000, 2}}, 100, 1, 100},
		"small disks":         {[]donor{{40, 1}, {40, 2}, {40, 3}, {10, 4}}, 170, 5, 40},
		"one crowded network": {[]donor{{100, 1}, {100, 1}, {100, 1}, {100, 1}, {10, 2}, {10, 3}}, 80, 1, 100},
		"enough":              {donors: []donor{{100, 1}, {100, 1}, {100, 1}}},
	} {
		w := newWorld(t, 1)
		for _, d := range c.donors {
			w.donor(d.room, dialable, d.network)
		}
		w.publish(100)
		want := wire.Lack{Bytes: int64(c.slices) * sliceBytes, Donors: c.more, DonorBytes: int64(c.each) * sliceBytes}
		if got := placement.DefaultPolicy().Lack(w.Index, 100*sliceBytes); got != want {
			t.Errorf("%s: the lack is %+v, want %+v", name, got, want)
		}
		for added := range c.more + 1 {
			if len(w.Donors()) > 0 {
				w.settle()
			}
			if reached := w.status(0).AtRisk == 0; reached != (added == c.more) {
				t.Errorf("%s: with %d more donors, slices by copies are %v", name, added, w.status(0).ByCopies)
			}
			w.donors(1, c.each, dialable)
		}
	}
}

func TestStatusDoesNotBlameALateDonorOnWantOfRoom(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(1)
	for _, p := range w.donors(3, 10, wire.ReachDialable)[:2] {
		w.tell(p, wire.News{Model: m.Name, Held: m.All()})
	}
	w.plan()
	w.pass(time.Minute)
	if status := w.status(0); status.ByCause[wire.CauseCopying] != 1 {
		t.Errorf("status says %q", status.Why())
	}
}

func TestCopiesInImportedFilesLackNoDisk(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(100)
	for i, want := range []int64{200 * sliceBytes, 100 * sliceBytes, 0} {
		importer := w.donors(1, 1, dialable)[0]
		w.Report(importer, &wire.Report{Vitals: importer.Vitals, News: []wire.News{{Model: m.Name, Held: m.All()}}}, w.now)
		if lack := w.planner.Policy.Lack(w.Index, 100*sliceBytes); lack.Bytes != want {
			t.Errorf("with %d imported files, the lack is %+v", i+1, lack)
		}
	}
}

func TestStatusDoesNotBlameRoomWhereEmptyDonorsCannotAddACopy(t *testing.T) {
	w := newWorld(t, 1)
	for _, p := range w.donors(4, 100, dialable)[:2] {
		p.TakesStaged = true
	}
	w.publish(10)
	w.Models()[0].Staged = true
	w.settle()
	if status := w.status(0); status.ByCause[wire.CauseFewDonors] != 10 {
		t.Errorf("status says %q", status.Why())
	}
}

func TestAModelThatWaitsForItsSeedLacksNoDiskWhileSpareCopiesCanMakeWay(t *testing.T) {
	w := newUnevenWorld(t, 1, false)
	w.hold(w.publish(20), w.donors(5, 20, dialable)...)
	w.publish(10)
	w.Leave(w.seed)
	if w.runFor(10); w.lack() > 0 {
		t.Errorf("%d bytes are said to be lacking", w.lack())
	}
}

func TestTheDonorsThatStatusAsksForAreEnoughForASmallModel(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	w.hold(w.publish(100), w.donors(3, 100, dialable)...)
	w.publish(20)
	w.settle()
	lack := w.planner.Policy.Lack(w.Index, 120*sliceBytes)
	w.donors(lack.Donors, int(lack.DonorBytes/sliceBytes), dialable)
	w.settle()
	if status := w.status(1); status.AtRisk > 0 || lack.Donors != wire.Floor {
		t.Errorf("after a lack of %+v is met, the slices with 0, 1, 2... copies are %v", lack, status.ByCopies)
	}
}

func TestAVersionThatIsStagedAgainGivesUpItsRoom(t *testing.T) {
	m := wire.ModelStatus{Name: "m", Bytes: 100}
	status := &wire.Status{Models: []wire.ModelStatus{m}, Staged: []wire.StagedStatus{{ModelStatus: m}}, DiskBytes: 650}
	for _, replaces := range []string{"m", placement.StagedName("m")} {
		if got := placement.LackFor(status, 100, replaces); got != 50 {
			t.Errorf("in place of %s, %d bytes are lacking", replaces, got)
		}
	}
}
