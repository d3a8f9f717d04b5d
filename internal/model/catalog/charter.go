package catalog

import (
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// EpochVersions is how many versions of the catalogue each charter allows: those
// from Epoch × EpochVersions up. So version 2000003 is the third change under the
// charter of epoch 2, and it supersedes whatever was signed under epoch 1.
const EpochVersions = 1_000_000

const maxEpoch = 1 << 32 // which keeps versions exact in JSON's numbers

// Charter is the root key's word on who runs the swarm from day to day.
//
// It names the trackers as well as the signing key. Otherwise a thief of that key
// could lead every node away to its own trackers, where no remedy would reach them.
type Charter struct {
	Root     Key         `json:"root"`
	Epoch    uint64      `json:"epoch"`
	Key      Key         `json:"key"` // signs the catalogue
	Trackers []wire.Peer `json:"trackers"`
	// Thefts has every signing key that was stolen. Each charter repeats them, for the nodes that missed the one before.
	Thefts []Theft `json:"thefts,omitzero"`
}

// Theft is the root key's word that a signing key was stolen. A thief can give a catalogue any version,
// so nothing that the key has signed can be told from a forgery, except by Genuine.
type Theft struct {
	Key Key `json:"key"`
	// Genuine has the manifests that the operator listed at the time when the key was replaced.
	Genuine []manifest.Hash `json:"genuine,omitzero"`
}

// Disowns reports whether a manifest may be a thief's, if a catalogue signed by listedBy is all that vouches for it.
func (c Charter) Disowns(h manifest.Hash, listedBy Key) bool {
	return slices.ContainsFunc(c.Thefts, func(theft Theft) bool {
		return theft.Key == listedBy && !slices.Contains(theft.Genuine, h)
	})
}

// SetCharter puts the catalogue under a new charter, which root signs. It moves
// the catalogue to the first version of that epoch.
func (c *Catalog) SetCharter(charter Charter, root Signer) error {
	charter.Root = root.Key()
	if err := charter.check(); err != nil {
		return err
	}
	sealed, err := root.seal(charterType, charter)
	if err != nil {
		return err
	}
	c.Charter = charter
	c.SealedCharter = sealed
	c.Version = charter.Epoch * EpochVersions
	return nil
}

func (c Charter) check() error {
	if c.Epoch > maxEpoch {
		return fmt.Errorf("a charter's epoch is at most %d", uint64(maxEpoch))
	}
	return checkTrackers(c.Trackers)
}

func checkTrackers(trackers []wire.Peer) error {
	if len(trackers) > MaxTrackers {
		return fmt.Errorf("a swarm has at most %d trackers", MaxTrackers)
	}
	for _, t := range trackers {
		if t.Role > wire.Tracker || t.Reach > wire.ReachSymmetric {
			return fmt.Errorf("tracker %v has an unknown role or reach", t.ID)
		}
	}
	return checkAddrs(trackers)
}

func checkAddrs(peers []wire.Peer) error {
	for _, p := range peers {
		if len(p.Addrs) > wire.MaxAddrs {
			return fmt.Errorf("%v %v has more than %d addresses", p.Role, p.ID, wire.MaxAddrs)
		}
		if slices.ContainsFunc(p.Addrs, func(a string) bool { return a == "" || len(a) > wire.MaxAddrBytes }) {
			return fmt.Errorf("%v %v has an address that is empty or over %d bytes", p.Role, p.ID, wire.MaxAddrBytes)
		}
	}
	return nil
}
