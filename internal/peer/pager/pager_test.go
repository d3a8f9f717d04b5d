package pager_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const sliceBytes = 4096

// swarm is an Exchange and Trackers that fetch from a full local file.
type swarm struct {
	manifest *manifest.Manifest
	file     *synth.File
	store    *store.Store
	dir      string
	listed   chan []wire.Demand

	mu      sync.Mutex
	fetched []manifest.Ref
	used    []manifest.Ref
	counted []wire.Demand
}

// newSwarm makes a model of one dense slice and eight experts, and a store with
// room for the given number of slices.
func newSwarm(t *testing.T, room int) *swarm {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	spec := synth.DefaultSpec()
	spec.Layers = 1
	spec.Experts = 8
	spec.SliceBytes = sliceBytes
	spec.DenseBytes = sliceBytes
	spec.Routing.Hot = 2
	path := filepath.Join(t.TempDir(), "m.gguf")
	must(synth.Generate(path, spec))
	folder, err := publish.Init(t.TempDir(), []wire.Peer{{Role: wire.Tracker, Addrs: []string{"192.0.2.1:1"}}}, nil)
	must(err)

	s := &swarm{dir: t.TempDir(), listed: make(chan []wire.Demand, 2)}
	s.manifest, err = folder.Slice(t.Context(), path, publish.Options{Name: "m"})
	must(err)
	s.file, err = synth.OpenFile(path)
	must(err)
	s.store, err = store.Open(s.dir, store.Options{CapBytes: int64(room * sliceBytes), Evict: true})
	must(err)
	t.Cleanup(func() { must(errors.Join(s.store.Close(), s.file.Close())) })
	return s
}

func (s *swarm) pager(t *testing.T) *pager.Pager {
	t.Helper()
	prefetcher := pager.NewPrefetcher(s, s)
	filler := pager.NewFiller(pager.FillerConfig{Exchange: s, Store: s.store})
	p, err := pager.New(pager.Config{Manifest: s.manifest, Store: s.store, Exchange: s, Trackers: s, Prefetcher: prefetcher, Filler: filler})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func (s *swarm) Fill(manifest.ModelID, []uint32) {}

func (s *swarm) Drafted(_ manifest.ModelID, _, _ []uint32) {}

func (s *swarm) Fetch(ctx context.Context, _ wire.Class, refs ...manifest.Ref) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ref := range refs {
		data, err := s.file.Read(ctx, int(ref.Index), nil)
		if err != nil {
			return err
		}
		hashes := manifest.Cut(data, s.manifest.ChunkBytes())
		if _, err := s.store.Begin(hashes, true); err != nil {
			return err
		}
		run, _ := hashes.Verify(0, data)
		if _, err := s.store.Put(run); err != nil {
			return err
		}
		s.fetched = append(s.fetched, ref)
	}
	return nil
}

func (s *swarm) Used(refs ...manifest.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used = append(s.used, refs...)
}

func (s *swarm) Counted(_ manifest.ModelID, demand []wire.Demand) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counted = demand
}

func (s *swarm) Prompt(manifest.ModelID, int)                      {}
func (s *swarm) Token(manifest.ModelID)                            {}
func (s *swarm) BeginTurn()                                        {}
func (s *swarm) EndTurn()                                          {}
func (s *swarm) Prefetch(_ manifest.ModelID, likely []wire.Demand) { s.listed <- likely }

func (s *swarm) Demand(context.Context, manifest.ModelID) ([]wire.Demand, error) {
	return []wire.Demand{{Index: 5, Asked: 9, Of: 9}, {Index: 6, Asked: 3, Of: 9}}, nil
}

func acquire(t *testing.T, p *pager.Pager, indexes ...int) (release func()) {
	t.Helper()
	release, err := p.Acquire(t.Context(), indexes)
	if err != nil {
		t.Fatal(err)
	}
	return release
}

func TestASliceIsFetchedAndCountedOnce(t *testing.T) {
	s := newSwarm(t, 9)
	p := s.pager(t)
	if p.Ready([]int{1}) {
		t.Error("ready with an empty disk")
	}
	acquire(t, p, 1, 2)()
	acquire(t, p, 2, 1)()
	if !p.Ready([]int{1, 2}) || len(s.fetched) != 2 || len(s.used) != 2*2 { // Each use is reported twice: to the exchange, and to the trackers.
		t.Errorf("fetched %v, counted %v", s.fetched, s.used)
	}
}

func TestARottenSliceIsFetchedAgain(t *testing.T) {
	s := newSwarm(t, 9)
	p := s.pager(t)
	defer acquire(t, p, 3)()
	if err := s.store.Sync(t.Context()); err != nil {
		t.Fatal(err)
	}
	path := store.FileOf(s.dir, s.manifest.Slice(3)).Path
	if err := errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, make([]byte, 2*sliceBytes), 0o600)); err != nil {
		t.Fatal(err)
	}
	want, _ := s.file.Read(t.Context(), 3, nil)
	if got, err := p.Read(t.Context(), 3, nil); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes and %v, want the true slice", len(got), err)
	}
}

func TestChatsTakeTurnsOnASmallDisk(t *testing.T) {
	p := newSwarm(t, 4).pager(t)
	defer acquire(t, p, 0)()
	if p.MaxAsk() != 3 {
		t.Fatalf("MaxAsk is %d, want 3", p.MaxAsk())
	}
	var chats sync.WaitGroup
	for _, ask := range [][]int{{1, 2, 3}, {4, 5, 6}, {6, 7, 8}} {
		chats.Go(func() {
			release, err := p.Acquire(t.Context(), ask)
			if err != nil {
				t.Error(err)
				return
			}
			defer release()
			if !p.Ready(append(ask, 0)) {
				t.Errorf("some of %v were evicted while in use", ask)
			}
		})
	}
	chats.Wait()
}

// slowAndFull is a swarm whose every slice takes a while to come, and then finds no room.
type slowAndFull struct{ *swarm }

func (slowAndFull) Fetch(context.Context, wire.Class, ...manifest.Ref) error {
	time.Sleep(3 * time.Second)
	return store.ErrFull
}

func TestAFullDiskIsReportedSoonEvenIfSourcesAreSlow(t *testing.T) {
	s := newSwarm(t, 9)
	synctest.Test(t, func(t *testing.T) {
		p, err := pager.New(pager.Config{Manifest: s.manifest, Store: s.store, Exchange: slowAndFull{s}, Trackers: s, Filler: pager.NewFiller(pager.FillerConfig{})})
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now() // This reads synctest's fake clock.
		_, err = p.Acquire(t.Context(), []int{1})
		if took := time.Since(began); !errors.Is(err, store.ErrFull) || took > 30*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestACapThatCannotRunTheModelIsRefused(t *testing.T) {
	s := newSwarm(t, 1)
	if _, err := pager.New(pager.Config{Manifest: s.manifest, Store: s.store}); err == nil || !strings.Contains(err.Error(), "too small") {
		t.Errorf("got %v", err)
	}
}

func TestPrefetchingLastsFromATurnsFirstMissToItsEnd(t *testing.T) {
	s := newSwarm(t, 9)
	p := s.pager(t)
	end := p.Turn()
	acquire(t, p, 1)()
	if got := <-s.listed; len(got) != 1 || got[0].Index != 5 {
		t.Errorf("prefetching %v, want only the slice that most chats use", got)
	}
	end()
	if len(s.listed) != 1 || <-s.listed != nil {
		t.Error("prefetching outlived the turn")
	}
	if len(s.counted) != 2 {
		t.Errorf("the exchange was given the counts %v, want those of unlikely slices too", s.counted)
	}
}
