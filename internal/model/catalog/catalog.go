// Package catalog defines the catalogue, which is the operator's signed list of what a swarm holds,
// and the invite, which tells a newcomer whose signature to trust.
//
// A catalogue lists manifests, seeds, bans and invites. Its version only rises, and it never
// expires, so checking one needs neither a clock nor a network, and anyone may pass it on.
//
// There are two keys. The root key identifies the swarm, and can be kept offline. It signs only
// charters, each of which appoints the trackers and a signing key. The signing key signs the
// catalogue, which carries its charter. Each charter allows a range of catalogue versions that lies
// below the next charter's range, so the root key can always overrule a stolen signing key.
package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"unicode"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These constants limit the size of a catalogue.
const (
	// MaxBytes limits the size of a signed catalogue, including its envelope.
	MaxBytes    = wire.MaxCatalogBytes
	MaxModels   = wire.MaxModels
	MaxTrackers = 16
	MaxSeeds    = 64
	MaxURLBytes = 2048

	// MaxDialableSeeds is the most seeds that an invite gives addresses for. A node dials them when
	// no tracker answers.
	MaxDialableSeeds = 4
)

const (
	catalogType = "application/vnd.kestrel.catalog.v2+json"
	charterType = "application/vnd.kestrel.charter.v1+json"

	// firstCatalogType marks the first format of the catalogue, which had no root key and is no
	// longer supported.
	firstCatalogType = "application/vnd.kestrel.catalog.v1+json"
)

// ErrForged means that a catalogue was not signed by the operator, or was changed after it was
// signed.
var ErrForged = errors.New("the catalogue is not signed by this swarm's operator")

// These errors mean that a catalogue may be genuine, but is in a format that this build cannot use.
var (
	ErrFirstFormat = errors.New("the catalogue is from an older kestrel, whose swarms had no root key")
	ErrNewerFormat = errors.New("the catalogue was written by a newer kestrel; upgrade kestrel on this machine")
)

// Catalog is the content of one version of a swarm's catalogue. A Version of zero means that no
// catalogue has been received yet.
type Catalog struct {
	Version uint64        `json:"version"`
	Models  []Model       `json:"models"`
	Seeds   []wire.PeerID `json:"seeds"`
	Access  `json:"access,omitzero"`

	// Staged lists the models that donors copy, but that nobody is offered until the operator releases them. One may have the
	// name of a model in Models, which it is to replace.
	Staged []Model `json:"staged,omitempty"`

	// PublicTicket is the key of the public invite's ticket, which Access treats like any other. If it is zero, the public
	// invite has no ticket, so anybody can work it out from another invite, or from a visit to the tracker.
	PublicTicket Key `json:"public_ticket,omitzero"`

	// FormerPublicTickets are the keys of earlier public invites, whose tickets a successor lacked. They are revoked with the public one.
	FormerPublicTickets []Key `json:"former_public_tickets,omitempty"`

	// OldestProtocol is the oldest version of the protocol that trackers admit, or zero for any that they can talk to. See NeedsProtocol.
	OldestProtocol int `json:"oldest_protocol,omitzero"`

	// Profiles holds the usage profiles that 56a64e4b and earlier builds have published, by the hashes of their manifests. See Model.Profile.
	Profiles map[manifest.Hash][]byte `json:"profiles,omitempty"`

	// SeedAddrs gives the addresses of some of the seeds, so that a node can dial them when no
	// tracker answers.
	SeedAddrs map[wire.PeerID]string `json:"seed_addrs,omitempty"`

	// Ancestors names the latest catalogues from which this one was made, the oldest first. See
	// Follows.
	Ancestors []Stamp `json:"ancestors,omitempty"`
	// MoreAncestors names those for which Ancestors has no room, the oldest first. See SetParentsSince.
	MoreAncestors []Stamp `json:"more_ancestors,omitempty"`

	// Retired names the latest versions of models that have been replaced or withdrawn, the oldest first. See HasSuccessor.
	Retired []RetiredVersion `json:"retired,omitempty"`

	// WithdrawnTexts has what the operator had set for each of the latest withdrawn names, so that a restored folder can give it
	// to a model that is published again.
	WithdrawnTexts map[string]About `json:"withdrawn_texts,omitempty"`

	// HeldBack names versions of models that the operator has published, but that this catalogue leaves
	// out because no seed is running.
	HeldBack []manifest.Hash `json:"held_back,omitempty"`
	// HeldBackNames gives the model's name for each of those that is its latest version.
	HeldBackNames map[manifest.Hash]string `json:"held_back_names,omitempty"`
	// HeldBackAfter is the version that the swarm was thought to have when they began to wait, or zero if that is not known. See Follows.
	HeldBackAfter uint64 `json:"held_back_after,omitzero"`

	// DiscardIn is the version in which the operator gave up the last copies of the retired models, or zero. It holds in
	// that version alone, and is renewed only by changes that retire nothing, so that it never covers a model that is retired later.
	DiscardIn uint64 `json:"discard_in,omitzero"`
	// DiscardedUpTo is the newest of Retired at the latest discard, or zero. Donors make no more copies of that version or of earlier
	// ones. It permits no deletion, so unlike DiscardIn it outlasts later changes.
	DiscardedUpTo manifest.Hash `json:"discarded_up_to,omitzero"`

	// HasWithdrawn means that some model has been withdrawn, so that people may use a name which is not listed. It is never unset.
	HasWithdrawn bool `json:"has_withdrawn,omitzero"`

	// Nonce is drawn afresh by each change that bans, revokes, unenrols or withdraws. Without it, such a change that is repeated after a rollback
	// would pass for the first one, which the swarm may have undone since.
	Nonce string `json:"nonce,omitempty"`

	// AskedBy is the key of the publisher's invite for which this change was signed, or zero if it is the operator's.
	AskedBy Key `json:"asked_by,omitzero"`

	// SealedTagKey is the secret behind NameTags, which only the Successor can decrypt.
	SealedTagKey []byte `json:"sealed_tag_key,omitempty"`

	// Charter is the decoded content of SealedCharter, which is the charter as the root key signed
	// it. SetCharter sets both.
	Charter       `json:"-"`
	SealedCharter dsse.Envelope `json:"charter"`

	// digest is set by Inspect. See Stamp.
	digest uint64
	// isLong is set by Inspect too, if the envelope is over OlderMaxBytes.
	isLong bool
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
	// URL is the address of the model's first file, if the model was published from a web server.
	// In that case the seeds do not hold its weights.
	URL string `json:"url,omitzero"`
	// Publisher is the start of the key of the invite whose holder has published this version, or is empty if the operator has.
	// The seeds do not hold such a version's weights either.
	Publisher string `json:"publisher,omitzero"`
	// NameReusedIn is the version of the catalogue in which the name was given to other weights after it had been
	// withdrawn, or zero if it never was. It stands in for Catalog.Retired for the versions which that does not name.
	NameReusedIn uint64 `json:"name_reused_in,omitzero"`
	// Profile is the ProfileDigest of the model's usage profile, or empty if it has none. The profile is not in the manifest, so
	// that changing it does not make a new version of the model.
	Profile string `json:"profile,omitzero"`
	About
	// Facts is zero for a synthetic model, and for one that an earlier build has published.
	Facts gguf.Facts `json:"facts,omitzero"`
	// DescriptionSet and LicenseSet mean that the operator has set that text, which the name's later versions then keep. Otherwise it
	// is from this version's file, unless an earlier build signed the entry.
	DescriptionSet bool `json:"description_set,omitzero"`
	LicenseSet     bool `json:"license_set,omitzero"`
}

// Entry returns the catalogue's entry for the model that m describes.
func Entry(m *manifest.Manifest) Model {
	return Model{Name: m.Name(), Manifest: m.Hash(), Engine: m.Engine(), Slices: m.Len(), Bytes: m.Bytes(), DenseBytes: m.DenseBytes()}
}

// CheckURL returns an error unless address is a plain http or https address that is safe to publish
// in a catalogue.
func CheckURL(address string) error {
	u, err := url.Parse(address)
	unprintable := func(r rune) bool { return r <= ' ' || r > '~' }
	isWeb := err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
	switch {
	case !isWeb || strings.ContainsFunc(address, unprintable):
		return fmt.Errorf("%.200q is not an http or https address", address)
	case len(address) > MaxURLBytes:
		return fmt.Errorf("the address is too long; the limit is %d characters", MaxURLBytes)
	case u.User != nil:
		return errors.New("the address has a user name or a password in it, which everyone in the swarm would see")
	}
	return nil
}

// ID returns the short identifier of the model's manifest, which is how messages refer to the
// model.
func (m Model) ID() manifest.ModelID { return m.Manifest.ModelID() }

// DiscardsRetired reports whether a donor that needs room may delete even the last copy of a model that is not listed.
func (c Catalog) DiscardsRetired() bool { return c.DiscardIn != 0 && c.DiscardIn == c.Version }

// Named finds a released model by name.
func (c Catalog) Named(name string) (Model, bool) {
	return find(c.Models, func(m *Model) bool { return m.Name == name })
}

// Model finds a model, released or staged, by the short identifier of its manifest.
func (c Catalog) Model(id manifest.ModelID) (Model, bool) {
	if m, ok := find(c.Models, hasID(id)); ok {
		return m, true
	}
	return find(c.Staged, hasID(id))
}

func hasID(id manifest.ModelID) func(*Model) bool {
	return func(m *Model) bool { return m.Manifest.ModelID() == id }
}

// find gives match pointers, since copying each entry would be most of the cost.
func find(models []Model, match func(*Model) bool) (Model, bool) {
	for i := range models {
		if match(&models[i]) {
			return models[i], true
		}
	}
	return Model{}, false
}

// ProfileDigest returns the digest of an encoded usage profile. It is short, since every node gets every model's, and a forged profile
// could only slow a model down.
func ProfileDigest(encoded []byte) string { return fmt.Sprintf("%016x", digestOf(encoded)) }

// HasPublicInvite reports whether the public invite is valid. It is not once it has been revoked, or if the swarm never had one.
func (c Catalog) HasPublicInvite() bool { return c.Honours(c.PublicTicket) }

// PublicTickets returns the keys of the public invite's tickets, the former ones too.
func (c Catalog) PublicTickets() []Key {
	return append([]Key{c.PublicTicket}, c.FormerPublicTickets...)
}

// Invite returns an invite without a ticket, with the trackers and seeds that this catalogue lists.
func (c Catalog) Invite() Invite {
	return Invite{Root: c.Root, Epoch: c.Epoch, Trackers: c.Trackers, Seeds: c.DialableSeeds()}
}

// DialableSeeds returns the seeds that have an address, the oldest first. If there are more than MaxDialableSeeds, it returns the
// newest, which are the likeliest to be alive.
func (c Catalog) DialableSeeds() (seeds []wire.Peer) {
	for _, id := range c.Seeds {
		if addr := c.SeedAddrs[id]; addr != "" {
			seeds = append(seeds, wire.Peer{ID: id, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{addr}})
		}
	}
	return seeds[max(0, len(seeds)-MaxDialableSeeds):]
}

// Sign returns the catalogue in a signed DSSE envelope. The signer must be the private half of
// c.Key.
func (c Catalog) Sign(s Signer) ([]byte, error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	if s.Key() != c.Key {
		return nil, fmt.Errorf("the catalogue must be signed with key %v, but the key given is %v", c.Key, s.Key())
	}
	envelope, err := s.seal(catalogType, c)
	if err != nil {
		return nil, err
	}
	raw, err := json.Marshal(envelope)
	if len(raw) > MaxBytes {
		return nil, ErrTooLong
	}
	return raw, err
}

// ErrTooLong means that a signed catalogue is over MaxBytes.
var ErrTooLong = fmt.Errorf("the catalogue is longer than %d bytes", MaxBytes)

// Verify decodes a signed catalogue, and checks that it was signed by a key that root has
// appointed. The caller must still refuse a catalogue that does not follow its own.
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

// Inspect decodes a signed catalogue, and checks it against the root key that the catalogue itself
// names. That shows that it is undamaged, but not who made it, so use Inspect only on the
// operator's own copy.
func Inspect(envelope []byte) (Catalog, error) {
	if len(envelope) > MaxBytes {
		return Catalog{}, ErrTooLong
	}
	var e dsse.Envelope
	if err := json.Unmarshal(envelope, &e); err != nil {
		return Catalog{}, fmt.Errorf("%w: %w", ErrForged, err)
	}
	if e.PayloadType == firstCatalogType {
		return Catalog{}, ErrFirstFormat
	}
	var c Catalog
	var chartered bool
	if decode(e, catalogType, &c) {
		c.Charter, chartered = openCharter(c.SealedCharter)
	}
	if !chartered || !signedBy(e, c.Key) {
		return Catalog{}, ErrForged
	}
	if err := c.check(); err != nil {
		return Catalog{}, err
	}
	payload, err := e.DecodeB64Payload()
	c.digest = digestOf(payload)
	c.isLong = len(envelope) > OlderMaxBytes
	return c, err
}

// CheckRewritable returns ErrNewerFormat if a valid signed catalogue has fields that this build
// does not know. Readers ignore such fields, but signing the catalogue again would drop them, and
// one of them might be a ban.
func CheckRewritable(envelope []byte) error {
	var e dsse.Envelope
	var c Catalog
	allFieldsKnown := json.Unmarshal(envelope, &e) == nil && decodeStrictly(e, &c) && decodeStrictly(c.SealedCharter, &c.Charter)
	if !allFieldsKnown {
		return ErrNewerFormat
	}
	return nil
}

func (c Catalog) check() error {
	switch {
	case c.Version == 0:
		return errors.New("the catalogue is invalid: its version number is zero")
	case len(c.Models)+len(c.Staged) > MaxModels:
		return fmt.Errorf("a catalogue holds at most %d models", MaxModels)
	case len(c.Seeds) > MaxSeeds:
		return fmt.Errorf("a catalogue holds at most %d seeds", MaxSeeds)
	case len(c.Ancestors) > MaxAncestors:
		return fmt.Errorf("the catalogue is invalid: it names more than %d ancestors", MaxAncestors)
	case c.Version/EpochVersions != c.Epoch:
		return fmt.Errorf("%w: the root key has not authorised its signing key to sign version %d", ErrForged, c.Version)
	}
	for _, m := range c.Staged {
		if c.IsReleased(m.ID()) {
			return fmt.Errorf("the catalogue lists one version of model %s as both released and staged", m.Name)
		}
	}
	return errors.Join(checkModels(c.Models), checkModels(c.Staged), c.Charter.check(), c.Access.check(), checkAddrs(c.DialableSeeds()))
}

func checkModels(models []Model) error {
	names := make(map[string]bool, len(models))
	ids := make(map[manifest.ModelID]bool, len(models))
	for _, m := range models {
		if err := errors.Join(manifest.CheckName(m.Name), m.Check()); err != nil {
			return err
		}
		if strings.ContainsFunc(m.Engine, unicode.IsControl) {
			return fmt.Errorf("the catalogue is invalid: the engine of model %q has a control character in its name", m.Name)
		}
		if err := CheckURL(m.URL); m.URL != "" && err != nil {
			return err
		}
		if names[m.Name] || ids[m.ID()] {
			return fmt.Errorf("the catalogue lists model %s twice", m.Name)
		}
		names[m.Name] = true
		ids[m.ID()] = true
	}
	return nil
}
