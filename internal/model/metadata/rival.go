package metadata

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

const rivalFile = "rival.json"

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
	if r := l.rival.Load(); r != nil {
		return r.envelope
	}
	return nil
}

// RivalIsRetired reports whether there is a Rival, and the current catalogue has retired the key that signed it.
func (l *Store) RivalIsRetired() bool {
	r := l.rival.Load()
	return r != nil && l.Catalog().Retires(r.catalog.Charter)
}

func (l *Store) loadRival(own catalog.Catalog) {
	envelope := l.folder.read(rivalFile)
	if c, err := catalog.Verify(envelope, l.invite.Root); err == nil && c.Conflicts(own) {
		l.rival.Store(&rival{c, envelope})
	}
}

// noteRival keeps a catalogue that conflicts with the current one, and tells the Store's watchers.
func (l *Store) noteRival(c catalog.Catalog, envelope []byte) error {
	s := *l.current.Load()
	if known := l.rival.Load(); known != nil && known.catalog.Version >= c.Version {
		return l.folder.save(&s)
	}
	l.rival.Store(&rival{c, slices.Clone(envelope)})
	// A rival that cannot be saved is still reported from memory, and peers offer it again after a
	// restart.
	_ = l.folder.write(rivalFile, envelope)
	return l.replace(&s)
}

// dropRivalBefore forgets the rival if c includes its changes.
func (l *Store) dropRivalBefore(c catalog.Catalog) {
	if known := l.rival.Load(); known != nil && c.Follows(known.catalog) {
		l.rival.Store(nil)
		l.folder.remove(rivalFile)
	}
}

// A node that has heard of a stolen key records the epoch in the name of an empty file, which
// survives damage to the catalogue. Without its catalogue, the node then trusts no earlier epoch.
func (l *Store) theftMarkPrefix() string { return fmt.Sprintf("theft-%v-", l.invite.Root) }

func (l *Store) loadTheftMark() {
	files, _ := os.ReadDir(l.folder.dir) // A folder that cannot be listed has no retired manifests to distrust either.
	for _, file := range files {
		number, isMark := strings.CutPrefix(file.Name(), l.theftMarkPrefix())
		if epoch, err := strconv.ParseUint(number, 10, 64); isMark && err == nil {
			l.trustedEpoch.Store(max(epoch, l.trustedEpoch.Load()))
		}
	}
}

// markTheft records the epoch of the latest theft that c tells of.
func (l *Store) markTheft(c catalog.Catalog) {
	marked := l.trustedEpoch.Load()
	var declared uint64
	for _, theft := range c.Thefts {
		declared = max(declared, theft.Epoch)
	}
	if declared == 0 && len(c.Thefts) > 0 {
		declared = c.Epoch // Earlier versions of Kestrel did not say when.
	}
	if declared <= marked {
		return
	}
	name := func(epoch uint64) string {
		return filepath.Join(l.folder.dir, l.theftMarkPrefix()+strconv.FormatUint(epoch, 10))
	}
	// If the file cannot be made, the next catalogue or the next start tries again.
	if l.folder.change(func() error { return os.WriteFile(name(declared), nil, 0o644) }) == nil {
		l.trustedEpoch.Store(declared)
		_ = l.folder.change(func() error { return os.Remove(name(marked)) }) // An older mark that stays does no harm.
	}
}
