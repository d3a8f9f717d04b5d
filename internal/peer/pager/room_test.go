package pager_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATurnEvictsGuessesBeforeItsOwnSlices(t *testing.T) {
	s := newSwarm(t, 4)
	s.listed = make(chan []wire.Demand, 8)
	p := s.pager(t)
	defer p.Turn()()
	defer acquire(t, p, 0)()
	acquire(t, p, 1)()
	if err := s.Fetch(t.Context(), wire.ClassPrefetch, s.manifest.RefsOf([]int{7, 8})...); err != nil {
		t.Fatal(err)
	}
	acquire(t, p, 2, 3)()
	if !p.Ready([]int{0, 1, 2, 3}) {
		t.Error("a turn that fits on the disk lost a slice to a guess")
	}
}

func TestAnEngineAsksForFewerSlicesIfTheyDoNotFit(t *testing.T) {
	s := newSwarm(t, 4)
	p := s.pager(t)
	defer acquire(t, p, 0)()
	acquire(t, p, 7, 8)()
	defer s.store.Cache.Hold(retain.Pin, s.manifest.HashesOf([]int{7, 8})...)() // These two take room that MaxAsk knows nothing of.
	group, release, err := engine.AcquireFirst(p, []int{1, 2, 3}, func(group []int) (func(), error) { return p.Acquire(t.Context(), group) })
	if err != nil || len(group) != 1 {
		t.Fatalf("it got %v, with the error %v", group, err)
	}
	release()
}

// crowded is a swarm whose fetches find no room until a certain time.
type crowded struct {
	*swarm
	until time.Time
}

func (c crowded) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	if time.Now().Before(c.until) {
		return store.ErrFull
	}
	return c.swarm.Fetch(ctx, class, refs...)
}

func TestADamagedSliceWaitsForRoom(t *testing.T) {
	for name, c := range map[string]struct {
		crowdedFor, otherDownload time.Duration
		want                      error
	}{
		"a moment's crowding":   {crowdedFor: time.Second},
		"another slow download": {crowdedFor: 5 * time.Minute, otherDownload: 5 * time.Minute},
		"a full disk":           {crowdedFor: time.Minute, want: store.ErrFull},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSwarm(t, 9)
			room := pager.NewRoom(s.store)
			p, err := pager.New(pager.Config{Manifest: s.manifest, Store: s.store, Exchange: crowded{s, time.Now().Add(c.crowdedFor)}, Room: room})
			err = errors.Join(err, s.Fetch(t.Context(), wire.ClassDemand, s.manifest.Ref(3)), s.store.Sync(t.Context()))
			path := store.FileOf(s.dir, s.manifest.Slice(3)).Path
			if err := errors.Join(err, os.Chmod(path, 0o600), os.WriteFile(path, make([]byte, 2*sliceBytes), 0o600)); err != nil {
				t.Fatal(err)
			}
			go room.Yield(t.Context(), func() error {
				time.Sleep(c.otherDownload)
				return nil
			})
			if _, err := p.Read(t.Context(), 3, nil); !errors.Is(err, c.want) {
				t.Errorf("after %s: got %v, want %v", name, err, c.want)
			}
			time.Sleep(c.otherDownload)
		})
	}
}

func TestAChatWaitsForTheRoomOfAnExpertThatAnotherIsAboutToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newSwarm(t, 2).pager(t)
		defer acquire(t, p, 0)()
		acquire(t, p, 1)()
		time.AfterFunc(5*time.Minute, acquire(t, p, 1))
		acquire(t, p, 2)()
	})
}
