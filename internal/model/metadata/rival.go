package metadata

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// maxRivals is how many rivals a node remembers.
const maxRivals = 8

// A rival is a genuine catalogue that was refused, because it and the node's own each have changes
// that the other lacks. It is kept so that the operator can hear of it, and join the two.
type rival struct {
	catalog  catalog.Catalog
	envelope []byte
	// file is the one of rivalFiles that holds it. That never changes, so a crash while one rival is saved loses no other.
	file string
}

func rivalFiles() []string {
	files := []string{"rival.json"}
	for len(files) < maxRivals {
		files = append(files, fmt.Sprintf("rival-%d.json", len(files)+1))
	}
	return files
}

// RivalPaths returns the files in which the Store in dir may save what Rivals returns.
func RivalPaths(dir string) (paths []string) {
	for _, file := range rivalFiles() {
		paths = append(paths, filepath.Join(dir, file))
	}
	return paths
}

// compareRivals puts first the rivals that declare the most thefts, so that no thief can crowd them out, and then the highest versions.
func compareRivals(a, b rival) int {
	return cmp.Or(cmp.Compare(len(b.catalog.Thefts), len(a.catalog.Thefts)), cmp.Compare(b.catalog.Version, a.catalog.Version))
}

// Rivals returns the signed catalogues that conflict with the current one.
func (l *Store) Rivals() (envelopes [][]byte) {
	for _, r := range *l.rivals.Load() {
		envelopes = append(envelopes, r.envelope)
	}
	return envelopes
}

func (l *Store) rivalListsTheft(key catalog.Key) bool {
	return slices.ContainsFunc(*l.rivals.Load(), func(r rival) bool { return r.catalog.ListsTheft(key) })
}

// Rival returns the first of the Rivals, or nil if the node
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
	return l.Rival() != nil && len(l.RivalsInForce()) == 0
}

// RivalsInForce returns the catalogues that conflict with the current one, unless that has retired their keys.
func (l *Store) RivalsInForce() (inForce []catalog.Catalog) {
	own := l.Catalog()
	for _, r := range *l.rivals.Load() {
		if !own.Retires(r.catalog.Charter) {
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

// Unenrolled returns the enrolled keys that do not count until the operator has joined the catalogue with its rival. The caller must
// not change the list.
func (l *Store) Unenrolled() []catalog.Key { return *l.unenrolled.Load() }

// SetUnenrolled sets what Unenrolled returns.
func (l *Store) SetUnenrolled(keys []catalog.Key) { l.unenrolled.Store(&keys) }

func (l *Store) loadRivals(own catalog.Catalog) {
	var rivals []rival
	for _, file := range rivalFiles() {
		envelope := l.folder.read(file)
		if c, err := catalog.Verify(envelope, l.invite.Root); err == nil && c.Conflicts(own) {
			rivals = append(rivals, rival{c, envelope, file})
		}
	}
	slices.SortStableFunc(rivals, compareRivals)
	l.rivals.Store(&rivals)
}

// noteRival keeps a catalogue that conflicts with the current one, and tells the Store's watchers.
func (l *Store) noteRival(c catalog.Catalog, envelope []byte) error {
	s := *l.current.Load()
	others := l.rivalsBeside(c)
	isKnown := slices.ContainsFunc(*l.rivals.Load(), func(known rival) bool { return known.catalog.Follows(c) })
	lacksRoom := len(others) == maxRivals && compareRivals(others[maxRivals-1], rival{catalog: c}) <= 0
	if isKnown || lacksRoom {
		return l.folder.save(&s)
	}
	others = others[:min(len(others), maxRivals-1)]
	free := slices.DeleteFunc(rivalFiles(), func(file string) bool { return usesFile(others, file) })
	others = append(others, rival{c, slices.Clone(envelope), free[0]})
	slices.SortStableFunc(others, compareRivals)
	l.setRivals(others)
	return l.replace(&s)
}

// rivalsBeside returns the rivals whose changes c does not include.
func (l *Store) rivalsBeside(c catalog.Catalog) []rival {
	return slices.DeleteFunc(slices.Clone(*l.rivals.Load()), func(r rival) bool { return c.Follows(r.catalog) })
}

func usesFile(rivals []rival, file string) bool {
	return slices.ContainsFunc(rivals, func(r rival) bool { return r.file == file })
}

func (l *Store) setRivals(rivals []rival) {
	was := l.rivals.Swap(&rivals)
	for _, r := range rivals {
		if !bytes.Equal(l.folder.read(r.file), r.envelope) {
			_ = l.folder.write(r.file, r.envelope) // A rival that cannot be saved is still reported from memory.
		}
	}
	for _, r := range *was {
		if !usesFile(rivals, r.file) {
			l.folder.remove(r.file)
		}
	}
}
