package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A linked slice stays in one of the user's own files, which the store reads and never writes. It
// does not count against the store's cap, and is never evicted. Like any other slice, it is
// verified at every read, and dropped if it has changed.
//
// Each call of Link saves one index file, NAME.links. It holds the length of a table, the table in
// JSON, and then the chunk hashes of the table's slices. Only Delete deletes an index file, since the
// user's files may be on a drive that is unplugged. relink.go decides which table a slice is read by.
const (
	indexSuffix   = ".links"
	maxTableBytes = 1 << 28
)

// Imports keeps track of the slices that a store reads from the user's own files.
type Imports struct {
	store *Store
	// copies is held for reading by each call of Copy, so that taking it waits for them. It is taken before Store.namesMu.
	copies sync.RWMutex
	// adding is held for reading while a table is on the disk but not yet among the tables. It is taken before Store.namesMu.
	adding sync.RWMutex

	// Store.mu guards the fields below.

	// tables lists the tables of imported slices, oldest first. Changing the list requires Store.namesMu too.
	tables []*linkTable
	// copying counts the calls of Copy that are under way for each slice. Its links are not used meanwhile.
	copying map[manifest.Hash]int
}

// Link says where a slice lies in some files outside the store.
type Link struct {
	Hashes  manifest.ChunkHashes
	Extents []manifest.Extent
}

// linkTable is the part of an index file that is kept in memory: the user's files, and where each
// slice lies in them.
type linkTable struct {
	Paths []string
	// RawPaths is saved as well if a path is not UTF-8, which JSON would change.
	RawPaths [][]byte `json:",omitempty"`
	// Inline means that the table's one slice lies in the index file itself, after its chunk hashes.
	Inline bool `json:",omitempty"`
	// Unfinished means that the files are those of a move that has not ended. They then show which slices the store had.
	Unfinished bool `json:",omitempty"`
	Slices     []linkedSlice
	// Stamps describes each file as it was when its slices were checked. Earlier versions saved neither this nor ImportedAt.
	Stamps     []stamp   `json:",omitempty"`
	ImportedAt time.Time `json:",omitzero"`

	// restOf is the table of which this one is a subset, until this one has taken its place.
	restOf *linkTable
	// name is the name of the index file.
	name   string
	byHash map[manifest.Hash]*linkedSlice
	// seen describes the files as Relink last found them, with nil for a missing one. It is nil if the index file is
	// missing or the drive does not answer. Store.mu guards it and hasFailures.
	seen []fs.FileInfo
	// hasFailures means that some of the links may have failed.
	hasFailures bool
	// look is the check of the files that is under way, if there is one. Store.mu guards it.
	look *look

	drive  userDrive
	syncer fileSyncer
}

type linkedSlice struct {
	manifest.Slice
	Extents []manifest.Extent

	table *linkTable
	// hashesAt is the offset of the slice's chunk hashes in the index file.
	hashesAt int64
	// failedAt is when a read of the slice last failed, or zero if the link may be used. Store.mu
	// guards it and changed.
	failedAt time.Time
	// changed means that the read found other bytes than the slice's.
	changed bool
	// rechecked means that Recheck has read the slice since its files last changed. Store.mu guards it.
	rechecked bool
}

// paths returns the user's files in which the slice lies.
func (link *linkedSlice) paths() (paths []string) {
	for _, e := range link.Extents {
		if e.File != manifest.Zeros {
			paths = append(paths, link.table.Paths[e.File])
		}
	}
	return slices.Compact(paths)
}

// Link adds slices that lie in the user's files, without copying them. The paths must be absolute,
// and each extent's File is an index into them. The slices are durable when Link returns. If the
// store already has a whole copy of a slice, it uses that copy for as long as it has it.
//
// The argument checked describes each file as it was before the caller read the slices from it. No copy is given up for
// a file that has changed since then, or that is not described.
func (im *Imports) Link(paths []string, checked []fs.FileInfo, links []Link) error {
	return im.link(&linkTable{Paths: paths}, checked, links, true)
}

// LinkUnfinished is like Link, for files into which only some of a model has been moved. See SurveyUnfinished.
func (im *Imports) LinkUnfinished(paths []string, checked []fs.FileInfo, links []Link) error {
	return im.link(&linkTable{Paths: paths, Unfinished: true}, checked, links, true)
}

// LinkAhead is like Link, for files that are about to replace others under the same paths. It keeps the
// earlier imports of those paths, so the slices can be read whether or not the replacement happens.
func (im *Imports) LinkAhead(paths []string, checked []fs.FileInfo, links []Link) error {
	return im.link(&linkTable{Paths: paths}, checked, links, false)
}

func (im *Imports) link(table *linkTable, checked []fs.FileInfo, links []Link, supersede bool) error {
	table.ImportedAt = time.Now()
	for _, info := range checked {
		table.Stamps = append(table.Stamps, stampOf(info))
	}
	var hashes []byte
	for _, link := range links {
		table.Slices = append(table.Slices, linkedSlice{Slice: link.Hashes.Slice(), Extents: link.Extents})
		hashes = append(hashes, link.Hashes.Bytes()...)
	}
	return im.addTable(table, hashes, supersede)
}

// LinkBytes keeps a slice as if it were imported: outside the cap, and safe from eviction. It is for
// the few slices without which an imported file cannot be used, although the file lacks them.
func (im *Imports) LinkBytes(slice manifest.Slice, data []byte) error {
	hashes := manifest.Cut(data, slice.ChunkBytes)
	if hashes.Slice() != slice {
		return manifest.ErrMismatch
	}
	return im.addTable(&linkTable{Inline: true, Slices: []linkedSlice{{Slice: slice}}}, slices.Concat(hashes.Bytes(), data), true)
}

// addTable saves a table and begins to use it. If supersede is true, it takes the place of any
// earlier import of the same slices from the same files.
func (im *Imports) addTable(table *linkTable, tail []byte, supersede bool) error {
	s := im.store
	im.adding.RLock()
	defer im.adding.RUnlock()
	if err := im.saveTable(table, tail); err != nil {
		return err
	}
	seen := table.stat(s.disk)
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	repeated := slices.DeleteFunc(slices.Clone(im.tables), func(old *linkTable) bool { return !supersede || !table.repeats(old) })
	im.replaceTables(repeated, table, seen)
	for _, old := range repeated {
		s.discardFile(old.name)
	}
	return nil
}

// repeats reports whether t has all the slices of an older table, in the same files.
func (t *linkTable) repeats(old *linkTable) bool {
	sameFiles := slices.Equal(t.Paths, old.Paths) || (t.Inline && old.Inline)
	for h := range old.byHash {
		if t.byHash[h] == nil {
			return false
		}
	}
	return sameFiles
}

// saveTable writes a new index file, in which tail follows the table.
func (im *Imports) saveTable(table *linkTable, tail []byte) error {
	s := im.store
	if slices.ContainsFunc(table.Paths, func(path string) bool { return !utf8.ValidString(path) }) {
		for _, path := range table.Paths {
			table.RawPaths = append(table.RawPaths, []byte(path))
		}
	}
	encoded, err := json.Marshal(table)
	if err != nil {
		return err
	}
	name := rand.Text() + indexSuffix
	index := slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(encoded))), encoded, tail)
	if err := cmp.Or(table.locate(s.disk, name, int64(len(encoded))), writeIndex(s.disk, name, index)); err != nil {
		s.discardFile(name)
		return fmt.Errorf("saving the list of imported slices: %w", err)
	}
	return nil
}

// readsAnyOf returns a function that reports whether a table reads from one of some files. Its caller must hold Store.mu. If their
// drive does not answer, it goes by their paths.
func readsAnyOf(paths []string) func(*linkTable) bool {
	var drive userDrive
	files := drive.statAll(paths)
	if slices.Contains(files, nil) && drive.Stalled() {
		return func(t *linkTable) bool {
			return slices.ContainsFunc(t.Paths, func(path string) bool { return slices.Contains(paths, path) })
		}
	}
	isAmongFiles := func(seen fs.FileInfo) bool {
		return seen != nil && slices.ContainsFunc(files, func(info fs.FileInfo) bool { return os.SameFile(seen, info) })
	}
	return func(t *linkTable) bool { return slices.ContainsFunc(t.seen, isAmongFiles) }
}

// ReadFrom returns the slices that the store reads from some imported files, and so has no copies of.
func (im *Imports) ReadFrom(paths []string) map[manifest.Hash]bool {
	s := im.store
	readsFiles := readsAnyOf(paths)
	s.mu.Lock()
	defer s.mu.Unlock()
	found := make(map[manifest.Hash]bool)
	for e := range s.index.byState[linked].all() {
		if readsFiles(e.link.table) {
			found[e.slice.Hash] = true
		}
	}
	return found
}

// ForgetCopied stops counting on some imported files for those of the slices of which the store has a durable copy of its
// own. Such a copy is then evicted no sooner than any other slice, so the user may delete the files.
func (im *Imports) ForgetCopied(paths []string, hashes []manifest.Hash) error {
	s := im.store
	readsFiles := readsAnyOf(paths)
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.mu.Lock()
	tables := slices.DeleteFunc(slices.Clone(im.tables), func(t *linkTable) bool { return !readsFiles(t) })
	copied := make(map[manifest.Hash]bool)
	for _, h := range hashes {
		e := s.index.entries[h]
		copied[h] = e != nil && e.hasDurableFile()
	}
	s.mu.Unlock()
	return im.forget(tables, copied)
}

// forget takes slices out of some tables, on the disk too. The caller must hold s.namesMu.
func (im *Imports) forget(tables []*linkTable, hashes map[manifest.Hash]bool) error {
	s := im.store
	for _, old := range slices.Clone(tables) {
		var kept []*linkedSlice
		for h, link := range old.byHash {
			if !hashes[h] {
				kept = append(kept, link)
			}
		}
		if len(kept) == len(old.byHash) {
			continue
		}
		var rest *linkTable
		if len(kept) > 0 {
			table, err := im.saveSubset(old, kept)
			if diskFull(err) {
				s.opts.Log.Warn("there is no room to shorten a list of imported slices, so all of its slices stay imported", "err", err)
				continue
			} else if err != nil {
				return err
			}
			rest = table
		}
		if err := s.disk.Remove(old.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.mu.Lock()
		seen := slices.Clone(old.seen)
		s.mu.Unlock()
		im.replaceTables([]*linkTable{old}, rest, seen)
	}
	return nil
}

// saveSubset saves a new table that has only some of an old one's slices.
func (im *Imports) saveSubset(old *linkTable, kept []*linkedSlice) (*linkTable, error) {
	index, err := im.store.disk.Open(old.name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer index.Close()
	table := &linkTable{Paths: old.Paths, Unfinished: old.Unfinished, Stamps: old.Stamps, ImportedAt: old.ImportedAt, restOf: old}
	var all []byte
	for _, link := range kept {
		hashes := make([]byte, link.Chunks()*manifest.HashBytes)
		if _, err := index.ReadAt(hashes, link.hashesAt); err != nil {
			return nil, err
		}
		table.Slices = append(table.Slices, linkedSlice{Slice: link.Slice, Extents: link.Extents})
		all = append(all, hashes...)
	}
	return table, im.saveTable(table, all)
}

// Linked reports whether a slice is in a file outside the store.
func (im *Imports) Linked(h manifest.Hash) bool {
	return im.store.entryIf(h, func(e *entry) bool { return e.link != nil }) != nil
}

func writeIndex(d disk, name string, index []byte) error {
	f, err := d.Open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(index, 0)
	return errors.Join(err, f.Sync(), f.Close(), d.Sync())
}

// loadLinks reads an index file that an earlier run saved. One that cannot be read is left for later. The caller must hold Store.namesMu,
// unless the store is still being opened.
func (im *Imports) loadLinks(name string) error {
	s := im.store
	table, err := readTable(s.disk, name)
	if err != nil {
		return err
	}
	if info, err := s.disk.Stat(name); err == nil && table.ImportedAt.IsZero() {
		table.ImportedAt = info.ModTime()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	im.tables = append(im.tables, table)
	slices.SortStableFunc(im.tables, func(a, b *linkTable) int { return a.ImportedAt.Compare(b.ImportedAt) })
	return nil
}

func readTable(d readableDisk, name string) (*linkTable, error) {
	f, err := d.Open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := io.NewSectionReader(f, 0, maxTableBytes)
	var tableBytes int64
	if err := binary.Read(r, binary.BigEndian, &tableBytes); err != nil {
		return nil, err
	}
	table := new(linkTable)
	if err := json.NewDecoder(io.LimitReader(r, tableBytes)).Decode(table); err != nil {
		return nil, err
	}
	if table.RawPaths != nil {
		table.Paths = nil
		for _, path := range table.RawPaths {
			table.Paths = append(table.Paths, string(path))
		}
	}
	return table, table.locate(d, name, tableBytes)
}

// locate validates a table, and works out the offset of each slice's chunk hashes in the index
// file.
func (t *linkTable) locate(d readableDisk, name string, tableBytes int64) error {
	t.name = name
	t.byHash = make(map[manifest.Hash]*linkedSlice, len(t.Slices))
	at := int64(binary.Size(tableBytes)) + tableBytes
	impossible := func(e manifest.Extent) bool {
		return e.File < manifest.Zeros || e.File >= len(t.Paths) || e.Offset < 0 || e.Length < 0
	}
	for i := range t.Slices {
		link := &t.Slices[i]
		if !plausible(link.Slice) || slices.ContainsFunc(link.Extents, impossible) {
			return sliceError(link.Hash, errors.New("the slice's recorded size or position in the imported files is invalid"))
		}
		link.table = t
		link.hashesAt = at
		at += int64(link.Chunks()) * manifest.HashBytes
		t.byHash[link.Hash] = link
		if t.Inline {
			t.Paths = []string{filepath.Join(d.Name(), name)}
			link.Extents = []manifest.Extent{{Offset: at, Length: int64(link.Bytes)}}
		}
	}
	return nil
}

// A linkedFile presents a linked slice as if it had a file of its own, with the weights first and
// then the chunks' hashes.
type linkedFile struct{ extentReader[file] }

func (link *linkedSlice) open(d readableDisk) (file, error) {
	index, err := d.Open(link.table.name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	// The slice is read from the user's imported files, followed by the one that has the chunk
	// hashes.
	paths := link.table.Paths
	hashes := manifest.Extent{File: len(paths), Offset: link.hashesAt, Length: int64(link.Chunks()) * manifest.HashBytes}
	f := new(linkedFile)
	f.files = append(make([]file, len(paths)), index)
	f.extents = append(slices.Clone(link.Extents), hashes)
	for _, e := range link.Extents {
		if e.File == manifest.Zeros || f.files[e.File] != nil {
			continue
		}
		part, err := link.table.drive.open(paths[e.File])
		if err != nil {
			f.Close()
			return nil, err
		}
		f.files[e.File] = part
	}
	return f, nil
}

func (f *linkedFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (f *linkedFile) Sync() error                        { return nil }

// Close closes the underlying files. It ignores their errors, because the files were only read.
func (f *linkedFile) Close() error {
	for _, opened := range f.files {
		if opened != nil {
			opened.Close()
		}
	}
	return nil
}
