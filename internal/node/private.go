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
// deleted.

// PrivateFile names a file in the folder of a chatter that has been private. It lists the slices that the chatter had
// before it became private, one hash to a line. Every other slice is kept secret, so damage to the list cannot reveal
// anything.
const PrivateFile = "private"

// markPrefix begins the name of an empty file among the slices, which PrivateFile names too. A folder that lacks the file is
// not the one that has the private slices, as when their drive is not mounted, and so cannot show that they are gone.
const markPrefix = "private."

// markIn returns the name of the mark that a PrivateFile names, or "" if it names none.
func markIn(list []byte) string {
	for word := range strings.FieldsSeq(string(list)) {
		if strings.HasPrefix(word, markPrefix) {
			return filepath.Base(word)
		}
	}
	return ""
}

// markSlices marks the chatter's folder of slices, unless PrivateFile names a mark already. If that fails, the next start
// tries again.
func markSlices(dir string) {
	path := filepath.Join(dir, PrivateFile)
	list, err := os.ReadFile(path)
	if err != nil || markIn(list) != "" {
		return
	}
	mark := markPrefix + rand.Text()
	slicesDir := filepath.Join(dir, SlicesDir)
	_ = durable.Mkdir(slicesDir, 0o700) // The folder is usually there.
	if durable.WriteFile(filepath.Join(slicesDir, mark), nil, 0o600) == nil {
		_ = durable.WriteFile(path, fmt.Appendf(list, "\n%s\n", mark), 0o600)
	}
}

// HoldsPrivateSlices reports whether the chatter in dir still has slices that it fetched while it was private. The
// chatter need not be running. If the folder cannot be read, or is not the one that was marked, it returns true, to be safe.
func HoldsPrivateSlices(dir string) bool {
	list, err := os.ReadFile(filepath.Join(dir, PrivateFile))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	mark := markIn(list)
	if mark != "" {
		if _, err := os.Stat(filepath.Join(dir, SlicesDir, mark)); err != nil {
			return true
		}
	}
	public := make(map[string]bool)
	for hash := range strings.FieldsSeq(string(list)) {
		public[hash] = true
	}
	files, err := store.Survey(filepath.Join(dir, SlicesDir))
	// An earlier version left no mark, so its empty folder may be a bare mount point.
	mayBeAway := mark == "" && len(files) == 0
	return err != nil || mayBeAway || slices.ContainsFunc(files, func(f store.File) bool { return !public[f.Slice.Hash.String()] })
}

// publicList is PrivateFile as a running private chatter knows it. Only the store uses it, one call at a time.
type publicList struct {
	path string
	// offsets says where in the file each hash is. It is nil if the file could not be read.
	offsets map[string]int64
}

func readPublicList(dir string) *publicList {
	l := &publicList{path: filepath.Join(dir, PrivateFile)}
	text, err := os.ReadFile(l.path)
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

// strike durably takes a slice off the list before it is fetched again, since that fetch is a private one. It spoils
// the hash in place, which needs no room on the disk. If the list could not be read, it empties it.
func (l *publicList) strike(slice manifest.Hash) error {
	offset, listed := l.offsets[slice.String()]
	if !listed && l.offsets != nil {
		return nil
	}
	f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		if listed {
			_, err = f.WriteAt([]byte{'-'}, offset)
		} else {
			err = f.Truncate(0)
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

// mayBePrivate reports whether the chatter in dir is private, or was when it last ran.
func mayBePrivate(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, PrivateFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// settlePrivacy reports whether the chatter in dir must be private, because its user asked or because it still holds
// private slices. It records that on the disk, before the chatter can fetch anything. The caller must have locked dir.
func settlePrivacy(dir string, asked bool) (private bool, err error) {
	path := filepath.Join(dir, PrivateFile)
	if HoldsPrivateSlices(dir) {
		if files, _ := store.Survey(filepath.Join(dir, SlicesDir)); len(files) > 0 {
			markSlices(dir)
		}
		return true, nil
	}
	list, _ := os.ReadFile(path) // There is none if the chatter has not been private.
	mark := markIn(list)
	if !asked {
		// If the file that marks the chatter as private cannot be removed, the chatter may stay private without need,
		// which does no harm.
		if os.Remove(path) == nil && mark != "" && durable.SyncDir(dir) == nil {
			_ = os.Remove(filepath.Join(dir, SlicesDir, mark))
		}
		return false, nil
	}
	defer markSlices(dir)
	// The error is ignored. Any slice that this listing of the store misses is treated as private, which is safe.
	files, _ := store.Survey(filepath.Join(dir, SlicesDir))
	list = fmt.Appendln(nil, mark)
	for _, f := range files {
		if f.Final {
			list = fmt.Appendln(list, f.Slice.Hash)
		}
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
