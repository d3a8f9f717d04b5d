package catalog

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// EpochVersions is how many versions of the catalogue each charter allows, starting at its Epoch ×
// EpochVersions. For example, version 2000003 is the third change under the charter of epoch 2, and
// it supersedes whatever was signed under epoch 1.
const EpochVersions = 1_000_000

// maxEpoch keeps catalogue versions small enough for any JSON parser to represent them exactly.
const maxEpoch = 1 << 32

// A Charter is a statement, signed by the root key, of which signing key and which trackers run the
// swarm.
//
// The trackers are in the charter so that only the root key can change them. Otherwise someone who
// stole the signing key could send every node to other trackers, where the operator could no longer
// reach them.
type Charter struct {
	Root  Key    `json:"root"`
	Epoch uint64 `json:"epoch"`
	// Key is the signing key, which signs the catalogue.
	Key      Key         `json:"key"`
	Trackers []wire.Peer `json:"trackers"`
	// Thefts lists every signing key that has been stolen. Each charter repeats the whole list, for
	// the nodes that missed earlier charters.
	Thefts []Theft `json:"thefts,omitzero"`
	// RetiredBefore says that the signing keys of the epochs before it have been retired. See Retires.
	RetiredBefore uint64 `json:"retired_before,omitzero"`
	// RetiredKeys, unless it is empty, narrows RetiredBefore to these keys in the epochs from RetiredKeysFrom on. A restored folder
	// counts its epochs again, so another key of those epochs may be one that the operator has appointed since the backup.
	RetiredKeys     []Key  `json:"retired_keys,omitempty"`
	RetiredKeysFrom uint64 `json:"retired_keys_from,omitzero"`
	// Successor is the key that may take the root key's place, or zero. If it has done so, and has signed this charter, then Appointment
	// is the root key's charter that named it.
	Successor   Key            `json:"successor,omitzero"`
	Appointment *dsse.Envelope `json:"appointment,omitempty"`
	// ShortNotice is the same charter with no genuine manifests. It is there only if this one is too long for a tracker to send
	// to those whom it refuses. They then distrust every version that they have, which is safer than not hearing of the theft.
	ShortNotice *dsse.Envelope `json:"short_notice,omitempty"`
	// Settled says that whatever was signed in the epochs before it may be undone. Only earlier
	// versions of Kestrel raise it.
	Settled uint64 `json:"settled,omitzero"`
}

// Retires reports whether c has retired the signing key of another charter. What such a key signs
// stops nothing. But it is not undone on the nodes that have it, since it may be the operator's own,
// from before a restore.
//
// A restored folder counts its epochs again, so thefts come before epochs. A charter that declares a theft which c lacks is not
// one that c has replaced.
func (c Charter) Retires(other Charter) bool {
	named := other.Epoch < c.RetiredBefore && slices.Contains(c.RetiredKeys, other.Key)
	return (named || other.Epoch < c.retiresAllBefore()) && !c.LacksTheftOf(other)
}

// retiresAllBefore returns the epoch before which c retires every key, whether or not it names that.
func (c Charter) retiresAllBefore() uint64 {
	if len(c.RetiredKeys) == 0 {
		return c.RetiredBefore
	}
	return c.RetiredKeysFrom
}

// WithRetirementsOf returns a charter like c that also retires whichever keys another does.
func (c Charter) WithRetirementsOf(other Charter) Charter {
	allBefore := max(c.retiresAllBefore(), other.retiresAllBefore())
	c.RetiredBefore = max(c.RetiredBefore, other.RetiredBefore)
	if keys := slices.Concat(c.RetiredKeys, beyond(other.RetiredKeys, c.RetiredKeys)); len(keys) > 0 {
		c.RetiredKeys = keys
		c.RetiredKeysFrom = allBefore
	}
	return c
}

// ListsTheft reports whether c declares a signing key stolen.
func (c Charter) ListsTheft(key Key) bool {
	return slices.ContainsFunc(c.Thefts, func(theft Theft) bool { return theft.Key == key })
}

// LacksTheftOf reports whether other lists a stolen key that c does not.
func (c Charter) LacksTheftOf(other Charter) bool {
	return slices.ContainsFunc(other.Thefts, func(theft Theft) bool { return !c.ListsTheft(theft.Key) })
}

// A Theft records that a signing key was stolen. A thief can give a catalogue any version, so
// everything that the key has signed is suspect, except for the manifests in Genuine.
type Theft struct {
	Key Key `json:"key"`
	// Genuine holds the hashes of the manifests that the operator's own catalogue listed when the
	// key was replaced.
	Genuine []manifest.Hash `json:"genuine,omitzero"`
	// Epoch is that of the charter that declared the theft. Every earlier signing key is suspect too,
	// since the operator cannot know which of them the thief has.
	Epoch uint64 `json:"epoch,omitzero"`
}

// Disowns reports whether a manifest may have been published by a thief, given the signing key and
// the version of the last catalogue to list it.
func (c Charter) Disowns(h manifest.Hash, listedBy Key, listedIn uint64) bool {
	return slices.ContainsFunc(c.Thefts, func(theft Theft) bool {
		suspect := theft.Key == listedBy || listedIn/EpochVersions < theft.Epoch
		return suspect && !slices.Contains(theft.Genuine, h)
	})
}

// overrules reports whether old may be undone, because a theft has been declared since, c says so, or c has joined the move that
// appointed old's stolen key again.
func (c Catalog) overrules(old Catalog) bool {
	return c.overrulesEpoch(old.Epoch) || c.hasJoinedRevivalOf(old)
}

func (c Charter) overrulesEpoch(epoch uint64) bool {
	return epoch < c.Settled || slices.ContainsFunc(c.Thefts, func(theft Theft) bool { return epoch < theft.Epoch })
}

// hasJoinedRevivalOf reports whether c has joined the move that revived old's stolen key.
func (c Catalog) hasJoinedRevivalOf(old Catalog) bool {
	revived := c.ListsTheft(old.Key) && !c.overrulesEpoch(old.Epoch)
	return revived && old.Epoch < c.Epoch && c.Fork(old).Version/EpochVersions >= old.Epoch
}

// SetCharter signs a new charter with the root key, and puts it in the catalogue. It also sets the
// catalogue's version to the first one of the charter's epoch.
func (c *Catalog) SetCharter(charter Charter, root Signer) error {
	if charter.Appointment == nil {
		charter.Root = root.Key()
	}
	if err := charter.check(); err != nil {
		return err
	}
	charter.ShortNotice = nil
	sealed, err := root.seal(charterType, charter)
	if err == nil && len(noticeOf(&sealed)) > wire.MaxTheftNoticeBytes {
		short := charter
		short.Thefts = slices.Clone(charter.Thefts)
		for i := range short.Thefts {
			short.Thefts[i].Genuine = nil
		}
		notice, _ := root.seal(charterType, short) // The longer one has been sealed.
		charter.ShortNotice = &notice
		sealed, err = root.seal(charterType, charter)
	}
	if err != nil {
		return err
	}
	c.Charter = charter
	c.SealedCharter = sealed
	c.Version = charter.Epoch * EpochVersions
	return nil
}

// LatestTheft returns the epoch in which the latest theft was declared, or zero if there has been none.
func (c Charter) LatestTheft() (epoch uint64) {
	for _, theft := range c.Thefts {
		epoch = max(epoch, theft.Epoch)
	}
	if epoch == 0 && len(c.Thefts) > 0 {
		return c.Epoch // Earlier versions of Kestrel did not say when.
	}
	return epoch
}

// TheftNotice returns the charter as the root key signed it, if it declares a theft, and otherwise nil. It tells of
// the theft without showing the rest of the catalogue.
func (c Catalog) TheftNotice() []byte {
	if len(c.Thefts) == 0 {
		return nil
	}
	return noticeOf(&c.SealedCharter)
}

// ShortTheftNotice is like TheftNotice, but returns Charter.ShortNotice if there is one.
func (c Catalog) ShortTheftNotice() []byte {
	if c.ShortNotice != nil {
		return noticeOf(c.ShortNotice)
	}
	return c.TheftNotice()
}

func noticeOf(sealed *dsse.Envelope) []byte {
	notice, _ := json.Marshal(sealed) // An envelope has only strings.
	return notice
}

// VerifyCharter decodes what TheftNotice returns, and checks that root has signed it.
func VerifyCharter(notice []byte, root Key) (Charter, error) {
	var e dsse.Envelope
	_ = json.Unmarshal(notice, &e) // A malformed envelope has no genuine signature.
	c, genuine := openCharter(e)
	if !genuine || c.Root != root {
		return Charter{}, ErrForged
	}
	return c, c.check()
}

func (c Charter) check() error {
	if c.Epoch > maxEpoch {
		return fmt.Errorf("the root key's charter is invalid: its epoch, which counts the charters so far, is over the limit of %d", uint64(maxEpoch))
	}
	return checkTrackers(c.Trackers)
}

func checkTrackers(trackers []wire.Peer) error {
	if len(trackers) > MaxTrackers {
		return fmt.Errorf("a swarm has at most %d trackers", MaxTrackers)
	}
	for _, t := range trackers {
		if t.Role > wire.Tracker || t.Reach > wire.ReachSymmetric {
			return fmt.Errorf("tracker %v is listed with a role or a kind of reachability that this kestrel does not know", t.ID)
		}
	}
	return checkAddrs(trackers)
}

func checkAddrs(peers []wire.Peer) error {
	for _, p := range peers {
		if len(p.Addrs) > wire.MaxAddrs {
			return fmt.Errorf("the catalogue lists %v %v with more than %d addresses", p.Role, p.ID, wire.MaxAddrs)
		}
		if slices.ContainsFunc(p.Addrs, func(a string) bool { return a == "" || len(a) > wire.MaxAddrBytes }) {
			return fmt.Errorf("the catalogue lists %v %v with an address that is empty or over %d bytes", p.Role, p.ID, wire.MaxAddrBytes)
		}
	}
	return nil
}
