package publish

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	manifestSuffix = ".manifest"
	chunksSuffix   = ".chunks"
	filesSuffix    = ".files"
	profileSuffix  = ".profile"

	// pollInterval is how often a seed checks the catalogue's file for changes. Polling works on
	// every system and on network file systems, and it costs little, because only seeds do it.
	pollInterval = 250 * time.Millisecond
	// pathsInterval is how often it checks the records of where the models' files are.
	pathsInterval = 2 * time.Second
	retryInterval = 10 * time.Second
)

// A modelDir is the folder that has the records of the published versions.
type modelDir string

// Source is what a seed needs in order to serve one model. It holds no open files.
type Source struct {
	Manifest *manifest.Manifest
	// Paths are the model's GGUF files. The File of a manifest.Extent is an index into them. A
	// model on a web server has no paths.
	Paths []string
	// Profile is the model's encoded usage profile, or nil.
	Profile []byte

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
		return manifest.ChunkHashes{}, fmt.Errorf("reading a slice's chunk hashes from %s: %w", s.chunksPath, err)
	}
	return slice.VerifyHashes(raw)
}

func (dir modelDir) source(entry catalog.Model) (*Source, error) {
	h := entry.Manifest
	raw, err := os.ReadFile(dir.path(h, manifestSuffix))
	if err != nil {
		return nil, err
	}
	m, err := manifest.Parse(raw, h)
	if err != nil {
		return nil, err
	}
	profile, _ := os.ReadFile(dir.path(h, profileSuffix)) // A model can do without.
	if !needsSeed(entry) {
		return &Source{Manifest: m, Profile: profile}, nil
	}
	s := &Source{Manifest: m, Profile: profile, chunksPath: dir.path(h, chunksSuffix), offsets: hashOffsets(m.Layout)}
	// Reading the last slice's hashes shows that their file is there, and is whole.
	if _, err := s.ChunkHashes(m.Len() - 1); err != nil {
		return nil, err
	}
	list, err := os.ReadFile(dir.path(h, filesSuffix))
	if err != nil {
		return nil, err
	}
	if json.Unmarshal(list, &s.Paths) != nil || len(s.Paths) != len(m.FileBytes()) {
		return nil, fmt.Errorf("%s is damaged: it should list the paths of the model's %d files", dir.path(h, filesSuffix), len(m.FileBytes()))
	}
	return s, nil
}

// needsSeed reports whether a version's weights come from the operator's files.
func needsSeed(m catalog.Model) bool { return m.URL == "" && m.Publisher == "" }

func (dir modelDir) path(h manifest.Hash, suffix string) string {
	return filepath.Join(string(dir), h.String()+suffix)
}

// Snapshot holds one version of the folder's catalogue, and what a seed needs in order to serve its
// models.
type Snapshot struct {
	Envelope []byte
	Catalog  catalog.Catalog
	Sources  []*Source
	// LacksRecords means that some model which needs the seed is not among the Sources.
	LacksRecords bool
}

// Snapshot reads the folder, without needing the signing key. If some model's
// records are damaged it returns the other models as well as an error.
func (f *Folder) Snapshot() (Snapshot, error) {
	envelope, c, err := f.read()
	s := Snapshot{Envelope: envelope, Catalog: c}
	for _, entry := range c.All() {
		source, sourceErr := f.models.source(entry)
		if sourceErr != nil && entry.Publisher != "" {
			continue // It was published after a backup, and the donors have its manifest.
		} else if sourceErr != nil {
			s.LacksRecords = true
			err = errors.Join(err, fmt.Errorf("model %s must be published again, with `%s` for its version %.12s: %w", entry.Name, publishCommand(c, entry), entry.Manifest, sourceErr))
			continue
		}
		s.Sources = append(s.Sources, source)
	}
	return s, err
}

// publishCommand returns the command that publishes a model's file again, and changes nothing else about it.
func publishCommand(c catalog.Catalog, m catalog.Model) string {
	if i := slices.IndexFunc(c.All(), func(model catalog.Model) bool { return isProjectorOf(m, model) }); i >= 0 {
		m = c.All()[i]
	}
	where := "FILE"
	if m.URL != "" {
		where = "URL"
	}
	command := "kestrel publish " + where + " --name " + m.Name
	if m.Facts.Projector != "" {
		command += " --mmproj PROJECTOR"
	}
	if c.IsStaged(m.ID()) {
		command += " --staged"
	}
	return command
}

// Follow calls apply with the folder's snapshot, at once and after every change of the catalogue or
// of a model's paths, until ctx ends. If reading the snapshot or applying it fails, Follow logs the
// error and tries again later.
func (f *Folder) Follow(ctx context.Context, log *slog.Logger, apply func(Snapshot) error) {
	var (
		s           Snapshot
		pathsReadAt time.Time
		// retryAt is when to try again after a failure. It is zero if the last attempt succeeded.
		retryAt time.Time
		seen    []byte
	)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		// If reading the catalogue fails here, it will also fail in Snapshot, which reports the
		// error.
		envelope, _ := os.ReadFile(f.path(catalogFile))
		due := !bytes.Equal(envelope, seen) || (!retryAt.IsZero() && time.Now().After(retryAt))
		if !due && time.Since(pathsReadAt) >= pathsInterval {
			pathsReadAt = time.Now()
			due = slices.ContainsFunc(s.Sources, f.models.hasMoved)
		}
		if due {
			var err error
			s, err = f.Snapshot()
			seen = envelope
			if s.Envelope != nil {
				seen = s.Envelope
				err = errors.Join(err, apply(s))
			}
			retryAt = time.Time{}
			if err != nil {
				log.Error("some published models cannot be served; the seed will keep trying", "error", err)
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

// hasMoved reports whether the folder now records other paths for a model than s has.
func (dir modelDir) hasMoved(s *Source) bool {
	var paths []string
	list, _ := os.ReadFile(dir.path(s.Manifest.Hash(), filesSuffix)) // A record that cannot be read names no other paths.
	isWhole := json.Unmarshal(list, &paths) == nil && len(paths) == len(s.Paths)
	return isWhole && !slices.Equal(paths, s.Paths)
}

// saveHashes saves a model's manifest and its chunks' hashes. Both are fixed by the model's hash, so
// saving them again changes nothing for a seed that is using them.
func (dir modelDir) saveHashes(s *slicedModel) error {
	// Let everyone read the file, because the seed may run as another user than the operator.
	if err := durable.Chmod(s.chunks, 0o644); err != nil {
		return err
	}
	if err := durable.Commit(s.chunks, dir.path(s.manifest.Hash(), chunksSuffix)); err != nil {
		return err
	}
	return dir.saveManifest(s.manifest)
}

func (dir modelDir) saveManifest(m *manifest.Manifest) error {
	return durable.WriteFile(dir.path(m.Hash(), manifestSuffix), m.Raw(), 0o644)
}

// savePaths records where a model's files are.
func (dir modelDir) savePaths(s *slicedModel) error {
	var paths []string
	for _, file := range s.files {
		paths = append(paths, file.Name())
	}
	list, err := json.MarshalIndent(paths, "", "\t")
	if err != nil {
		return err
	}
	return durable.WriteFile(dir.path(s.manifest.Hash(), filesSuffix), list, 0o644)
}
