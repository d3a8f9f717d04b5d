package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// The slices that a private chat has fetched can confirm a guess at its prompt for as long as they are on the disk.
// So a chatter stays private, whatever it is told at a later start, until the last of them has gone.

// PrivateFile is in the folder of a chatter that has been private. It lists the slices that the chatter had before
// then, one hash to a line. Every other slice is a secret, so damage to the list can only make more of them.
const PrivateFile = "private"

// HoldsPrivateSlices reports whether the chatter in dir still has slices that it fetched while it was private.
// It need not be running. If the folder cannot be read, the answer is yes.
func HoldsPrivateSlices(dir string) bool {
	list, err := os.ReadFile(filepath.Join(dir, PrivateFile))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	public := make(map[string]bool)
	for hash := range strings.FieldsSeq(string(list)) {
		public[hash] = true
	}
	files, err := store.Survey(filepath.Join(dir, SlicesDir))
	return err != nil || slices.ContainsFunc(files, func(f store.File) bool { return !public[f.Slice.Hash.String()] })
}

// mayBePrivate reports whether the chatter in dir is private, or was when it last ran.
func mayBePrivate(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, PrivateFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// settlePrivacy reports whether the chatter in dir must be private, and records that before it can fetch anything.
// The caller holds the folder's lock.
func settlePrivacy(dir string, asked bool) (private bool, err error) {
	path := filepath.Join(dir, PrivateFile)
	if HoldsPrivateSlices(dir) {
		return true, nil
	}
	if !asked {
		_ = os.Remove(path) // if it stays, the worst outcome is a chatter that is private without need
		return false, nil
	}
	files, _ := store.Survey(filepath.Join(dir, SlicesDir)) // a slice that is left out is only kept secret
	var list []byte
	for _, f := range files {
		if f.Final {
			list = fmt.Appendln(list, f.Slice.Hash)
		}
	}
	if durable.WriteFile(path, list, 0o600) == nil {
		return true, nil
	}
	if err := durable.WriteFile(path, nil, 0o600); err != nil { // a full disk still takes an empty file
		return false, fmt.Errorf("recording that this chatter is private: %w", err)
	}
	return true, nil
}
