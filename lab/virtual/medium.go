//go:build linux

package virtual

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const indexFile = "weights"

// These are the states of a chunk in a slice's file. Any other value means the same as damaged.
const (
	unwritten = iota
	asPublished
	damaged
)

// An index says where the published weights of each slice lie.
type index struct {
	Files []string
	// Slices is no map, since that would be encoded in a random order, which changes what the nodes allocate and so the run.
	Slices []indexEntry
}

type indexEntry struct {
	Slice  manifest.Hash
	Origin origin
}

type origin struct {
	File    int
	Extents []manifest.Extent
}

// ShareWeights lets the nodes of a Net read the weights of each model from its one file, and so need next to no disk.
func (n *Net) ShareWeights(models []*manifest.Manifest, files []string) error {
	all := index{Files: files}
	for file, m := range models {
		for i := range m.Len() {
			all.Slices = append(all.Slices, indexEntry{m.Slice(i).Hash, origin{file, m.Extents(i)}})
		}
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(all); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(n.dir, indexFile), encoded.Bytes(), 0o600)
}

// A Medium is the disk of a node on virtual links. It implements store.Medium.
//
// A slice's file has its usual size, but its weights are a hole. Their last bytes hold the state of each chunk instead.
// A chunk that was written as published reads as that, one that was never written as zeros, and any other with a wrong byte.
type Medium struct {
	slices map[manifest.Hash]origin
	files  []*os.File

	mu sync.Mutex
	// published is where a chunk is read in order to compare it.
	published []byte
}

// OpenMedium returns the Medium of the links in dir.
func OpenMedium(dir string) (*Medium, error) {
	encoded, err := os.ReadFile(filepath.Join(dir, indexFile))
	if err != nil {
		return nil, err
	}
	var all index
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&all); err != nil {
		return nil, err
	}
	m := &Medium{slices: make(map[manifest.Hash]origin, len(all.Slices))}
	for _, entry := range all.Slices {
		m.slices[entry.Slice] = entry.Origin
	}
	for _, path := range all.Files {
		file, err := os.Open(path)
		if err != nil {
			return nil, errors.Join(err, m.Close())
		}
		m.files = append(m.files, file)
	}
	return m, nil
}

// Close closes the models' files.
func (m *Medium) Close() (err error) {
	for _, file := range m.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// States returns where in a slice's file the states of its chunks are. To change any of those bytes damages a chunk.
func States(s manifest.Slice) (offset, length int64) {
	return int64(s.Bytes - s.Chunks()), int64(s.Chunks())
}

// Holds reports whether a file that was written through a Medium has all of a slice.
func Holds(path string, s manifest.Slice) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	states, err := readStates(file, s)
	return err == nil && bytes.Count(states, []byte{asPublished}) == len(states)
}

func readStates(file io.ReaderAt, s manifest.Slice) ([]byte, error) {
	offset, length := States(s)
	states := make([]byte, length)
	_, err := file.ReadAt(states, offset)
	return states, err
}

func (m *Medium) readPublished(s manifest.Slice, p []byte, offset int64) error {
	from, known := m.slices[s.Hash]
	if !known {
		return fmt.Errorf("none of the scenario's models has the slice %v", s.Hash)
	}
	return manifest.ReadExtents(m.files[from.File:], from.Extents, offset, p)
}

// Reader implements store.Medium.
func (m *Medium) Reader(s manifest.Slice, file io.ReaderAt) io.ReaderAt { return reader{m, s, file} }

// Writer implements store.Medium.
func (m *Medium) Writer(s manifest.Slice, file io.WriterAt) io.WriterAt { return writer{m, s, file} }

type reader struct {
	medium *Medium
	slice  manifest.Slice
	file   io.ReaderAt
}

func (r reader) ReadAt(p []byte, offset int64) (int, error) {
	weights := p[:max(0, min(len(p), r.slice.Bytes-int(offset)))]
	if len(weights) > 0 {
		if err := r.readWeights(weights, int(offset)); err != nil {
			return 0, err
		}
	}
	n, err := r.file.ReadAt(p[len(weights):], offset+int64(len(weights)))
	return len(weights) + n, err
}

func (r reader) readWeights(p []byte, offset int) error {
	states, err := readStates(r.file, r.slice)
	if err != nil {
		return err
	}
	if err := r.medium.readPublished(r.slice, p, int64(offset)); err != nil {
		return err
	}
	for len(p) > 0 {
		part := p[:min(len(p), r.slice.ChunkBytes-offset%r.slice.ChunkBytes)]
		switch states[offset/r.slice.ChunkBytes] {
		case asPublished:
		case unwritten:
			clear(part)
		default:
			part[0] ^= 0xff
		}
		p = p[len(part):]
		offset += len(part)
	}
	return nil
}

type writer struct {
	medium *Medium
	slice  manifest.Slice
	file   io.WriterAt
}

// WriteAt takes whole chunks, or what follows the weights.
func (w writer) WriteAt(p []byte, offset int64) (int, error) {
	s := w.slice
	if offset >= int64(s.Bytes) {
		return w.file.WriteAt(p, offset)
	}
	first := int(offset) / s.ChunkBytes
	var states []byte
	for rest := p; len(rest) > 0; {
		chunk := first + len(states)
		start, length := s.Span(min(chunk, s.Chunks()-1), 1)
		if start != int(offset)+len(p)-len(rest) || length > len(rest) {
			return 0, fmt.Errorf("the disk of virtual links takes only whole chunks, and not %d bytes at %d", len(p), offset)
		}
		state, err := w.stateOf(rest[:length], int64(start))
		if err != nil {
			return 0, err
		}
		states = append(states, state)
		rest = rest[length:]
	}
	statesAt, _ := States(s)
	if _, err := w.file.WriteAt(states, statesAt+int64(first)); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (w writer) stateOf(chunk []byte, offset int64) (byte, error) {
	m := w.medium
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.published) < len(chunk) {
		m.published = make([]byte, len(chunk))
	}
	published := m.published[:len(chunk)]
	if err := m.readPublished(w.slice, published, offset); err != nil || !bytes.Equal(chunk, published) {
		return damaged, err
	}
	return asPublished, nil
}
