package chatter

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func generated(t *testing.T, seed uint64) (*manifest.Manifest, *os.File) {
	t.Helper()
	spec := synth.DefaultSpec()
	spec.Seed = seed
	spec.Layers = 8
	spec.Experts = 32
	spec.SliceBytes = 2000
	spec.DenseBytes = 4000
	path := filepath.Join(t.TempDir(), "model.gguf")
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(synth.Generate(path, spec))
	operator, err := publish.Init(t.TempDir(), []wire.Peer{{ID: wire.PeerID{1}, Role: wire.Tracker, Addrs: []string{"127.0.0.1:1"}}}, nil)
	check(err)
	m, err := operator.Publish(t.Context(), path, publish.Options{ChunkBytes: 500})
	check(err)
	f, err := os.Open(path)
	check(err)
	t.Cleanup(func() { f.Close() })
	return m, f
}

func TestASliceThatArrivesDuringAReservationIsCountedOnce(t *testing.T) {
	t.Parallel()
	first, file := generated(t, 1)
	second, _ := generated(t, 2)
	s, err := store.Open(t.TempDir(), store.Options{Evict: true, CapBytes: first.Bytes() + second.Bytes()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	d := disk{s, pager.NewRoom(s)}
	if _, err := d.reserve(first, allSlices(first)); err != nil {
		t.Fatal(err)
	}
	s.Cache.Keep(first)
	stored := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < first.Len() && err == nil; i++ {
			data := make([]byte, first.SliceBytes(i))
			if err = manifest.ReadExtents([]*os.File{file}, first.Extents(i), 0, data); err == nil {
				err = s.Add(first.Slice(i), data)
			}
		}
		stored <- err
	}()
	for len(stored) == 0 && !t.Failed() {
		if release, err := d.reserve(second, allSlices(second)); err != nil {
			t.Errorf("the second pull is refused: %v", err)
		} else {
			release()
		}
	}
	if err := <-stored; err != nil {
		t.Error(err)
	}
}
