package metadata

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A node that has heard of a stolen key records the epoch in the name of a file, its mark, which survives
// damage to the catalogue. It then accepts no catalogue of an earlier epoch. The mark is empty if the news
// came with a catalogue, and otherwise holds the notice that brought it.

// A theftNotice is a charter that declares a theft, and that came without its catalogue.
type theftNotice struct {
	charter catalog.Charter
	signed  []byte
}

func theftMarkPrefix(root catalog.Key) string { return fmt.Sprintf("theft-%v-", root) }

func theftMark(root catalog.Key, epoch uint64) string {
	return theftMarkPrefix(root) + strconv.FormatUint(epoch, 10)
}

// markedTheft returns the epoch of the latest theft that has a mark in dir, or zero if none has.
func markedTheft(dir string, root catalog.Key) (latest uint64) {
	files, _ := os.ReadDir(dir) // A folder that cannot be listed has no retired manifests to distrust either.
	for _, file := range files {
		number, isMark := strings.CutPrefix(file.Name(), theftMarkPrefix(root))
		if epoch, err := strconv.ParseUint(number, 10, 64); isMark && err == nil {
			latest = max(latest, epoch)
		}
	}
	return latest
}

// SavedTheftNotice returns what the Store in dir has saved of OfferTheftNotice, or nil. It has not been verified.
func SavedTheftNotice(dir string, root catalog.Key) []byte {
	notice, _ := os.ReadFile(filepath.Join(dir, theftMark(root, markedTheft(dir, root))))
	return notice
}

// SaveTheftNotice gives a notice to the Store in dir, which takes it at RereadTheftMark or when it is next opened. It writes only
// the mark, so it is safe while another process uses the folder. It does nothing if dir does not exist.
func SaveTheftNotice(dir string, root catalog.Key, notice []byte) {
	f := folder{dir: dir}
	charter, err := catalog.VerifyCharter(notice, root)
	saved, _ := catalog.Verify(f.read(catalogFile), root) // A catalogue that is lost knows of no theft.
	if declared := charter.LatestTheft(); err == nil && declared > max(saved.Epoch, markedTheft(dir, root)) {
		f.writeMark(theftMark(root, declared), notice)
	}
}

// writeMark reports whether it has made the mark. On a full disk it makes an empty one.
func (f *folder) writeMark(name string, notice []byte) bool {
	if f.write(name, notice) == nil {
		return true
	}
	return f.change(func() error { return os.WriteFile(filepath.Join(f.dir, name), nil, 0o644) }) == nil
}

// loadTheftMark returns the state that a Store must start with, given the one that it has saved.
func (l *Store) loadTheftMark(s *state) *state {
	root := l.invite.Root
	marked := markedTheft(l.folder.dir, root)
	l.trustedEpoch.Store(marked)
	if s.catalog.Epoch >= marked {
		return s
	}
	notice := l.folder.read(theftMark(root, marked))
	if charter, err := catalog.VerifyCharter(notice, root); err == nil && charter.LatestTheft() == marked {
		l.notice.Store(&theftNotice{charter, notice})
		return s.withoutDisowned(charter)
	}
	// The node could not save what told it of the theft. Its catalogue may be the thief's.
	l.folder.version = 0
	return s.next(catalog.Catalog{Charter: catalog.Charter{Root: root}}, nil)
}

// RereadTheftMark takes a theft that another process has marked since the Store was opened.
func (l *Store) RereadTheftMark() {
	isNews := func() bool { return markedTheft(l.folder.dir, l.invite.Root) > l.trustedEpoch.Load() }
	if !isNews() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := *l.current.Load(); isNews() {
		_ = l.replace(l.loadTheftMark(&s)) // A restart needs only the mark.
	}
}

// Reinstated reports whether a retired manifest is one that the operator listed on declaring a theft, of which the node has
// only the notice. It is then the current version, as far as the node knows.
func (l *Store) Reinstated(h manifest.Hash) bool {
	noticed := l.noticedCharter()
	own := l.Catalog()
	// An earlier version of Kestrel did not date its thefts, so a later charter can seem to be news of one.
	isNews := func(theft catalog.Theft) bool {
		return !slices.ContainsFunc(own.Thefts, func(known catalog.Theft) bool { return known.Key == theft.Key && known.Epoch == theft.Epoch })
	}
	noticeIsNewest := noticed.LatestTheft() > own.Epoch && slices.ContainsFunc(noticed.Thefts, isNews)
	return noticeIsNewest && slices.ContainsFunc(l.Retired(), func(r Retired) bool { return r.Hash() == h }) && !l.Disowned(h)
}

// markTheft records the epoch of the latest theft that c tells of. The notice is nil if c came with its catalogue.
func (l *Store) markTheft(c catalog.Charter, notice []byte) {
	marked := l.trustedEpoch.Load()
	declared := c.LatestTheft()
	// If the file cannot be made, the next catalogue or the next start tries again.
	if declared > marked && l.folder.writeMark(theftMark(c.Root, declared), notice) {
		l.trustedEpoch.Store(declared)
		l.folder.remove(theftMark(c.Root, marked)) // An older mark that stays does no harm.
	}
}

// OfferTheftNotice tells a node that cannot get the newest catalogue of a theft. The node keeps its own
// catalogue, but no longer lists the models that the notice disowns. A notice that is forged, or brings no
// news, is ignored.
func (l *Store) OfferTheftNotice(notice []byte) {
	charter, err := catalog.VerifyCharter(notice, l.invite.Root)
	if err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	if charter.LatestTheft() <= max(old.catalog.Epoch, l.earliestTrustedEpoch()) {
		return
	}
	l.notice.Store(&theftNotice{charter, slices.Clone(notice)})
	l.markTheft(charter, notice)
	_ = l.replace(old.withoutDisowned(charter)) // A restart needs only the mark.
}

// TheftNotice returns the notice that OfferTheftNotice has last accepted, or nil.
func (l *Store) TheftNotice() []byte {
	if n := l.notice.Load(); n != nil {
		return n.signed
	}
	return nil
}

// noticedCharter returns the charter in TheftNotice, or zero if there is none.
func (l *Store) noticedCharter() catalog.Charter {
	if n := l.notice.Load(); n != nil {
		return n.charter
	}
	return catalog.Charter{}
}

// earliestTrustedEpoch returns the epoch of the latest theft that the node has heard of.
func (l *Store) earliestTrustedEpoch() uint64 {
	return max(l.trustedEpoch.Load(), l.noticedCharter().LatestTheft())
}

// withoutDisowned returns the state in which the models that a later charter disowns are retired.
func (s *state) withoutDisowned(later catalog.Charter) *state {
	c := s.catalog
	c.Models = slices.DeleteFunc(slices.Clone(c.Models), func(m catalog.Model) bool { return later.Disowns(m.Manifest, c.Key, c.Version) })
	return s.next(c, s.envelope)
}
