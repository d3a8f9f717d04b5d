package donor_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorWithRoomToSpareKeepsAStagedCopy(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	released := s.Publish("released", 2)
	staged := s.Stage("staged", 2)
	s.Await("the donor has both models", func() bool { return len(d.Store.List()) == released.Len()+staged.Len() })

	evicted := func() bool { return donor.Evict(d.Donor, t.Context(), wire.Eviction{Ref: staged.Ref(1)}) }
	if evicted() {
		t.Fatal("a donor with room to spare deleted a staged copy")
	}
	usedBytes, _ := d.Store.Room.Usage()
	d.Store.Room.SetLimits(usedBytes, 0)
	s.Publish("newer", 2)
	s.Await("the donor, which has no room for the newer model, deletes it", evicted)
}

func TestARetiredVersionThatIsStagedAgainYieldsOnlyOnAFullDonor(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("m", 2)
	s.Await("the donor has the first version", func() bool { return len(d.Store.List()) == old.Len() })
	next := s.PublishAs("next", "m", 2)
	s.Await("the donor has both versions", func() bool { return len(d.Store.List()) == old.Len()+next.Len() })
	s.Stage("m", 2)
	s.Await("the donor knows that the first is staged", func() bool {
		return len(d.Metadata.Refs(old.Slice(1).Hash)) > 0 && d.Store.Room.ObsoleteBytes() == 0
	})

	evicted := func() bool { return donor.Evict(d.Donor, t.Context(), wire.Eviction{Ref: old.Ref(1)}) }
	if evicted() {
		t.Fatal("staging has cost a retired version its copy on a donor with room to spare")
	}
	d.Store.Room.SetLimits(d.Store.Room.WholeBytes(func(manifest.Hash) bool { return true }), 0)
	s.Publish("newer", 2)
	s.Await("the donor, which has no room for the newer model, deletes it", evicted)
}
