package donor_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// listUnserved has the catalogue list a model whose manifest nobody serves, and discard the retired ones.
func listUnserved(t *testing.T, s *trackertest.Swarm, d *trackertest.Node, name string) {
	t.Helper()
	s.Seed.Stop()
	s.PublishAs("unserved", name, 2)
	must(t, s.Folder.DiscardRetired())
	envelope, err := s.Folder.Envelope()
	must(t, err)
	for _, n := range []*trackertest.Node{s.Trackers[0], d} {
		_, err = n.Metadata.Offer(envelope)
		must(t, err)
	}
	s.Await("the tracker has that catalogue", d.TrackerClient.Current)
	donor.Sweep(d.Donor)
}

func TestSpareRetiredCopiesMakeWayBesideAModelWhoseManifestNobodyHas(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"new", "old"} {
		t.Run("named "+name, func(t *testing.T) {
			t.Parallel()
			s, old, d, witness := twoWithAWithdrawnModel(t)
			listUnserved(t, s, d, name)
			last := old.Slice(3).Hash
			storetest.Lose(witness.Store, last)
			d.Store.Room.SetLimits(1, 0)
			s.Await("it has deleted the spare copies", func() bool { return len(kept(d, old)) <= 1 })
			donor.TrimObsolete(d.Donor, t.Context())
			if !d.Store.Has(last) {
				t.Error("it has deleted a last copy, which the new model may share")
			}
		})
	}
}

func TestAnEarlierVersionOfAModelWhoseManifestIsMissingDoesNotMakeWay(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(2, 100)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 2, 1)
	listUnserved(t, s, d, "old")
	donor.OutwaitManifests(d.Donor)
	d.Store.Room.SetLimits(1, 0)
	for _, swept := range []bool{false, true} {
		donor.TrimObsolete(d.Donor, t.Context())
		if held := len(kept(d, old)); held != old.Len() {
			t.Errorf("it holds %d of %d slices that the listed version may share (swept again: %v)", held, old.Len(), swept)
		}
		donor.Sweep(d.Donor)
	}
}
