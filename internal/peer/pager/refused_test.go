package pager_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// wasteful is a swarm that counts the fetches which found no room. A real one has downloaded some chunks by then.
type wasteful struct {
	*swarm
	refusals *int
}

func (w wasteful) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	err := w.swarm.Fetch(ctx, class, refs...)
	if err != nil {
		*w.refusals++
	}
	return err
}

func TestAChatThatWaitsForAnExportsRoomDownloadsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSwarm(t, 2)
		room := pager.NewRoom(s.store)
		refusals := 0
		p, err := pager.New(pager.Config{
			Manifest: s.manifest, Store: s.store, Exchange: wasteful{s, &refusals}, Trackers: s, Room: room,
			Filler: pager.NewFiller(pager.FillerConfig{Exchange: s, Store: s.store}),
		})
		if err != nil {
			t.Fatal(err)
		}
		defer acquire(t, p, 0)()
		go room.Yield(t.Context(), func() error {
			defer s.store.Cache.Hold(retain.Pin, s.manifest.Slice(8).Hash)()
			defer time.Sleep(time.Minute)
			return s.Fetch(t.Context(), wire.ClassPrefetch, s.manifest.Ref(8))
		})
		synctest.Wait()
		acquire(t, p, 1)()
		if refusals != 1 {
			t.Errorf("%d downloads were begun for which there was no room", refusals)
		}
	})
}
