package metadata

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const rivalFile = "rival.json"

// maxRivals is how many rivals a node remembers. It saves only the first, since peers offer theirs again after a restart.
const maxRivals = 8

// A rival is a genuine catalogue that was refused, because it and the node's own each have changes
// that the other lacks. It is kept so that the operator can hear of it, and join the two.
type rival struct {
	catalog  catalog.Catalog
	envelope []byte
}

// RivalPath returns the file in which the Store in dir saves what Rival returns.
func RivalPath(dir string) string { return filepath.Join(dir, rivalFile) }

// Rival returns the newest signed catalogue that conflicts with the current one, or nil if the node
// has seen none. Such a catalogue was signed in a restored folder or by a thief, unless the current
// one was.
func (l *Store) Rival() []byte {
	if rivals := *l.rivals.Load(); len(rivals) > 0 {
		return rivals[0].envelope
	}
	return nil
}

// RivalIsRetired reports whether there is a Rival, and the current catalogue has retired its key, and that of any other.
func (l *Store) RivalIsRetired() bool {
	rivals := *l.rivals.Load()
	return len(rivals) > 0 && !slices.ContainsFunc(rivals, func(r rival) bool { return !l.Catalog().Retires(r.catalog.Charter) })
}

// RivalsInForce returns the catalogues that conflict with the current one, unless that has retired their keys, or declared them stolen.
func (l *Store) RivalsInForce() (inForce []catalog.Catalog) {
	own := l.Catalog()
	for _, r := range *l.rivals.Load() {
		isItsKey := func(theft catalog.Theft) bool { return theft.Key == r.catalog.Key }
		if !own.Retires(r.catalog.Charter) && !slices.ContainsFunc(own.Thefts, isItsKey) {
			inForce = append(inForce, r.catalog)
		}
	}
	return inForce
}

// Suspended returns the listed versions that are handed to nobody until the operator has joined the catalogue with its rival. They
// stay listed, so that nothing is deleted on a rival's word. The caller must not change the list.
func (l *Store) Suspended() []manifest.ModelID { return *l.suspended.Load() }

// Offered is like WithKey, but finds no version that is suspended.
func (l *Store) Offered(key string) (*manifest.Manifest, bool) {
	if m, ok := l.WithKey(key); ok && !slices.Contains(l.Suspended(), m.ID()) {
		return m, true
	}
	return nil, false
}

// Suspend sets what Suspended returns.
func (l *Store) Suspend(versions []manifest.ModelID) {
	if was := l.suspended.Swap(&versions); !slices.Equal(*was, versions) {
		l.tellWatchers()
	}
}

func (l *Store) loadRival(own catalog.Catalog) {
	var rivals []rival
	envelope := l.folder.read(rivalFile)
	if c, err := catalog.Verify(envelope, l.invite.Root); err == nil && c.Conflicts(own) {
		rivals = []rival{{c, envelope}}
	}
	l.rivals.Store(&rivals)
}

// noteRival keeps a catalogue that conflicts with the current one, and tells the Store's watchers.
func (l *Store) noteRival(c catalog.Catalog, envelope []byte) error {
	s := *l.current.Load()
	others := l.rivalsBeside(c)
	isKnown := slices.ContainsFunc(*l.rivals.Load(), func(known rival) bool { return known.catalog.Follows(c) })
	lacksRoom := len(others) == maxRivals && others[maxRivals-1].catalog.Version >= c.Version
	if isKnown || lacksRoom {
		return l.folder.save(&s)
	}
	others = append(others, rival{c, slices.Clone(envelope)})
	slices.SortStableFunc(others, func(a, b rival) int { return cmp.Compare(b.catalog.Version, a.catalog.Version) })
	l.setRivals(others[:min(len(others), maxRivals)])
	return l.replace(&s)
}

// rivalsBeside returns the rivals whose changes c does not include.
func (l *Store) rivalsBeside(c catalog.Catalog) []rival {
	return slices.DeleteFunc(slices.Clone(*l.rivals.Load()), func(r rival) bool { return c.Follows(r.catalog) })
}

func (l *Store) setRivals(rivals []rival) {
	if was := l.rivals.Swap(&rivals); len(rivals) > 0 {
		_ = l.folder.write(rivalFile, rivals[0].envelope) // A rival that cannot be saved is still reported from memory.
	} else if len(*was) > 0 {
		l.folder.remove(rivalFile)
	}
}
