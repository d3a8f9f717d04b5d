package publish

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

var errOutage = errors.New("the line is down")

// onLine is a file whose weights cannot be read while isDown is set.
type onLine struct {
	*httprange.Reader
	isDown *atomic.Bool
}

func (s onLine) ReadAt(p []byte, offset int64) (int, error) {
	if s.isDown.Load() {
		return 0, errOutage
	}
	return s.Reader.ReadAt(p, offset)
}

// publishWithoutWeights publishes a site's model over a line that fails as soon as the header has come.
func publishWithoutWeights(t *testing.T, f *Folder, site *modelSite) (catalog.Model, error) {
	var isDown atomic.Bool
	return f.PublishURL(t.Context(), site.address, func(address string) (gguf.Source, error) {
		isDown.Store(false)
		return onLine{must(site.open(address)).(*httprange.Reader), &isDown}, nil
	}, Options{Sized: func(string, int64) { isDown.Store(true) }})
}

// stopBeforeSigning reads a site's model, and is stopped while it makes the usage profile.
func stopBeforeSigning(t *testing.T, f *Folder, site *modelSite) {
	_, err := f.PublishURL(t.Context(), site.address, site.open, Options{Profiler: func(context.Context, *manifest.Manifest) (popularity.Profile, error) {
		return popularity.Profile{}, context.Canceled
	}})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the publishing that was stopped gives %v", err)
	}
}

func TestAPublishingThatWasStoppedReadsNothingAgain(t *testing.T) {
	path := tiny(1).Write(t)
	want := must(newFolder(t).Slice(t.Context(), path, Options{Name: "m"})).Hash()
	for _, statesHash := range []bool{true, false} {
		f := newFolder(t)
		site := serveModel(t, path, statesHash)
		stopBeforeSigning(t, f, site)
		if got, err := publishWithoutWeights(t, f, site); err != nil || got.Manifest != want {
			t.Errorf("with a stated hash (%v), going on gives %v and %v, want %v", statesHash, got, err, want)
		}
		if _, err := os.Stat(f.path(checkpointsDir)); err == nil {
			t.Error("a checkpoint is left")
		}
	}
}

func TestADamagedCheckpointIsNotSigned(t *testing.T) {
	path := tiny(1).Write(t)
	f := newFolder(t)
	site := serveModel(t, path, true)
	stopBeforeSigning(t, f, site)
	saved := must(filepath.Glob(filepath.Join(f.path(checkpointsDir), "*")))[0]
	raw := must(os.ReadFile(saved))
	raw[len(raw)-8]++
	check(t, os.WriteFile(saved, raw, 0o600))
	if _, err := publishWithoutWeights(t, f, site); !errors.Is(err, errOutage) {
		t.Errorf("without reading the model again, publishing gives %v", err)
	}
}

// upTo is a file of which only the bytes in a range can be read.
type upTo struct {
	gguf.Source
	first, end int64
}

func (s upTo) ReadAt(p []byte, offset int64) (int, error) {
	if offset < s.first || offset >= s.end {
		return 0, errOutage
	}
	return s.Source.ReadAt(p, offset)
}

func TestAReadingInOrderGoesOnFromAnyPlace(t *testing.T) {
	const blockBytes = 30001
	split := tiny(1)
	split.Parts = 3
	model := must(gguf.OpenModel(split.Write(t)))
	defer model.Close()
	layout := must(manifest.LayOut(model, manifest.Options{ChunkBytes: 10007}))
	want := must(hashSlices(t.Context(), model, layout, reading{workers: 1, bytesAtOnce: webReadBytes}, nil, nil))
	saved := &checkpoint{path: filepath.Join(t.TempDir(), "saved")}
	var got []manifest.Hash
	var err error
	// Each reading can get only one block, which is the one after the last reading's.
	for i, part := range model {
		for offset := int64(0); offset < part.Size; offset += blockBytes {
			files := make([]*webFile, len(model))
			for n, file := range model {
				files[n] = &webFile{Source: upTo{Source: file.Source}, sha256: new(sha256.Sum256(must(os.ReadFile(file.Name())))), parsed: true}
			}
			files[i].Source = upTo{part.Source, offset, offset + 1}
			got, err = planReading(layout, len(files)).hashSlices(t.Context(), files, blockBytes, saved, nil)
		}
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("the last reading gives other hashes than a whole one, and %v", err)
	}
}
