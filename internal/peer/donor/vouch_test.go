package donor_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The tracker is stopped, and the test gives the orders that a hostile one would.
func TestDonorsThatWereVouchedForEvictOnlyByRankAndOnEachOthersWord(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 5)
	d, a, b, c, stranger := donors[0], donors[1], donors[2], donors[3], donors[4]
	must(t, s.Folder.Vouch(d.ID, a.ID, b.ID, c.ID))
	for _, n := range donors {
		s.Await("it has heard", func() bool { return n.Metadata.Catalog().Enrols() })
	}
	s.Trackers[0].Stop()
	impersonateWitness(stranger)
	leaveNoRoom(m, donors)

	for i := range m.Len() {
		hash := m.Slice(i).Hash
		if evict(t, d, m.Ref(i), a, b, stranger); !d.Store.Has(hash) {
			t.Fatal("a donor that nobody vouched for was a witness")
		}
		lowest := d
		for _, n := range []*trackertest.Node{a, b, c} {
			if wire.Outranks(hash, lowest.ID, n.ID) {
				lowest = n
			}
		}
		for _, n := range donors[:4] {
			if n == lowest {
				continue
			}
			if evict(t, n, m.Ref(i), d, a, b, c); !n.Store.Has(hash) {
				t.Fatalf("slice %d was evicted on the word of a donor of lower rank", i)
			}
		}
		s.Await("the donor of the lowest rank has evicted the slice", func() bool {
			evict(t, lowest, m.Ref(i), d, a, b, c)
			return !lowest.Store.Has(hash)
		})
	}
}
