package donor_test

import (
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestNoTrackerCanOrderAModelThatTheOwnerLeavesOut(t *testing.T) {
	t.Parallel()
	s, m, donors := withUncheckedDisk(t)
	n := donors[1]
	s.Await("the seed is named as a source", func() bool {
		lists, _ := n.TrackerClient.Lookup(t.Context(), m.RefsOf([]int{1}), wire.ClassRepair)
		return len(lists) > 0 && len(lists[0]) > 0
	})
	for _, name := range []string{"trial", "m"} {
		d := donor.New(donor.Config{
			Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Store: n.Store, Fetcher: n.Exchange, Choice: donor.Choice{Only: []string{name}},
		})
		var running sync.WaitGroup
		donor.Obey(d, t.Context(), &wire.Orders{Fetch: []wire.Assignment{{Ref: m.Ref(1), Class: wire.ClassRepair}}}, &running)
		running.Wait()
		if has := n.Store.Has(m.Slice(1).Hash); has != (name == "m") {
			t.Errorf("wanting only %s, it has a slice of m: %v", name, has)
		}
	}
}
