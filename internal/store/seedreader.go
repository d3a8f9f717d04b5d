package store

import (
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// SeedReader is what a seed uploads from: the listed models in its Origin, and the replaced versions that it proves. Donors delete
// their last copies on such a proof, so the swarm must be able to get those slices back. A replaced version's files are open only
// during a read, so an operator who deletes one gets the disk back.
//
// The slices of replaced versions are neither Durable nor in List, since nobody reports those to a tracker.
type SeedReader struct {
	*Origin

	reads atomic.Int64

	// replacedMu guards the fields below, and is never held while a file is touched.
	replacedMu sync.Mutex
	// known lists the versions that SetReplaced was last given, and offered those of them whose files it found.
	known, offered []*openSource
	// unreadable has the slices whose reading has failed since the last call of SetReplaced.
	unreadable map[manifest.Hash]bool
	computed   map[manifest.Hash]manifest.ChunkHashes
}

// NewSeedReader returns a SeedReader that has no replaced versions yet.
func NewSeedReader(origin *Origin) *SeedReader {
	return &SeedReader{Origin: origin, unreadable: make(map[manifest.Hash]bool), computed: make(map[manifest.Hash]manifest.ChunkHashes)}
}

// Finds reports whether the files of a model that Set was given are at their paths, at their full size, on a drive that answers.
func (r *SeedReader) Finds(model manifest.Hash) bool {
	return slices.ContainsFunc(r.served(), func(s *openSource) bool {
		return s.Manifest.Hash() == model && s.unlessHung(s.checkSizes) == nil
	})
}

// SetReplaced offers those of the named versions whose files are where served has recorded them, and returns their manifests. Call it
// again from time to time, since files come and go. One goroutine at a time may call it.
func (r *SeedReader) SetReplaced(served *Served, replaced []manifest.Hash) (manifests []*manifest.Manifest) {
	var known, offered []*openSource
	for _, source := range served.list() {
		if !slices.Contains(replaced, source.Manifest.Hash()) {
			continue
		}
		if i := slices.IndexFunc(r.known, source.isOpenAs); i >= 0 {
			known = append(known, r.known[i])
		} else {
			known = append(known, &openSource{Source: source, limiter: newIOLimiter(), mark: seedMark(r.Swarm)})
		}
	}
	for i, err := range forEach(known, func(s *openSource) error { return s.unlessHung(s.checkSizes) }) {
		if err == nil {
			offered = append(offered, known[i])
			manifests = append(manifests, known[i].Manifest)
		}
	}

	r.replacedMu.Lock()
	changed := make(map[manifest.Hash]bool)
	if !slices.Equal(offered, r.offered) {
		changed = hashesOf(slices.Concat(offered, r.offered))
	}
	maps.Copy(changed, r.unreadable)
	clear(r.unreadable)
	r.known = known
	r.offered = offered
	r.replacedMu.Unlock()
	for h := range changed {
		r.announce(h)
	}
	return manifests
}

// announce tells the watchers whether a slice of a replaced version is offered, unless a listed model has it too.
func (r *SeedReader) announce(h manifest.Hash) {
	kind := Dropped
	if r.Has(h) {
		kind = Stored
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !anyContains(r.sources, h) {
		r.watchers.announce(Event{h, kind})
	}
}

// Has implements Reader.
func (r *SeedReader) Has(h manifest.Hash) bool {
	return r.Origin.Has(h) || anyContains(r.offering(h), h)
}

// offering returns the replaced versions in which a slice may be looked for.
func (r *SeedReader) offering(h manifest.Hash) []*openSource {
	r.replacedMu.Lock()
	defer r.replacedMu.Unlock()
	if r.unreadable[h] {
		return nil
	}
	return r.offered
}

// Hashes implements Reader.
func (r *SeedReader) Hashes(slice manifest.Slice) (hashes manifest.ChunkHashes, err error) {
	if r.Origin.Has(slice.Hash) {
		return r.Origin.Hashes(slice)
	}
	err = r.readReplaced(slice, func(_ io.ReaderAt, found manifest.ChunkHashes) error {
		hashes = found
		return nil
	})
	return hashes, err
}

// Reads counts the calls of ReadChunks.
func (r *SeedReader) Reads() int64 { return r.reads.Load() }

// ReadChunks implements Reader.
func (r *SeedReader) ReadChunks(slice manifest.Slice, first, count int, buf []byte) (data []byte, err error) {
	r.reads.Add(1)
	if r.Origin.Has(slice.Hash) || !inRange(slice, first, count) {
		return r.Origin.ReadChunks(slice, first, count, buf)
	}
	err = r.readReplaced(slice, func(file io.ReaderAt, hashes manifest.ChunkHashes) (err error) {
		data, err = readChunks(file, hashes.OnOneCore(), first, count, buf)
		return err
	})
	return data, err
}

// readReplaced calls read for each place where a slice lies in the replaced versions' files, until a call succeeds. If none does, the
// slice is no longer offered.
func (r *SeedReader) readReplaced(slice manifest.Slice, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	var err error
	for _, s := range r.offering(slice.Hash) {
		for ref := range s.Manifest.Places(slice.Hash) {
			if !sameShape(s.Manifest.Slice(int(ref.Index)), slice) {
				continue
			}
			if err = r.readPlace(s, int(ref.Index), read); err == nil {
				return nil
			}
		}
	}
	if err == nil {
		return sliceError(slice.Hash, ErrMissing)
	}
	if !transient(err) {
		r.replacedMu.Lock()
		r.unreadable[slice.Hash] = true
		r.replacedMu.Unlock()
		r.announce(slice.Hash)
	}
	return sliceError(slice.Hash, err)
}

func (r *SeedReader) readPlace(s *openSource, index int, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	files, err := s.openPaths()
	if err != nil {
		return err
	}
	defer files.close()
	data := extentReader[limitedFile]{files.parts, s.Manifest.Extents(index)}
	hashes, err := r.computeHashes(data, s.Manifest.Slice(index))
	if err != nil {
		return err
	}
	return read(data, hashes)
}

// computeHashes hashes a slice's chunks, unless it has done so lately. Served has no record of those hashes.
func (r *SeedReader) computeHashes(data io.ReaderAt, slice manifest.Slice) (manifest.ChunkHashes, error) {
	r.replacedMu.Lock()
	hashes, known := r.computed[slice.Hash]
	r.replacedMu.Unlock()
	if known {
		return hashes, nil
	}
	hashes, err := hashChunks(data, slice)
	if err != nil {
		return hashes, err
	}
	r.replacedMu.Lock()
	defer r.replacedMu.Unlock()
	if len(r.computed) >= maxOriginHashes {
		clear(r.computed)
	}
	r.computed[slice.Hash] = hashes
	return hashes, nil
}

// checkSizes returns an error unless each of the model's paths has a file that can be opened, and is not cut short.
func (s *openSource) checkSizes() error {
	files, err := s.openPaths()
	if err != nil {
		return err
	}
	defer files.close()
	for i, part := range files.parts {
		info, err := part.Stat()
		if err != nil {
			return err
		}
		if info.Size() < s.Manifest.FileBytes()[i] {
			return io.ErrUnexpectedEOF
		}
	}
	return nil
}
