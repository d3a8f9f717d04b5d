package donor_test

import (
	"context"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

type fetcherFunc func(context.Context)

func (f fetcherFunc) Fetch(ctx context.Context, _ wire.Class, _ ...manifest.Ref) error {
	f(ctx)
	return nil
}

// Only the exchange can see whether a fetch is advancing, so only it may give one up.
func TestAnOrderedFetchHasNoDeadline(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 2)
	n := donors[0]
	n.Stop()
	n.Start()
	storetest.Lose(n.Store, m.Slice(3).Hash)

	fetched := false
	d := donor.New(donor.Config{Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Store: n.Store, Fetcher: fetcherFunc(func(ctx context.Context) {
		fetched = true
		if deadline, ok := ctx.Deadline(); ok {
			t.Errorf("the fetch would be abandoned at %v", deadline)
		}
	})})
	var running sync.WaitGroup
	donor.Obey(d, context.WithoutCancel(t.Context()), &wire.Orders{Fetch: []wire.Assignment{{Ref: m.Ref(3), Class: wire.ClassExtra}}}, &running)
	running.Wait()
	if !fetched {
		t.Error("the donor did not fetch the slice")
	}
}
