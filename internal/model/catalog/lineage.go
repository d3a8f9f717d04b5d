package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// MaxAncestors is how many earlier catalogues a catalogue names.
const MaxAncestors = 256

// maxMoreAncestors is how many more it names while no tracker confirms any of them.
const maxMoreAncestors = 2048

// A Stamp identifies one signed catalogue. A version alone does not, because a folder that was
// restored from a backup signs the same versions again, with other contents.
type Stamp struct {
	Version uint64
	// Digest is the start of the hash of the signed contents. It tells apart catalogues that differ
	// by accident, and is no defence against whoever has the signing key.
	Digest uint64
}

func digestOf(payload []byte) uint64 {
	sum := manifest.Sum(payload)
	return binary.BigEndian.Uint64(sum[:])
}

// String returns the stamp as VERSION-DIGEST.
func (s Stamp) String() string { return fmt.Sprintf("%d-%016x", s.Version, s.Digest) }

// MarshalText writes the stamp as String does.
func (s Stamp) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText parses what String returns.
func (s *Stamp) UnmarshalText(text []byte) (err error) {
	version, digest, _ := strings.Cut(string(text), "-")
	if s.Version, err = strconv.ParseUint(version, 10, 64); err != nil {
		return err
	}
	s.Digest, err = strconv.ParseUint(digest, 16, 64)
	return err
}

// Stamp identifies a catalogue that Verify or Inspect has returned.
func (c Catalog) Stamp() Stamp { return Stamp{c.Version, c.digest} }

// SetParents records that c was made from these catalogues, and so includes their changes.
func (c *Catalog) SetParents(parents ...Catalog) { c.SetParentsSince(math.MaxUint64, parents...) }

// SetParentsSince is like SetParents, for a folder that may have parted from the swarm at any version from since on. However many
// changes have been made, the list of ancestors goes on reaching back that far, so that Follows assumes nothing about the swarm's
// side. The middle of a list that is too long moves to MoreAncestors instead.
func (c *Catalog) SetParentsSince(since uint64, parents ...Catalog) {
	var all, more []Stamp
	// horizon is the version from which on every parent names its ancestors. A list that went further back would
	// have gaps, and Follows would take the catalogues in them for strangers.
	var horizon uint64
	for _, parent := range parents {
		// No true ancestor has so high a version, and a false one would push every later stamp off the list.
		line := slices.DeleteFunc(slices.Clone(parent.Ancestors), func(s Stamp) bool { return s.Version >= parent.Version })
		line = append(line, parent.Stamp())
		horizon = max(horizon, line[0].Version)
		all = append(all, line...)
		moved := slices.DeleteFunc(slices.Clone(parent.MoreAncestors), func(s Stamp) bool { return s.Version >= parent.Version })
		more = append(more, moved...)
		// Earlier builds see a gap there, so it is closed as soon as all before it may be forgotten.
		if len(moved) > 0 && moved[len(moved)-1].Version < since {
			horizon = max(horizon, moved[len(moved)-1].Version+1)
		}
	}
	all = slices.DeleteFunc(all, func(s Stamp) bool { return s.Version < horizon })
	slices.SortFunc(all, compareStamps)
	all = slices.Compact(all)
	// The oldest version is kept with all of its stamps or not at all, or Follows would take one of
	// them for a stranger.
	for len(all) > MaxAncestors && all[0].Version < since {
		oldest := all[0].Version
		all = slices.DeleteFunc(all, func(s Stamp) bool { return s.Version == oldest })
	}
	for middle := MaxAncestors / 2; len(all) > MaxAncestors; {
		if slices.ContainsFunc(parents, func(parent Catalog) bool { return parent.Stamp() == all[middle] }) {
			middle++
		} else {
			more = append(more, all[middle])
			all = slices.Delete(all, middle, middle+1)
		}
	}
	c.Ancestors = all
	more = slices.DeleteFunc(more, func(s Stamp) bool { return len(all) == 0 || s.Version < all[0].Version })
	slices.SortFunc(more, compareStamps)
	more = slices.Compact(more)
	c.MoreAncestors = more[max(0, len(more)-maxMoreAncestors):]
}

func compareStamps(a, b Stamp) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Digest, b.Digest))
}

// Follows reports whether c may take the place of old without undoing any of the operator's changes.
// That is so if c is old or descends from it, or if the root key has overruled old's key. It is
// assumed if old is older than every ancestor that c names.
func (c Catalog) Follows(old Catalog) bool {
	if c.Version <= old.Version {
		return c.Stamp() == old.Stamp()
	}
	beyondMemory := len(c.Ancestors) == 0 || old.Version < c.Ancestors[0].Version
	descends := slices.Contains(c.Ancestors, old.Stamp()) || slices.Contains(c.MoreAncestors, old.Stamp())
	return beyondMemory || c.overrules(old.Epoch) || descends
}

// Conflicts reports whether each of two catalogues has changes that the other lacks.
func (c Catalog) Conflicts(other Catalog) bool { return !c.Follows(other) && !other.Follows(c) }
