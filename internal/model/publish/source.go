package publish

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	manifestSuffix = ".manifest"
	chunksSuffix   = ".chunks"
	filesSuffix    = ".files"

	// Polling works on every system and across mounts, and only a seed does it.
	pollInterval  = 250 * time.Millisecond
	retryInterval = 10 * time.Second
)

// Source is what a seed needs in order to serve one model. It holds no open files.
type Source struct {
	Manifest *manifest.Manifest
	// Paths are the model's GGUF files, as Extent.File numbers them. A model on a web server has none.
	Paths []string

	chunksPath string
	offsets    []int64
}

// ChunkHashes reads and verifies the hashes of slice i's chunks.
func (s *Source) ChunkHashes(i int) (manifest.ChunkHashes, error) {
	f, err := os.Open(s.chunksPath)
	if err != nil {
		return manifest.ChunkHashes{}, err
	}
	defer f.Close()
	slice := s.Manifest.Slice(i)
	raw := make([]byte, slice.Chunks()*manifest.HashBytes)
	if _, err := f.ReadAt(raw, s.offsets[i]); err != nil {
		return manifest.ChunkHashes{}, fmt.Errorf("reading %s: %w", s.chunksPath, err)
	}
	return slice.VerifyHashes(raw)
}

func (f *Folder) source(entry catalog.Model) (*Source, error) {
	h := entry.Manifest
	raw, err := os.ReadFile(f.modelPath(h, manifestSuffix))
	if err != nil {
		return nil, err
	}
	m, err := manifest.Parse(raw, h)
	if err != nil {
		return nil, err
	}
	if entry.URL != "" {
		return &Source{Manifest: m}, nil
	}
	s := &Source{Manifest: m, chunksPath: f.modelPath(h, chunksSuffix), offsets: hashOffsets(m.Layout)}
	list, err := os.ReadFile(f.modelPath(h, filesSuffix))
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(list, &s.Paths) != nil || len(s.Paths) != len(m.FileBytes()) {
		return nil, fmt.Errorf("%s is not a list of %d paths", f.modelPath(h, filesSuffix), len(m.FileBytes()))
	}
	return s, nil
}

// forget removes a withdrawn model's records. Failing to costs only space.
func (f *Folder) forget(h manifest.Hash) {
	for _, suffix := range []string{manifestSuffix, chunksSuffix, filesSuffix} {
		_ = os.Remove(f.modelPath(h, suffix))
	}
}

func (f *Folder) modelPath(h manifest.Hash, suffix string) string {
	return filepath.Join(f.dir, modelsDir, h.String()+suffix)
}

// Snapshot is the folder at one version of its catalogue.
type Snapshot struct {
	Envelope []byte
	Catalog  catalog.Catalog
	Sources  []*Source
}

// Snapshot reads the folder, without needing the signing key. If some model's
// records are damaged it returns the other models as well as an error.
func (f *Folder) Snapshot() (Snapshot, error) {
	envelope, c, err := f.read()
	s := Snapshot{Envelope: envelope, Catalog: c}
	for _, entry := range c.Models {
		source, sourceErr := f.source(entry)
		if sourceErr != nil {
			err = errors.Join(err, fmt.Errorf("model %s must be published again: %w", entry.Name, sourceErr))
			continue
		}
		s.Sources = append(s.Sources, source)
	}
	return s, err
}

// Follow calls apply with the folder's snapshot, at once and after every change
// of the catalogue, until ctx ends. What fails is logged and tried again.
func (f *Folder) Follow(ctx context.Context, log *slog.Logger, apply func(Snapshot) error) {
	var (
		version uint64
		retryAt time.Time // zero unless the last attempt failed
	)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		c, _ := f.Catalog() // if this fails, so will Snapshot, and say why
		if c.Version != version || (!retryAt.IsZero() && time.Now().After(retryAt)) {
			s, err := f.Snapshot()
			if s.Envelope != nil {
				err = errors.Join(err, apply(s))
			}
			version = s.Catalog.Version
			retryAt = time.Time{}
			if err != nil {
				log.Error("cannot serve all that is published", "error", err)
				retryAt = time.Now().Add(retryInterval)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
