package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Anyone who learns which slices a private chat has fetched can use that to confirm a guess at its prompt. So a
// chatter that has been private stays private, whatever its settings at a later start, until all those slices are
// deleted. That includes the slices which an unfinished move has put in its file, and those which an offline chat has taken
// from the same owner's donor.

// PrivateFile names a file in the folder of a chatter that has been private. It lists the slices that the chatter had
// before it became private, one hash to a line. Every other slice is kept secret, so damage to the list cannot reveal
// anything.
const PrivateFile = "private"

// HoldsPrivateSlices reports whether the chatter in dir still has slices that it fetched while it was private. The
// chatter need not be running. If the folder cannot be read, or another may have such slices, it returns true, to be safe.
func HoldsPrivateSlices(dir string) bool {
	here, elsewhere := findPrivateSlices(dir)
	return here || elsewhere || len(returnedMarks(dir)) > 0
}

// findPrivateSlices reports whether the chatter's folder of slices may have private ones, and whether a folder may that is
// away just now.
func findPrivateSlices(dir string) (here, elsewhere bool) {
	list, err := durable.ReadFile(filepath.Join(dir, PrivateFile))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist), false
	}
	public := make(map[string]bool)
	for hash := range strings.FieldsSeq(string(list)) {
		public[hash] = true
	}
	files, err := store.Survey(filepath.Join(dir, SlicesDir))
	here = err != nil || slices.ContainsFunc(files, func(f store.File) bool { return !public[f.Slice.Hash.String()] })
	moved, err := store.SurveyUnfinished(filepath.Join(dir, SlicesDir))
	here = here || err != nil || slices.ContainsFunc(moved, func(h manifest.Hash) bool { return !public[h.String()] })
	present, absent := marksIn(dir, list)
	// An earlier version left no mark, so its empty folder may be a bare mount point.
	unmarkedAndEmpty := len(present)+len(absent)+len(files) == 0
	return here, len(absent) > 0 || unmarkedAndEmpty
}

// publicList is PrivateFile as a running private chatter knows it. Only the store uses it, one call at a time.
type publicList struct {
	path string
	// mark is the mark that the folder of slices was last seen to have, or is empty.
	mark string
	// offsets says where in the file each hash is. It is nil if the file could not be read.
	offsets map[string]int64
}

func readPublicList(dir string) *publicList {
	l := &publicList{path: filepath.Join(dir, PrivateFile)}
	text, err := durable.ReadFile(l.path)
	if err != nil {
		return l
	}
	l.offsets = make(map[string]int64)
	var offset int64
	for line := range strings.Lines(string(text)) {
		l.offsets[strings.TrimSpace(line)] = offset
		offset += int64(len(line))
	}
	return l
}

// strike durably takes a slice off the list before it is fetched again or continued, since that fetch is a private one. It spoils
// the hash in place, which needs no room on the disk. If the list still cannot be read, it replaces it with a mark that no
// folder has, since the list may have named a drive that is away.
func (l *publicList) strike(slice manifest.Hash) error {
	defer l.keepMarked()
	if l.offsets == nil {
		l.offsets = readPublicList(filepath.Dir(l.path)).offsets
	}
	offset, listed := l.offsets[slice.String()]
	if !listed && l.offsets != nil {
		return nil
	}
	f, err := durable.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		if listed {
			_, err = f.WriteAt([]byte{'-'}, offset)
		} else {
			text := markPrefix + rand.Text() + "\n"
			if _, err = f.WriteString(text); err == nil {
				err = f.Truncate(int64(len(text)))
			}
		}
		err = errors.Join(err, f.Sync(), f.Close())
	}
	if err != nil {
		return fmt.Errorf("cannot record in the data folder that a slice is private: %w", err)
	}
	if l.offsets == nil {
		l.offsets = make(map[string]int64)
	}
	delete(l.offsets, slice.String())
	return nil
}

// keepMarked marks the folder that is about to get a private slice. Its drive may have been mounted since the start.
func (l *publicList) keepMarked() {
	if dir := filepath.Dir(l.path); l.mark == "" || !hasMark(dir, l.mark) {
		markUnknownFolder(dir)
		l.mark = markSlices(dir)
	}
}

// offlinePrivacy makes an offline chatter private for later starts, if its chats add slices to the store.
type offlinePrivacy struct {
	dir       string
	volunteer *Volunteer
	// list is nil until the first such slice.
	list *publicList
}

// strike is like publicList.strike, but lets slices pass until the first chat. An import begins no privacy, since its
// file decides which slices it adds.
func (o *offlinePrivacy) strike(slice manifest.Hash) error {
	if !o.volunteer.chatted.Load() {
		return nil
	}
	if o.list == nil {
		if o.volunteer.store.Imports.IsCopying(slice) {
			return nil
		}
		if _, err := settlePrivacy(o.dir, true); err != nil {
			return err
		}
		o.list = readPublicList(o.dir)
	}
	return o.list.strike(slice)
}

// MayBePrivate reports whether the chatter in dir is private, or was when it last ran.
func MayBePrivate(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, PrivateFile))
	return !errors.Is(err, fs.ErrNotExist) || len(returnedMarks(dir)) > 0
}

// settlePrivacy reports whether the chatter in dir must be private, because its user asked or because it still holds
// private slices. It records that on the disk, before the chatter can fetch anything. The caller must have locked dir.
func settlePrivacy(dir string, asked bool) (private bool, err error) {
	path := filepath.Join(dir, PrivateFile)
	if err := hideUnmarkedChats(dir); err != nil {
		return false, err
	}
	if !reviveMarks(dir) {
		return true, nil
	}
	switch here, elsewhere := findPrivateSlices(dir); {
	case here:
		markSlices(dir)
		return true, nil
	case elsewhere:
		unmarkSlices(dir)
		return true, nil
	}
	list, _ := durable.ReadFile(path) // There is none if the chatter has not been private.
	marks, _ := marksIn(dir, list)
	if !asked {
		// If the file that marks the chatter as private cannot be removed, the chatter may stay private without need,
		// which does no harm.
		if os.Remove(path) == nil && durable.SyncDir(dir) == nil {
			endMarks(dir, marks)
		}
		return false, nil
	}
	defer markSlices(dir)
	// The error is ignored. Any slice that this listing of the store misses is treated as private, which is safe.
	files, _ := store.Survey(filepath.Join(dir, SlicesDir))
	list = fmt.Appendln(nil, strings.Join(marks, "\n"))
	public := make(map[manifest.Hash]bool)
	for _, f := range files {
		public[f.Slice.Hash] = true
	}
	moved, _ := store.SurveyUnfinished(filepath.Join(dir, SlicesDir))
	for _, hash := range moved {
		public[hash] = true
	}
	for hash := range public {
		list = fmt.Appendln(list, hash)
	}
	if durable.WriteFile(path, list, 0o600) == nil {
		return true, nil
	}
	// The list of slices that are not private could not be written, so try an empty one, which fits even on a full
	// disk. It marks every slice as private.
	if err := durable.WriteFile(path, nil, 0o600); err != nil {
		return false, fmt.Errorf("cannot record in the data folder that this chatter is private: %w", err)
	}
	return true, nil
}
