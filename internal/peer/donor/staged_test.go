package donor_test

import (
	"testing"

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
