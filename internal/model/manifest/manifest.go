// Package manifest lists the slices of a model by their hashes, says where each lies in the model's
// files, and verifies bytes against those hashes.
//
// Trust follows a chain of hashes. The signed catalogue has the hash of a manifest, the manifest
// has the hash of each slice, a slice's hash covers its chunks' hashes, and each of those covers a
// chunk. Every part of the chain can therefore be fetched from anyone.
//
// A manifest consists of a fixed first line, a line of JSON with the rules of the layout, and then
// each slice's hash. It takes 32 bytes for each slice, on the wire and in memory.
package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
)

const (
	magic = "kestrel manifest 1\n"

	maxPreambleBytes = 1 << 20

	// MaxBytes is the size of the largest manifest.
	MaxBytes = len(magic) + maxPreambleBytes + MaxSlices*HashBytes

	// MaxNameBytes is the greatest length that a model's name may have.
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
	// hashes is the last part of raw, which holds each slice's hash.
	hashes []byte
	// byHash returns the table by which slices are found. It builds that when it is first called.
	byHash func() *hashTable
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

// Parse checks that raw has the hash want, and parses it as a manifest. The result keeps raw, which
// the caller must not change.
func Parse(raw []byte, want Hash) (*Manifest, error) {
	if len(raw) > MaxBytes || Sum(raw) != want {
		return nil, fmt.Errorf("checking manifest %.12s against its hash: %w", want, ErrMismatch)
	}
	m := &Manifest{hash: want, raw: raw}
	if err := m.parse(); err != nil {
		return nil, fmt.Errorf("cannot parse manifest %.12s: %w", want, err)
	}
	m.byHash = sync.OnceValue(m.buildHashTable)
	return m, nil
}

func (m *Manifest) parse() (err error) {
	body, ok := bytes.CutPrefix(m.raw, []byte(magic))
	if !ok {
		return errors.New("the manifest's format is unknown; a newer kestrel may read it")
	}
	line, hashes, _ := bytes.Cut(body, []byte("\n"))
	if len(line) >= maxPreambleBytes {
		return errors.New("the manifest's description of the model's layout is too long")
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
		return fmt.Errorf("the manifest has %d bytes of hashes, which is the wrong length for %d slices", len(hashes), m.Len())
	}
	m.name = p.Name
	m.engine = p.Engine
	m.hashes = hashes
	return nil
}

// CheckName returns an error unless a model's name is safe to type, to print and to put in a URL's
// query.
func CheckName(name string) error {
	const punctuation = "._-:/"
	forbidden := func(r rune) bool {
		isLetter := (r >= 'a' && r <= 'z') || (r >= 'A' && r <= 'Z')
		isDigit := r >= '0' && r <= '9'
		return !isLetter && !isDigit && !strings.ContainsRune(punctuation, r)
	}
	badLength := name == "" || len(name) > MaxNameBytes
	badCharacter := strings.ContainsFunc(name, forbidden) || strings.IndexAny(name, punctuation) == 0
	if badLength || badCharacter {
		return fmt.Errorf("%.120q cannot name a model: use up to %d letters, digits and %q, starting with a letter or digit",
			name, MaxNameBytes, punctuation)
	}
	return nil
}

// Name returns what users call the model.
func (m *Manifest) Name() string { return m.name }

// Engine returns the name of the engine that runs the model.
func (m *Manifest) Engine() string { return m.engine }

// Hash returns the manifest's hash, by which the catalogue identifies it.
func (m *Manifest) Hash() Hash { return m.hash }

// ID returns the manifest's short identifier, which is how messages refer to the model.
func (m *Manifest) ID() ModelID { return m.hash.ModelID() }

// Raw returns the manifest as it is stored and sent. The caller must not change it.
func (m *Manifest) Raw() []byte { return m.raw }

// Slice returns slice i, which must be below Len.
func (m *Manifest) Slice(i int) Slice {
	return Slice{Hash: Hash(m.hashOf(uint32(i))), Bytes: m.SliceBytes(i), ChunkBytes: m.rules.ChunkBytes}
}

// Ref returns the reference by which messages between nodes identify slice i.
func (m *Manifest) Ref(i int) Ref { return Ref{Model: m.ID(), Index: uint32(i)} }

// RefsOf returns a reference to each of the given slices.
func (m *Manifest) RefsOf(indexes []int) []Ref {
	refs := make([]Ref, len(indexes))
	for j, i := range indexes {
		refs[j] = m.Ref(i)
	}
	return refs
}

// HashesOf returns the hash of each of the given slices.
func (m *Manifest) HashesOf(indexes []int) []Hash {
	hashes := make([]Hash, len(indexes))
	for j, i := range indexes {
		hashes[j] = m.Slice(i).Hash
	}
	return hashes
}

// Refs returns a reference to each of the model's slices that has the hash h. There are several if
// some slices have identical contents.
func (m *Manifest) Refs(h Hash) (refs []Ref) {
	for ref := range m.Places(h) {
		refs = append(refs, ref)
	}
	return refs
}

// Places yields the same references as Refs, one at a time. Use it if you may not need them all,
// because a lookup table full of zeros has tens of thousands of identical slices.
func (m *Manifest) Places(h Hash) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for _, i := range m.candidates(h) {
			if Hash(m.hashOf(i)) != h || !yield(m.Ref(int(i))) {
				return
			}
		}
	}
}

// Contains reports whether any of the model's slices has the hash h.
func (m *Manifest) Contains(h Hash) bool {
	found := m.candidates(h)
	return len(found) > 0 && Hash(m.hashOf(found[0])) == h
}

func (m *Manifest) hashOf(i uint32) []byte { return m.hashes[i*HashBytes:][:HashBytes] }
