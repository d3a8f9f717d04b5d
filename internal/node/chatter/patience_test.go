package chatter

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
)

func TestAWaitForRoomCountsOnceAndOnlyIfADownloadGaveUp(t *testing.T) {
	t.Parallel()
	m, _ := generated(t, 1)
	s, err := store.Open(t.TempDir(), store.Options{Evict: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	p, err := pager.New(pager.Config{Manifest: m, Store: s, Room: pager.NewRoom(s)})
	if err != nil {
		t.Fatal(err)
	}
	for gaveUpIn, counts := range map[time.Duration]bool{-time.Hour: false, time.Hour: true} {
		f := new(fetcher)
		f.gaveUpAt.Store(new(time.Now().Add(gaveUpIn)))
		ctx := pager.NotingWait(t.Context())
		leave, err := p.Admit(ctx)
		if err != nil {
			t.Fatal(err)
		}
		leave()
		if first, second := f.countingWait(ctx) != ctx, f.countingWait(ctx) != ctx; first != counts || second {
			t.Errorf("with a failure %v after the wait began, it counts for the first download: %v, and for the second: %v", gaveUpIn, first, second)
		}
	}
}
