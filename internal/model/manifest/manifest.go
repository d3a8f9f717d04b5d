// Package manifest names the slices of a model, says where in the model's files
// each belongs, and checks bytes against those names.
//
// Trust runs down a chain of hashes: the signed catalogue names a manifest, the
// manifest names its slices, a slice's name covers its chunks' hashes, and each
// of those covers a chunk. Every link can therefore come from anyone.
//
// A manifest is a line of magic, a line of JSON with the rules of the layout,
// and then each slice's hash: 32 bytes a slice, on the wire and in memory.
package manifest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
)

const (
	magic = "kestrel manifest 1\n"

	maxPreambleBytes = 1 << 20

	// MaxBytes is the size of the largest manifest.
	MaxBytes = len(magic) + maxPreambleBytes + MaxSlices*HashBytes

	// MaxNameBytes is the length of a model's longest name.
	MaxNameBytes = 100
)

type preamble struct {
	Name   string `json:"name"`
	Engine string `json:"engine"`
	rules
}

// Manifest describes one published model. It is immutable.
type Manifest struct {
	*Layout
	name, engine string
	hash         Hash
	raw          []byte
	hashes       []byte          // the tail of raw
	byHash       func() []uint32 // slices in the order of their hashes; made on first use
}

// New makes the manifest of a model whose slices have the given hashes.
func New(name, engine string, layout *Layout, hashes []Hash) (*Manifest, error) {
	line, err := json.Marshal(preamble{Name: name, Engine: engine, rules: layout.rules})
	if err != nil {
		return nil, err
	}
	raw := make([]byte, 0, len(magic)+len(line)+1+len(hashes)*HashBytes)
	raw = append(append(append(raw, magic...), line...), '\n')
	for _, h := range hashes {
		raw = append(raw, h[:]...)
	}
	return Parse(raw, Sum(raw))
}

// Parse reads the manifest that want names. The result keeps raw, which the
// caller must not change.
func Parse(raw []byte, want Hash) (*Manifest, error) {
	if len(raw) > MaxBytes || Sum(raw) != want {
		return nil, fmt.Errorf("manifest %.12s: %w", want, ErrMismatch)
	}
	m := &Manifest{hash: want, raw: raw}
	if err := m.parse(); err != nil {
		return nil, fmt.Errorf("manifest %.12s: %w", want, err)
	}
	m.byHash = sync.OnceValue(m.sortByHash)
	return m, nil
}

func (m *Manifest) parse() (err error) {
	body, ok := bytes.CutPrefix(m.raw, []byte(magic))
	if !ok {
		return errors.New("its format is unknown; a newer kestrel may read it")
	}
	line, hashes, _ := bytes.Cut(body, []byte("\n"))
	if len(line) >= maxPreambleBytes {
		return errors.New("its layout is too long")
	}
	var p preamble
	if err := json.Unmarshal(line, &p); err != nil {
		return err
	}
	if err := CheckName(p.Name); err != nil {
		return err
	}
	m.Layout, err = newLayout(p.rules)
	if err != nil {
		return err
	}
	if len(hashes) != m.Len()*HashBytes {
		return fmt.Errorf("it has %d bytes of hashes for %d slices", len(hashes), m.Len())
	}
	m.name = p.Name
	m.engine = p.Engine
	m.hashes = hashes
	return nil
}

// CheckName refuses a model's name that is not safe to type, print and put in
// a URL's query.
func CheckName(name string) error {
	const punctuation = "._-:/"
	foreign := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune(punctuation, r)
	}
	if name == "" || len(name) > MaxNameBytes || strings.ContainsFunc(name, foreign) || strings.ContainsAny(name[:1], punctuation) {
		return fmt.Errorf("%.120q cannot name a model: use up to %d letters, digits and %q, starting with a letter or digit",
			name, MaxNameBytes, punctuation)
	}
	return nil
}

// Name returns what users call the model.
func (m *Manifest) Name() string { return m.name }

// Engine returns the name of the engine that runs the model.
func (m *Manifest) Engine() string { return m.engine }

// Hash returns the hash by which the catalogue names the manifest.
func (m *Manifest) Hash() Hash { return m.hash }

// ID returns the manifest's short name.
func (m *Manifest) ID() ModelID { return m.hash.ModelID() }

// Raw returns the manifest as it is stored and sent. The caller must not change it.
func (m *Manifest) Raw() []byte { return m.raw }

// Slice returns slice i, which must be below Len.
func (m *Manifest) Slice(i int) Slice {
	return Slice{Hash: Hash(m.hashOf(uint32(i))), Bytes: m.SliceBytes(i), ChunkBytes: m.rules.ChunkBytes}
}

// Ref returns the name of slice i on the wire.
func (m *Manifest) Ref(i int) Ref { return Ref{Model: m.ID(), Index: uint32(i)} }

// Refs returns the places of the slice named h. Equal slices give several.
func (m *Manifest) Refs(h Hash) []Ref { return slices.Collect(m.Places(h)) }

// Places is like Refs, for a caller that may not need them all. A table of zeros has tens of thousands.
func (m *Manifest) Places(h Hash) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		order := m.byHash()
		at, _ := slices.BinarySearchFunc(order, h[:], func(i uint32, h []byte) int { return bytes.Compare(m.hashOf(i), h) })
		for at < len(order) && Hash(m.hashOf(order[at])) == h && yield(m.Ref(int(order[at]))) {
			at++
		}
	}
}

// Contains reports whether any of the model's slices is named h.
func (m *Manifest) Contains(h Hash) bool {
	for range m.Places(h) {
		return true
	}
	return false
}

func (m *Manifest) hashOf(i uint32) []byte { return m.hashes[i*HashBytes:][:HashBytes] }

// sortByHash makes an index of 4 bytes a slice, where a map would take about 80.
func (m *Manifest) sortByHash() []uint32 {
	order := make([]uint32, m.Len())
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(a, b uint32) int {
		return cmp.Or(bytes.Compare(m.hashOf(a), m.hashOf(b)), cmp.Compare(a, b))
	})
	return order
}
