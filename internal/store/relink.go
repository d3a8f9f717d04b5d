package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A slice may have a file of its own and lie in several imported files too. The store reads it from
// its own file if it has one, and otherwise by the newest link that has not failed.

const (
	// linkRetry is how long a link rests after a read that failed without showing that the file had changed.
	linkRetry = time.Minute
	// lookPatience is how long Relink waits for a drive to answer. Open waits for drivePatience.
	lookPatience = 2 * time.Second
)

// A look is a goroutine's check of one table's files.
type look struct {
	done chan struct{}
	// overdueAt is when callers stop waiting for it.
	overdueAt time.Time
}

// Relink looks at the imported files again. It stops using those that are gone, and takes up those
// that have come back or been rewritten. It reads no weights. A drive that does not answer delays it
// only once, and after drivePatience its files count as gone until it does. It also takes in the store's own
// folder, if another drive has been mounted there.
func (im *Imports) Relink() {
	im.store.Cache.rescanIfReplaced()
	im.relinkWithin(lookPatience)
}

func (im *Imports) relinkWithin(patience time.Duration) {
	var looks []*look
	im.store.mu.Lock()
	for _, table := range im.tables {
		if table.look == nil {
			table.look = &look{make(chan struct{}), time.Now().Add(patience)}
			go im.lookAt(table)
		}
		looks = append(looks, table.look)
	}
	im.store.mu.Unlock()
	for _, l := range looks {
		select {
		case <-l.done:
		case <-time.After(time.Until(l.overdueAt)):
		}
	}
}

func (im *Imports) lookAt(table *linkTable) {
	s := im.store
	now := table.stat(s.disk)
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	im.relink(table, now)
	s.mu.Lock()
	defer s.mu.Unlock()
	close(table.look.done)
	table.look = nil
}

// relink brings the entries of a table's slices into line with what its files now look like. The
// caller must hold s.namesMu.
func (im *Imports) relink(table *linkTable, now []fs.FileInfo) {
	im.store.drop(func() (replaced []*entry) {
		rewritten := !slices.EqualFunc(table.seen, now, sameVersion)
		if !rewritten && (now == nil || !table.hasFailures) {
			return nil
		}
		table.seen = now
		table.hasFailures = false
		for h, link := range table.byHash {
			if rewritten || (!link.changed && time.Since(link.failedAt) > linkRetry) {
				link.failedAt = time.Time{}
			}
			link.rechecked = link.rechecked && !rewritten
			table.hasFailures = table.hasFailures || !link.failedAt.IsZero()
			best := im.bestLinkLocked(h)
			switch e := im.store.index.entries[h]; {
			case e == nil:
				im.linkLocked(h)
			case e.link != nil && e.link != best, !e.isWhole() && best != nil:
				replaced = append(replaced, e)
			}
		}
		return replaced
	})
}

// stat describes the user's files, with nil for each that is missing. It returns nil if the table's
// own index file is missing, or their drive does not answer.
func (t *linkTable) stat(d disk) []fs.FileInfo {
	if _, err := d.Stat(t.name); err != nil {
		return nil
	}
	infos := t.drive.statAll(t.Paths)
	if t.drive.Stalled() {
		return nil
	}
	return infos
}

// AwaitDrives returns once the drives that some slices were imported from are answering, and their files are in use again, or ctx has
// ended.
func (im *Imports) AwaitDrives(ctx context.Context, wanted func() []manifest.Slice) {
	im.store.mu.Lock()
	silent := slices.DeleteFunc(slices.Clone(im.tables), func(t *linkTable) bool { return t.seen != nil })
	im.store.mu.Unlock()
	if len(silent) == 0 {
		return
	}
	needed := wanted()
	for _, table := range silent {
		if !slices.ContainsFunc(needed, func(slice manifest.Slice) bool { return table.byHash[slice.Hash] != nil }) {
			continue
		}
		for im.isAwaited(table) {
			if !ctxtime.Sleep(ctx, lookPatience/10) {
				return
			}
		}
		im.Relink()
	}
}

func (im *Imports) isAwaited(table *linkTable) bool {
	im.store.mu.Lock()
	defer im.store.mu.Unlock()
	return table.look != nil || table.drive.Stalled()
}

// present reports whether all the files in which a slice lies were there when they were last looked at.
func (link *linkedSlice) present() bool {
	seen := link.table.seen
	return seen != nil && !slices.ContainsFunc(link.Extents, func(e manifest.Extent) bool { return e.File != manifest.Zeros && seen[e.File] == nil })
}

// untouched is like present, but the files must also have the size and time that they had at the import. A link into a file that
// has been written since may still be right, and so is read. But nothing is given up on the strength of it.
func (link *linkedSlice) untouched() bool {
	t := link.table
	touched := func(e manifest.Extent) bool {
		return e.File != manifest.Zeros && (e.File >= len(t.Stamps) || t.Stamps[e.File] != stampOf(t.seen[e.File]))
	}
	return link.present() && (t.Inline || !slices.ContainsFunc(link.Extents, touched))
}

// A stamp is a file's size and time. It is zero for a missing file.
type stamp struct{ Bytes, ModifiedNs int64 }

func stampOf(info fs.FileInfo) stamp {
	if info == nil {
		return stamp{}
	}
	return stamp{info.Size(), info.ModTime().UnixNano()}
}

func sameVersion(a, b fs.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) && a.Mode() == b.Mode() && os.SameFile(a, b)
}

// replaceTables stops using some tables, and begins to use another unless that is nil. The argument seen
// describes the new table's files. The caller must hold s.namesMu.
func (im *Imports) replaceTables(old []*linkTable, added *linkTable, seen []fs.FileInfo) {
	im.store.mu.Lock()
	imports := slices.Clone(im.tables)
	if added != nil {
		// What is left of an import keeps that import's place.
		at := slices.IndexFunc(imports, func(t *linkTable) bool { return t == added.restOf })
		if at < 0 {
			at = len(imports)
		}
		imports = slices.Insert(imports, at, added)
		added.restOf = nil
	}
	im.tables = slices.DeleteFunc(imports, func(t *linkTable) bool { return slices.Contains(old, t) })
	im.store.mu.Unlock()
	if added != nil {
		im.relink(added, seen)
	}
	for _, table := range old {
		im.relink(table, nil)
	}
}

// bestLinkLocked returns the newest usable link of a slice, or nil if there is none.
func (im *Imports) bestLinkLocked(h manifest.Hash) *linkedSlice {
	if im.copying[h] > 0 {
		return nil
	}
	for _, table := range slices.Backward(im.tables) {
		if link := table.byHash[h]; link != nil && link.present() && link.failedAt.IsZero() {
			return link
		}
	}
	return nil
}

// linkLocked gives a slice that has no entry one that reads from an imported file, and reports
// whether there is such a file.
func (im *Imports) linkLocked(h manifest.Hash) bool {
	link := im.bestLinkLocked(h)
	if link == nil {
		return false
	}
	im.store.index.setState(&entry{slice: link.Slice, have: allChunks(link.Slice), link: link, renamed: true, durable: true}, linked)
	im.store.watchers.announce(Event{h, Stored})
	return true
}

func (link *linkedSlice) failLocked(cause error) {
	link.failedAt = time.Now()
	link.changed = spoilt(cause)
	link.table.hasFailures = true
}

// failLinkLocked records that a linked entry could not be read, and returns the entries to drop. If
// the file is gone or its drive does not answer, those are all that read from it.
func (im *Imports) failLinkLocked(e *entry, cause error) (failed []*entry) {
	table := e.link.table
	if !isAny(cause, fs.ErrNotExist, ctxtime.ErrStalled) {
		e.link.failLocked(cause)
		return []*entry{e}
	}
	missing, _ := errors.AsType[*fs.PathError](cause)
	if missing != nil && table.seen != nil && slices.Contains(table.Paths, missing.Path) {
		table.seen[slices.Index(table.Paths, missing.Path)] = nil
	} else {
		table.seen = nil
	}
	for other := range im.store.index.byState[linked].all() {
		if other.link.table == table && !other.link.present() {
			failed = append(failed, other)
		}
	}
	return append(failed, e)
}

// warnOfAbsent names each import whose files are missing, unless its slices are all here anyway.
func (im *Imports) warnOfAbsent() {
	s := im.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, table := range im.tables {
		lacking := func(link linkedSlice) bool { return s.index.entries[link.Hash] == nil }
		if slices.ContainsFunc(table.Slices, lacking) {
			s.opts.Log.Warn("an imported file is missing, so its weights will be fetched instead until it is back", "files", table.Paths)
		}
	}
}

// Knows reports whether the store has a slice, or has imported it from a file that may be away just now.
func (im *Imports) Knows(h manifest.Hash) bool {
	cached, imported := im.locate(h)
	return cached || imported
}

// A Locator reports whether a store has its own file of a slice, and whether the slice has been imported from one of the user's.
type Locator func(manifest.Hash) (cached, imported bool)

// locate is a Locator. It counts an imported file that is away.
func (im *Imports) locate(h manifest.Hash) (cached, imported bool) {
	s := im.store
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.index.entries[h]
	linked := e != nil && e.link != nil
	return e != nil && !linked, linked || slices.ContainsFunc(im.tables, func(t *linkTable) bool { return t.byHash[h] != nil })
}

// ImportedFrom reports whether a file has been imported, and returns the slices that it has. Any of them may have no other
// sound copy, since one in the store may be evicted, and one in another file may have rotted.
func (im *Imports) ImportedFrom(path string) (held []manifest.Hash, imported bool) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, false
	}
	im.Relink()
	im.store.mu.Lock()
	defer im.store.mu.Unlock()
	isThis := func(seen fs.FileInfo) bool { return seen != nil && os.SameFile(seen, info) }
	for _, table := range im.tables {
		if !slices.ContainsFunc(table.seen, isThis) {
			continue
		}
		imported = true
		for h, link := range table.byHash {
			if link.present() && !link.changed {
				held = append(held, h)
			}
		}
	}
	return held, imported
}

// IsImportOf reports whether a file is among those from which all of a version's weights have been imported, and none of those has
// been written since. It may have rotted, or have another header.
func (im *Imports) IsImportOf(path string, m *manifest.Manifest) bool {
	readsFile := readsAnyOf([]string{path})
	im.store.mu.Lock()
	defer im.store.mu.Unlock()
	if !slices.ContainsFunc(im.tables, readsFile) {
		return false
	}
	tables := slices.DeleteFunc(slices.Clone(im.tables), func(t *linkTable) bool { return !t.Inline && !readsFile(t) })
	for i := range m.Len() {
		hasSlice := func(t *linkTable) bool {
			link := t.byHash[m.Slice(i).Hash]
			return link != nil && link.untouched()
		}
		if !slices.ContainsFunc(tables, hasSlice) {
			return false
		}
	}
	return true
}

// AwaitsUnfinished reports whether the store lacks slices that were imported from a path with LinkUnfinished.
func (im *Imports) AwaitsUnfinished(path string) bool {
	s := im.store
	s.mu.Lock()
	defer s.mu.Unlock()
	lacking := func(link linkedSlice) bool { return s.index.entries[link.Hash] == nil }
	return slices.ContainsFunc(im.tables, func(t *linkTable) bool {
		return t.Unfinished && slices.Contains(t.Paths, path) && slices.ContainsFunc(t.Slices, lacking)
	})
}

// Imported reports whether a slice can be read from an imported file, even if the store has a copy of
// its own too. Evicting that copy costs nothing, so it must then be a file that has not been written since its import.
func (im *Imports) Imported(h manifest.Hash) bool {
	im.store.mu.Lock()
	defer im.store.mu.Unlock()
	return im.importedLocked(h)
}

func (im *Imports) importedLocked(h manifest.Hash) bool {
	if im.bestLinkLocked(h) == nil {
		return false
	}
	if e := im.store.index.entries[h]; e == nil || e.link != nil {
		return true
	}
	return slices.ContainsFunc(im.tables, func(t *linkTable) bool {
		link := t.byHash[h]
		return link != nil && link.failedAt.IsZero() && link.untouched()
	})
}

// Doubtful reports whether a slice is read from an imported file that has been written since its import. Only Verify
// can tell whether the store really has it.
func (im *Imports) Doubtful(h manifest.Hash) bool {
	return im.store.entryIf(h, func(e *entry) bool { return e.link != nil && !e.link.untouched() }) != nil
}

// FilesInUse returns the user's files from which the store reads any of some slices.
func (im *Imports) FilesInUse(among func(manifest.Hash) bool) []string {
	s := im.store
	s.mu.Lock()
	defer s.mu.Unlock()
	paths := make(map[string]bool)
	for e := range s.index.byState[linked].all() {
		if !e.link.table.Inline && among(e.slice.Hash) {
			for _, path := range e.link.paths() {
				paths[path] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(paths))
}

// HasImports reports whether a store's folder has any list of imported slices. It does not look at the user's files.
func HasImports(dir string) bool {
	names, _ := indexNames(dir) // A folder that cannot be listed has none that can be used.
	return len(names) > 0
}

func indexNames(dir string) (names []string, _ error) {
	err := VisitNames(dir, func(name string) {
		if strings.HasSuffix(name, indexSuffix) {
			names = append(names, name)
		}
	})
	return names, err
}

// SurveyImports lists the slices that a store's folder has imported from files that are present and unchanged,
// without opening the store. It leaves out whatever cannot be read.
func SurveyImports(dir string) map[manifest.Hash]bool {
	imported := make(map[manifest.Hash]bool)
	_ = eachTable(dir, func(table *linkTable) {
		if seen := table.drive.statAll(table.Paths); !table.drive.Stalled() {
			table.seen = seen
		}
		for h, link := range table.byHash {
			imported[h] = imported[h] || link.untouched()
		}
	})
	return imported
}

// SurveyUnfinished lists the slices that a store's folder has imported with LinkUnfinished, whether or not their files are present.
func SurveyUnfinished(dir string) (hashes []manifest.Hash, _ error) {
	if !HasImports(dir) {
		return nil, nil
	}
	err := eachTable(dir, func(table *linkTable) {
		if table.Unfinished || table.mayBeUnfinished() {
			hashes = slices.AppendSeq(hashes, maps.Keys(table.byHash))
		}
	})
	return hashes, err
}

// mayBeUnfinished is for the lists of 82c33128, which did not mark those of an unfinished move. Such a list lacks the start of its first
// file, which has zeros there. A file that cannot be read just now may too.
func (t *linkTable) mayBeUnfinished() bool {
	isStart := func(e manifest.Extent) bool { return e.File == 0 && e.Offset == 0 }
	hasStart := slices.ContainsFunc(t.Slices, func(s linkedSlice) bool { return slices.ContainsFunc(s.Extents, isStart) })
	if hasStart || t.Inline || len(t.Paths) == 0 {
		return false
	}
	start, err := ctxtime.Within(new(ctxtime.Guard), lookPatience, func() (start [4]byte, _ error) {
		f, err := os.Open(t.Paths[0])
		if err == nil {
			defer f.Close()
			_, err = f.ReadAt(start[:], 0)
		}
		return start, err
	})
	return err != nil || start == [4]byte{}
}

// eachTable calls visit for each list of imported slices in a store's folder. It returns an error if it has missed one that may be
// readable later.
func eachTable(dir string, visit func(*linkTable)) error {
	names, missed := indexNames(dir)
	for _, name := range names {
		table, err := readTable(peeked(dir), name)
		if err == nil {
			visit(table)
		} else if _, ofTheDisk := errors.AsType[*fs.PathError](err); ofTheDisk {
			missed = err
		}
	}
	return missed
}
