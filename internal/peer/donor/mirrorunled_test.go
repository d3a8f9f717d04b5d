package donor_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A notingFetcher notes that it has been asked, and fetches nothing.
type notingFetcher struct{ asked atomic.Bool }

func (f *notingFetcher) Fetch(context.Context, wire.Class, ...manifest.Ref) error {
	f.asked.Store(true)
	return nil
}

func TestAMirrorFetchesWithNoTracker(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	fetcher := new(notingFetcher)
	d, files := twin(t, donors[0], donor.Config{Fetcher: fetcher})
	storetest.Lose(files, m.Slice(1).Hash)
	s.Await("it has lost its tracker", func() bool { return !donors[0].TrackerClient.InTouch() })
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { donor.NewMirror(d, donor.Mirrored{All: true}).Run(ctx) })
	s.Await("it fetches what it lacks", fetcher.asked.Load)
}
