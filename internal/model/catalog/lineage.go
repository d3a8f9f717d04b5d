package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// MaxAncestors is how many earlier catalogues a catalogue names.
const MaxAncestors = 256

// MaxMoreAncestors is how many more it names while no tracker confirms any of them.
const MaxMoreAncestors = 2048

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

// Lineage returns every ancestor that c names, the oldest first, and then c itself.
func (c Catalog) Lineage() []Stamp {
	ancestors := slices.Concat(c.Ancestors, c.MoreAncestors)
	slices.SortFunc(ancestors, compareStamps)
	return append(ancestors, c.Stamp())
}

// DescendsFrom reports whether c names a catalogue as its ancestor.
func (c Catalog) DescendsFrom(s Stamp) bool {
	return slices.Contains(c.Ancestors, s) || slices.Contains(c.MoreAncestors, s)
}

// SetParentsSince records that c was made from these catalogues, and so includes their changes. Its folder may have parted from the swarm
// at any version from since on. However many changes have been made,
// c goes on naming its ancestors that far back, so that Follows assumes nothing about the swarm's side.
func (c *Catalog) SetParentsSince(since uint64, parents ...Catalog) {
	const middle = MaxAncestors / 2
	all := joinLineages(parents)
	// The oldest version is kept with all of its stamps or not at all, or Follows would take one of
	// them for a stranger.
	for len(all) > MaxAncestors && all[0].Version < since {
		oldest := all[0].Version
		all = slices.DeleteFunc(all, func(s Stamp) bool { return s.Version == oldest })
	}
	var more []Stamp
	next := 0
	for len(all) > MaxAncestors {
		if slices.ContainsFunc(parents, func(parent Catalog) bool { return parent.Stamp() == all[next] }) {
			next++
		} else {
			more = append(more, all[next])
			all = slices.Delete(all, next, next+1)
		}
	}
	if excess := len(more) - MaxMoreAncestors; excess > 0 {
		more = slices.Delete(more, middle, middle+excess)
	}
	c.Ancestors = all
	c.MoreAncestors = more
}

// joinLineages returns some catalogues and their ancestors, the oldest first.
func joinLineages(parents []Catalog) (all []Stamp) {
	// horizon is the version from which on every parent names its ancestors. A list that went further back would
	// have gaps, and Follows would take the catalogues in them for strangers.
	var horizon uint64
	for _, parent := range parents {
		// No true ancestor has so high a version, and a false one would push every later stamp off the list.
		line := slices.DeleteFunc(parent.Lineage(), func(s Stamp) bool { return s.Version >= parent.Version && s != parent.Stamp() })
		horizon = max(horizon, line[0].Version)
		all = append(all, line...)
	}
	all = slices.DeleteFunc(all, func(s Stamp) bool { return s.Version < horizon })
	slices.SortFunc(all, compareStamps)
	return slices.Compact(all)
}

func compareStamps(a, b Stamp) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Digest, b.Digest))
}

// Follows reports whether c may take the place of old without undoing any of the operator's changes.
// That is so if c is old or descends from it, or if the root key has overruled old's key or its successor. It is
// assumed if old is older than every ancestor that c names.
func (c Catalog) Follows(old Catalog) bool {
	if c.Version <= old.Version {
		return c.Stamp() == old.Stamp()
	}
	if c.Dismisses(old.Charter) {
		return true
	}
	if old.ListsTheft(c.Key) { // A move from an old backup appoints such a key for a later epoch.
		return false
	}
	// The folder that held a version back may not have known that it had gone out, as after a rollback to a snapshot.
	takesBack := func(h manifest.Hash) bool { return old.IsReleased(h.ModelID()) && !c.IsReleased(h.ModelID()) }
	unexpected := c.HeldBackAfter != 0 && old.Version > c.HeldBackAfter
	if unexpected && slices.ContainsFunc(c.HeldBack, takesBack) {
		return c.overrules(old)
	}
	reachesOld := func(ancestors []Stamp) bool { return len(ancestors) > 0 && ancestors[0].Version <= old.Version }
	beyondMemory := !reachesOld(c.Ancestors) && !reachesOld(c.MoreAncestors)
	return beyondMemory || c.overrules(old) || c.DescendsFrom(old.Stamp())
}

// Conflicts reports whether each of two catalogues has changes that the other lacks.
func (c Catalog) Conflicts(other Catalog) bool { return !c.Follows(other) && !other.Follows(c) }
