package donor_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// slowOnce is a disk whose first read after it is armed takes longer than a search waits at first.
type slowOnce struct {
	store.Reader
	armed *atomic.Bool
}

func (h slowOnce) ReadChunks(s manifest.Slice, first, count int, buf []byte) ([]byte, error) {
	if h.armed.Swap(false) {
		time.Sleep(2 * time.Second)
	}
	return h.Reader.ReadChunks(s, first, count, buf)
}

func TestAnAnchorThatWasPassedOverIsAskedAgainBeforeTheRoomIsWithheld(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	var armed atomic.Bool
	other := s.Add(wire.Donor, 50)
	other.Disguise = func(r store.Reader) store.Reader { return slowOnce{r, &armed} }
	other.Start()
	m := s.Publish("m", 5)
	awaitWhole(s, m, []*trackertest.Node{d, other})
	s.AwaitRest(s.Trackers[0], 2, 1)
	withdraw(t, s, d, "m")

	armed.Store(true)
	d.Store.Room.SetLimits(m.Bytes()-1, 0)
	s.Await("the donor is within its cap", func() bool {
		if donor.Space(d.Donor).ObsoleteBytes == 0 {
			t.Fatal("it took all its slices for last copies")
		}
		return d.Donor.ExcessBytes() == 0
	})
}
