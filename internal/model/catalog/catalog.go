// Package catalog is the operator's signed word on what a swarm holds, and the
// invite that tells a newcomer whose word to take.
//
// A catalogue lists manifests, seeds, bans and invites. Its version only rises, and it
// never expires, so checking one needs neither a clock nor a network, and
// anyone may pass it on.
//
// There are two keys. The root key names the swarm, and can be kept offline. It signs
// only charters, each of which appoints the trackers and a signing key. The signing key
// signs the catalogue, which carries its charter. A charter allows only a range of
// versions, below those of the next, so the root key can always overrule a stolen signing key.
package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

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
	MaxURLBytes = 2048
	// MaxProfileBytes limits all usage profiles together, so that they always leave room for bans.
	MaxProfileBytes = 128 << 10

	// MaxDialableSeeds is how many seeds an invite names, and a node turns to when no tracker answers.
	MaxDialableSeeds = 4
)

const (
	catalogType = "application/vnd.kestrel.catalog.v2+json"
	charterType = "application/vnd.kestrel.charter.v1+json"

	firstCatalogType = "application/vnd.kestrel.catalog.v1+json" // it had no root key
)

// ErrForged reports a catalogue that the operator did not sign as it stands.
var ErrForged = errors.New("the catalogue is not signed by this swarm's operator")

// Errors for a catalogue that may be sound, but that this build cannot use.
var (
	ErrFirstFormat = errors.New("the catalogue is from an older kestrel, whose swarms had no root key")
	ErrNewerFormat = errors.New("the catalogue was written by a newer kestrel; upgrade kestrel on this machine")
)

// Catalog is the content of one version. Version zero stands for none yet.
type Catalog struct {
	Version uint64        `json:"version"`
	Models  []Model       `json:"models"`
	Seeds   []wire.PeerID `json:"seeds"`
	Access  `json:"access,omitzero"`

	// Profiles holds the usage profiles of the models that have one, by manifest, as package popularity encodes them.
	// They are not in the manifests, so that a new profile makes no new version of a model.
	Profiles map[manifest.Hash][]byte `json:"profiles,omitempty"`

	// SeedAddrs says where some of the seeds can be dialled, for when no tracker answers.
	SeedAddrs map[wire.PeerID]string `json:"seed_addrs,omitempty"`

	// Charter is what SealedCharter says. SetCharter sets both.
	Charter       `json:"-"`
	SealedCharter dsse.Envelope `json:"charter"`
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
	// URL is the address of the model's first file, if it was published from a web server. No seed then has its weights.
	URL string `json:"url,omitzero"`
	About
}

// Entry returns the entry that lists m.
func Entry(m *manifest.Manifest) Model {
	return Model{Name: m.Name(), Manifest: m.Hash(), Engine: m.Engine(), Slices: m.Len(), Bytes: m.Bytes(), DenseBytes: m.DenseBytes()}
}

// CheckURL refuses an address that a catalogue must not carry.
func CheckURL(address string) error {
	u, err := url.Parse(address)
	unprintable := func(r rune) bool { return r <= ' ' || r > '~' }
	switch {
	case err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || strings.ContainsFunc(address, unprintable):
		return fmt.Errorf("%.200q is not an http or https address", address)
	case len(address) > MaxURLBytes:
		return fmt.Errorf("an address has at most %d characters", MaxURLBytes)
	case u.User != nil:
		return errors.New("the address has a user name or a password in it, which everyone in the swarm would see")
	}
	return nil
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

// ProfileBytes returns the size of all the usage profiles together.
func (c Catalog) ProfileBytes() (n int) {
	for _, profile := range c.Profiles {
		n += len(profile)
	}
	return n
}

// Invite returns the public invite to the swarm as it is in this version.
func (c Catalog) Invite() Invite {
	return Invite{Root: c.Root, Epoch: c.Epoch, Trackers: c.Trackers, Seeds: c.DialableSeeds()}
}

// DialableSeeds returns the first few seeds that have an address.
func (c Catalog) DialableSeeds() (seeds []wire.Peer) {
	for _, id := range c.Seeds {
		if addr := c.SeedAddrs[id]; addr != "" && len(seeds) < MaxDialableSeeds {
			seeds = append(seeds, wire.Peer{ID: id, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{addr}})
		}
	}
	return seeds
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

// Verify opens an envelope that was signed under a charter from root. The
// caller must still refuse a version that is no newer than its own.
func Verify(envelope []byte, root Key) (Catalog, error) {
	c, err := Inspect(envelope)
	if err != nil {
		return Catalog{}, err
	}
	if c.Root != root {
		return Catalog{}, ErrForged
	}
	return c, nil
}

// Inspect opens an envelope and checks it against the root key that it names itself.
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
	if e.PayloadType == firstCatalogType {
		return Catalog{}, ErrFirstFormat
	}
	var c Catalog
	if !decode(e, catalogType, &c) || !decode(c.SealedCharter, charterType, &c.Charter) ||
		!signedBy(c.SealedCharter, c.Root) || !signedBy(e, c.Key) {
		return Catalog{}, ErrForged
	}
	if err := c.check(); err != nil {
		return Catalog{}, err
	}
	return c, nil
}

// CheckRewritable returns ErrNewerFormat if a sound envelope has fields that this build does not know. Readers
// ignore those, but signing the catalogue again would drop them, and one might be a ban.
func CheckRewritable(envelope []byte) error {
	var e dsse.Envelope
	var c Catalog
	if json.Unmarshal(envelope, &e) != nil || !decodeStrictly(e, &c) || !decodeStrictly(c.SealedCharter, &c.Charter) {
		return ErrNewerFormat
	}
	return nil
}

func (c Catalog) check() error {
	switch {
	case c.Version == 0:
		return errors.New("the catalogue has no version")
	case len(c.Models) > MaxModels:
		return fmt.Errorf("a catalogue holds at most %d models", MaxModels)
	case len(c.Seeds) > MaxSeeds:
		return fmt.Errorf("a catalogue holds at most %d seeds", MaxSeeds)
	case c.ProfileBytes() > MaxProfileBytes:
		return errors.New("the catalogue has no room for another usage profile; publish with --no-profile")
	case c.Version/EpochVersions != c.Epoch:
		return fmt.Errorf("%w: its charter does not allow version %d", ErrForged, c.Version)
	}
	for i, m := range c.Models {
		if err := errors.Join(manifest.CheckName(m.Name), m.Check()); err != nil {
			return err
		}
		if err := CheckURL(m.URL); m.URL != "" && err != nil {
			return err
		}
		if slices.ContainsFunc(c.Models[:i], func(o Model) bool { return o.Name == m.Name || o.ID() == m.ID() }) {
			return fmt.Errorf("the catalogue lists model %s twice", m.Name)
		}
	}
	return errors.Join(c.Charter.check(), c.Access.check(), checkAddrs(c.DialableSeeds()))
}
