package pager_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// slowSwarm is a swarm whose fetches last until the test fails them, or their callers give up.
type slowSwarm struct {
	*swarm
	open map[uint32]wire.Class
	fail chan struct{}
	// guessed is the latest draft's list.
	guessed []uint32
}

func (s *slowSwarm) Drafted(_ manifest.ModelID, _, guessed []uint32) { s.guessed = guessed }

func (s *slowSwarm) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	s.mu.Lock()
	s.open[refs[0].Index] = class
	s.mu.Unlock()
	select {
	case <-ctx.Done():
	case <-s.fail:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[refs[0].Index] == class {
		delete(s.open, refs[0].Index)
	}
	return errors.New("nobody has it")
}

func (s *slowSwarm) expectOpen(t *testing.T, want map[uint32]wire.Class) {
	t.Helper()
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !maps.Equal(s.open, want) {
		t.Errorf("the fetches are %v, want %v", s.open, want)
	}
}

func newSlowPager(t *testing.T, room int) (*slowSwarm, *pager.Pager) {
	s := &slowSwarm{swarm: newSwarm(t, room), open: map[uint32]wire.Class{}, fail: make(chan struct{})}
	p, err := pager.New(pager.Config{Manifest: s.manifest, Store: s.store, Exchange: s, Trackers: s})
	if err != nil {
		t.Fatal(err)
	}
	return s, p
}

func TestExpectedSlicesAreFetchedUntilTheyAreReplacedOrTheChatEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, p := newSlowPager(t, 100)
		if err := s.swarm.Fetch(t.Context(), wire.ClassDemand, s.manifest.Ref(4)); err != nil {
			t.Fatal(err)
		}
		chat, end := context.WithCancel(t.Context())
		if absent := p.Expect(chat, []int{2}, []int{3, 4, 5}); !slices.Equal(absent, []int{2, 3, 5}) {
			t.Errorf("the absent slices are %v", absent)
		}
		s.expectOpen(t, map[uint32]wire.Class{2: wire.ClassDemand})
		if !slices.Equal(s.guessed, []uint32{3, 4, 5}) {
			t.Errorf("the exchange was told of the guesses %v", s.guessed)
		}
		p.Expect(chat, []int{3}, []int{6})
		s.expectOpen(t, map[uint32]wire.Class{3: wire.ClassDemand})
		end()
		s.expectOpen(t, nil)

		p.Expect(t.Context(), []int{6}, nil)
		s.expectOpen(t, map[uint32]wire.Class{6: wire.ClassDemand})
		s.fail <- struct{}{}
		s.expectOpen(t, nil)
		if len(s.used) > 0 {
			t.Errorf("guesses counted as uses of %v", s.used)
		}
	})
}

func TestAGuessEvictsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, p := newSlowPager(t, 3)
		if absent := p.Expect(t.Context(), []int{2}, []int{3, 4, 5}); absent != nil {
			t.Errorf("the engine would draft while it waits for %v", absent)
		}
		if s.guessed != nil {
			t.Errorf("the exchange was told of the guesses %v", s.guessed)
		}
		s.expectOpen(t, nil)
	})
}

func TestTheDraftsOfTwoChatsAreBothFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, p := newSlowPager(t, 100)
		first, end := context.WithCancel(t.Context())
		p.Expect(first, []int{2}, []int{3, 4})
		p.Expect(t.Context(), []int{5}, []int{4, 6})
		s.expectOpen(t, map[uint32]wire.Class{2: wire.ClassDemand, 5: wire.ClassDemand})
		if !slices.Equal(s.guessed, []uint32{3, 4, 6}) {
			t.Errorf("the exchange was told of the guesses %v", s.guessed)
		}
		end()
		p.Expect(t.Context(), []int{6}, []int{7})
		s.expectOpen(t, map[uint32]wire.Class{6: wire.ClassDemand})
		if !slices.Equal(s.guessed, []uint32{7}) {
			t.Errorf("after one chat has ended, the guesses are %v", s.guessed)
		}
	})
}
