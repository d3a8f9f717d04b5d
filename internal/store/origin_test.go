package store

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// newSource generates a small model, and returns it with its slices, as the reference engine reads
// them.
func newSource(t *testing.T, seed uint64) (source Source, samples []sample) {
	path := filepath.Join(t.TempDir(), "model.gguf")
	spec := synth.Spec{Seed: seed, Layers: 2, Experts: 3, TopK: 1, SliceBytes: sampleBytes, DenseBytes: 2500}
	want(t, synth.Generate(path, spec), nil)
	model, err := gguf.OpenModel(path)
	want(t, err, nil)
	defer model.Close()
	layout, err := manifest.LayOut(model, manifest.Options{ChunkBytes: 262})
	want(t, err, nil)
	f, err := synth.OpenFile(path)
	want(t, err, nil)
	defer f.Close()

	var names []manifest.Hash
	for i := range f.Len() {
		data, err := f.Read(t.Context(), i, nil)
		want(t, err, nil)
		hashes := manifest.Cut(data, 262)
		samples = append(samples, sample{hashes.Slice(), hashes, data})
		names = append(names, hashes.Slice().Hash)
	}
	m, err := manifest.New("model", manifest.EngineSynth, layout, names)
	want(t, err, nil)
	return Source{m, []string{path}, func(i int) (manifest.ChunkHashes, error) { return samples[i].hashes, nil }}, samples
}

func eventsFor(kind Kind, samples []sample) map[Event]bool {
	events := make(map[Event]bool)
	for _, x := range samples {
		events[Event{x.Hash, kind}] = true
	}
	return events
}

func TestOriginFollowsWhatIsPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, withdrawn := newSource(t, 1)
		second, kept := newSource(t, 2)
		lost, _ := newSource(t, 3)
		os.Remove(lost.Paths[0])
		o := NewOrigin()
		defer o.Close()
		want(t, o.Set(first, lost, second), os.ErrNotExist)
		for _, x := range append(withdrawn, kept...) {
			wantReadable(t, o, x)
		}

		due := eventsFor(Dropped, withdrawn)
		stop := o.Watch(func(e Event) {
			if !due[e] {
				t.Errorf("unexpected event %v", e)
			}
			delete(due, e)
		})
		defer stop()
		want(t, o.Set(second), nil)
		synctest.Wait()
		if len(due) > 0 || len(o.List()) != len(kept) {
			t.Errorf("%d drops were not announced, and %d slices are listed", len(due), len(o.List()))
		}
		_, err := o.Hashes(withdrawn[0].Slice)
		want(t, err, ErrMissing)
	})
}

func TestOriginWithdrawsRotUntilTheFileIsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, samples := newSource(t, 1)
		backup, _ := newSource(t, 1)
		o := NewOrigin()
		defer o.Close()
		want(t, o.Set(source), nil)
		events := expectEvents(t, o)

		x := samples[4]
		flipByte(t, source.Paths[0], source.Manifest.Extents(4)[2].Offset)
		_, err := o.ReadChunks(x.Slice, 0, x.Chunks(), nil)
		want(t, err, ErrRotten)
		time.Sleep(3 * recheckInterval)
		events(Event{x.Hash, Dropped})
		if o.Has(x.Hash) || o.Damaged() != 1 {
			t.Error("the slice is still offered")
		}
		wantReadable(t, o, samples[5])

		want(t, os.Rename(backup.Paths[0], source.Paths[0]), nil)
		time.Sleep(recheckInterval)
		events(Event{x.Hash, Stored})
		wantReadable(t, o, x)
	})
}

func TestOriginRemembersRotWhenTheCatalogueChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, samples := newSource(t, 1)
		elsewhere, _ := newSource(t, 1)
		o := NewOrigin()
		defer o.Close()
		want(t, o.Set(source), nil)
		x := samples[4]
		flipByte(t, source.Paths[0], source.Manifest.Extents(4)[2].Offset)
		_, err := o.ReadChunks(x.Slice, 0, x.Chunks(), nil)
		want(t, err, ErrRotten)

		want(t, o.Set(source), nil)
		time.Sleep(time.Second)
		if o.Has(x.Hash) || o.Damaged() != 1 {
			t.Error("the damage has been forgotten")
		}
		want(t, o.Set(elsewhere), nil)
		time.Sleep(time.Second)
		wantReadable(t, o, x)
	})
}

// TestOriginCountsAModelWithoutItsFileAsDamaged checks the count of damaged slices that a seed's
// health check reports.
func TestOriginCountsAModelWithoutItsFileAsDamaged(t *testing.T) {
	source, samples := newSource(t, 1)
	path := source.Paths[0]
	moved := source.Paths[0] + ".moved"
	want(t, os.Rename(path, moved), nil)
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(source), os.ErrNotExist)
	if o.Damaged() != len(samples) {
		t.Errorf("without the file, %d of %d slices count as damaged", o.Damaged(), len(samples))
	}
	want(t, os.Rename(moved, path), nil)
	want(t, o.Set(source), nil)
	if o.Damaged() != 0 {
		t.Errorf("with the file back, %d slices count as damaged", o.Damaged())
	}
}

func TestOriginWithdrawsASliceThatCannotBeRead(t *testing.T) {
	source, samples := newSource(t, 1)
	// A folder can be opened like a file, but reading it fails.
	source.Paths = []string{t.TempDir()}
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(source), nil)
	_, err := o.ReadChunks(samples[0].Slice, 0, 1, nil)
	want(t, err, ErrRotten)
	if o.Damaged() != 1 {
		t.Errorf("%d slices count as damaged", o.Damaged())
	}
}

func TestOriginFallsBackOnAnEqualSlice(t *testing.T) {
	source, samples := newSource(t, 1)
	twin, _ := newSource(t, 1)
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(source, twin), nil)
	want(t, os.Truncate(source.Paths[0], 10), nil)
	wantReadable(t, o, samples[4])
}

// TestOriginDoesNotListEveryPlaceOfASlice checks that finding a slice stays cheap when many slices
// are identical. A lookup table of zeros has tens of thousands, and the seed is asked about each.
func TestOriginDoesNotListEveryPlaceOfASlice(t *testing.T) {
	source, samples := newSource(t, 1)
	allocations := func(names []manifest.Hash) float64 {
		var err error
		source.Manifest, err = manifest.New("model", manifest.EngineSynth, source.Manifest.Layout, names)
		want(t, err, nil)
		o := NewOrigin()
		defer o.Close()
		want(t, o.Set(source), nil)
		return testing.AllocsPerRun(100, func() { o.Has(samples[0].Hash) })
	}
	var distinct, equal []manifest.Hash
	for _, x := range samples {
		distinct = append(distinct, x.Hash)
		equal = append(equal, samples[0].Hash)
	}
	one := allocations(distinct)
	if many := allocations(equal); many > one {
		t.Errorf("a slice in one place takes %g allocations, and one in %d places %g", one, len(equal), many)
	}
}

func TestOriginKeepsASoundFileOpenWhileAnotherModelIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damaged, damagedSamples := newSource(t, 1)
		sound, samples := newSource(t, 2)
		other, _ := newSource(t, 3)
		o := NewOrigin()
		defer o.Close()
		want(t, o.Set(damaged, sound), nil)
		want(t, os.Truncate(damaged.Paths[0], 10), nil)
		_, err := o.ReadChunks(damagedSamples[4].Slice, 0, 1, nil)
		want(t, err, ErrRotten)
		want(t, os.Rename(other.Paths[0], sound.Paths[0]), nil)
		time.Sleep(2 * recheckInterval)
		wantReadable(t, o, samples[4])
	})
}

func TestOriginServesARestoredFileBeforeItHasReadAllOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readTime = 20 * time.Second
		source, samples := newSource(t, 1)
		backup, _ := newSource(t, 1)
		var slow atomic.Bool
		source.ChunkHashes = func(i int) (manifest.ChunkHashes, error) {
			if slow.Load() {
				time.Sleep(readTime)
			}
			return samples[i].hashes, nil
		}
		o := NewOrigin()
		defer o.Close()
		want(t, o.Set(source), nil)
		want(t, os.Truncate(source.Paths[0], 0), nil)
		for _, x := range samples {
			_, err := o.ReadChunks(x.Slice, 0, x.Chunks(), nil)
			want(t, err, ErrRotten)
		}
		o.mu.Lock()
		clear(o.hashes)
		o.mu.Unlock()
		slow.Store(true)

		want(t, os.Rename(backup.Paths[0], source.Paths[0]), nil)
		time.Sleep(time.Minute)
		if offered := len(o.List()); offered != len(samples) || o.Damaged() == 0 {
			t.Errorf("%d of %d slices are offered, and %d still count as damaged", offered, len(samples), o.Damaged())
		}
		time.Sleep(time.Duration(len(samples)) * readTime)
		if o.Damaged() != 0 {
			t.Errorf("%d slices still count as damaged", o.Damaged())
		}
	})
}

func TestOriginWithdrawsAgainWhatAPartlyRestoredFileLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, samples := newSource(t, 1)
		backup, _ := newSource(t, 1)
		flipByte(t, backup.Paths[0], source.Manifest.Extents(4)[2].Offset)
		o := NewOrigin()
		defer o.Close()
		want(t, o.Set(source), nil)
		want(t, os.Truncate(source.Paths[0], 0), nil)
		for _, x := range samples {
			_, err := o.ReadChunks(x.Slice, 0, x.Chunks(), nil)
			want(t, err, ErrRotten)
		}
		want(t, os.Rename(backup.Paths[0], source.Paths[0]), nil)
		time.Sleep(recheckInterval + time.Second)
		if o.Has(samples[4].Hash) || o.Damaged() != 1 || len(o.List()) != len(samples)-1 {
			t.Errorf("%d slices are offered, and %d count as damaged", len(o.List()), o.Damaged())
		}
	})
}
