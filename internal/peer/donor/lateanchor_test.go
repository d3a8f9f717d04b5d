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

// hangsOnce is a disk whose first read after it is armed never ends, if it begins before the time that it is armed with.
type hangsOnce struct {
	store.Reader
	armed *atomic.Pointer[time.Time]
	over  <-chan struct{}
}

func (h hangsOnce) ReadChunks(s manifest.Slice, first, count int, buf []byte) ([]byte, error) {
	if until := h.armed.Swap(nil); until != nil && time.Now().Before(*until) {
		<-h.over
	}
	return h.Reader.ReadChunks(s, first, count, buf)
}

func TestAnAnchorThatWasPassedOverIsAskedAgainBeforeTheRoomIsWithheld(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	var armed atomic.Pointer[time.Time]
	other := s.Add(wire.Donor, 50)
	other.Disguise = func(r store.Reader) store.Reader { return hangsOnce{r, &armed, t.Context().Done()} }
	other.Start()
	m := s.Publish("m", 5)
	awaitWhole(s, m, []*trackertest.Node{d, other})
	s.AwaitRest(s.Trackers[0], 2, 1)
	withdraw(t, s, d, "m")

	// On a busy machine the donor may give up its first question before that reaches the disk. The second must then not hang.
	armed.Store(new(time.Now().Add(donor.FirstPatience)))
	d.Store.Room.SetLimits(m.Bytes()-1, 0)
	donor.TrimObsolete(d.Donor, t.Context())
	s.Await("the donor is within its cap", func() bool {
		if donor.Space(d.Donor).ObsoleteBytes == 0 {
			t.Fatal("it took all its slices for last copies")
		}
		return d.Donor.ExcessBytes() == 0
	})
}
