// Package catalog is the operator's signed word on what a swarm holds, and the
// invite that tells a newcomer whose word to take.
//
// A catalogue lists manifests and trackers. Its version only rises, and it
// never expires, so checking one needs neither a clock nor a network, and
// anyone may pass it on.
//
// To change the signing key, the old key signs a handover to the new one. Every
// later catalogue carries all the handovers, so a node that has slept through
// any number of versions walks from the key that it knows to the current one.
// Having done so it takes nothing more from the keys that it passed.
package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Limits on a catalogue.
const (
	MaxBytes    = 1 << 20 // of its envelope
	MaxModels   = 256
	MaxTrackers = 16
	MaxSeeds    = 64

	maxHandovers = 256
)

const (
	catalogType  = "application/vnd.kestrel.catalog.v1+json"
	handoverType = "application/vnd.kestrel.handover.v1+json"
)

// ErrForged reports a catalogue that the operator did not sign as it stands.
var ErrForged = errors.New("the catalogue is not signed by this swarm's operator")

// Catalog is the content of one version. Version zero stands for none yet.
type Catalog struct {
	Version  uint64        `json:"version"`
	Models   []Model       `json:"models"`
	Trackers []wire.Peer   `json:"trackers"`
	Seeds    []wire.PeerID `json:"seeds"`
	// TrackersSince is the version in which Trackers last changed, if it has.
	TrackersSince uint64 `json:"trackers_since,omitempty"`

	// Key signs this version, and Handovers lead to it from the swarm's first.
	Key       Key        `json:"key"`
	Handovers []Handover `json:"handovers,omitempty"`
}

// Model is a catalogue's entry for one model. Its sizes let a node list the
// model without fetching the manifest.
type Model struct {
	Name       string        `json:"name"`
	Manifest   manifest.Hash `json:"manifest"`
	Engine     string        `json:"engine"`
	Slices     int           `json:"slices"`
	Bytes      int64         `json:"bytes"`
	DenseBytes int64         `json:"dense_bytes"`
}

// Entry returns the entry that lists m.
func Entry(m *manifest.Manifest) Model {
	return Model{Name: m.Name(), Manifest: m.Hash(), Engine: m.Engine(), Slices: m.Len(), Bytes: m.Bytes(), DenseBytes: m.DenseBytes()}
}

// ID returns the short name of the model's manifest.
func (m Model) ID() manifest.ModelID { return m.Manifest.ModelID() }

// Named finds a model by name.
func (c Catalog) Named(name string) (Model, bool) {
	return c.find(func(m Model) bool { return m.Name == name })
}

// Model finds a model by the short name of its manifest.
func (c Catalog) Model(id manifest.ModelID) (Model, bool) {
	return c.find(func(m Model) bool { return m.ID() == id })
}

func (c Catalog) find(match func(Model) bool) (Model, bool) {
	if i := slices.IndexFunc(c.Models, match); i >= 0 {
		return c.Models[i], true
	}
	return Model{}, false
}

// Invite returns an invite to the swarm as it is in this version.
func (c Catalog) Invite() Invite {
	return Invite{Key: c.Key, Trackers: c.Trackers, TrackersSince: c.TrackersSince}
}

// Sign returns the catalogue in a DSSE envelope. The signer must hold c.Key.
func (c Catalog) Sign(s Signer) ([]byte, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	if s.Key() != c.Key {
		return nil, fmt.Errorf("the catalogue is for key %v, not %v", c.Key, s.Key())
	}
	envelope, err := s.seal(catalogType, c)
	if err != nil {
		return nil, err
	}
	raw, err := json.Marshal(envelope)
	if len(raw) > MaxBytes {
		return nil, errTooLong
	}
	return raw, err
}

var errTooLong = fmt.Errorf("the catalogue is longer than %d bytes", MaxBytes)

// Verify opens an envelope that trusted signed, or a successor of trusted. The
// caller must still refuse a version that is no newer than its own, and trust
// only the result's Key from then on.
func Verify(envelope []byte, trusted Key) (Catalog, error) {
	c, err := Inspect(envelope)
	if err != nil {
		return Catalog{}, err
	}
	if !c.descendsFrom(trusted) {
		return Catalog{}, ErrForged
	}
	return c, nil
}

// Inspect opens an envelope and checks it against the key that it names itself.
// That shows it to be undamaged, but not who made it: it is for the operator's
// own copy.
func Inspect(envelope []byte) (Catalog, error) {
	if len(envelope) > MaxBytes {
		return Catalog{}, errTooLong
	}
	var e dsse.Envelope
	if err := json.Unmarshal(envelope, &e); err != nil {
		return Catalog{}, fmt.Errorf("%w: %w", ErrForged, err)
	}
	var c Catalog
	if err := unseal(e, catalogType, &c, &c.Key); err != nil {
		return Catalog{}, err
	}
	if err := c.check(); err != nil {
		return Catalog{}, err
	}
	return c, nil
}

func (c Catalog) check() error {
	switch {
	case c.Version == 0:
		return errors.New("the catalogue has no version")
	case len(c.Models) > MaxModels:
		return fmt.Errorf("a catalogue holds at most %d models", MaxModels)
	case len(c.Seeds) > MaxSeeds:
		return fmt.Errorf("a catalogue holds at most %d seeds", MaxSeeds)
	case len(c.Handovers) > maxHandovers:
		return fmt.Errorf("the signing key can be changed at most %d times", maxHandovers)
	}
	for i, m := range c.Models {
		if err := manifest.CheckName(m.Name); err != nil {
			return err
		}
		if slices.ContainsFunc(c.Models[:i], func(o Model) bool { return o.Name == m.Name || o.ID() == m.ID() }) {
			return fmt.Errorf("the catalogue lists model %s twice", m.Name)
		}
	}
	return checkTrackers(c.Trackers)
}

func checkTrackers(trackers []wire.Peer) error {
	if len(trackers) > MaxTrackers {
		return fmt.Errorf("a swarm has at most %d trackers", MaxTrackers)
	}
	for _, t := range trackers {
		if len(t.Addrs) > wire.MaxAddrs {
			return fmt.Errorf("tracker %v has more than %d addresses", t.ID, wire.MaxAddrs)
		}
		if slices.ContainsFunc(t.Addrs, func(a string) bool { return a == "" || len(a) > wire.MaxAddrBytes }) {
			return fmt.Errorf("tracker %v has an address that is empty or over %d bytes", t.ID, wire.MaxAddrBytes)
		}
		if t.Role > wire.Tracker || t.Reach > wire.ReachSymmetric {
			return fmt.Errorf("tracker %v has an unknown role or reach", t.ID)
		}
	}
	return nil
}
