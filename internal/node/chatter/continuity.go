package chatter

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
)

// The record of replies has a gap if its folder has been restored from a backup, was last used by a build that kept none, or
// had no room for it. A conversation that is not recognised may then have begun in that gap.
// See journal/gaps-in-the-record.md.

// gapDoubt is for how long after finding a gap a chatter suspects that. Made-up examples look the same, and must work again.
const gapDoubt = 7 * 24 * time.Hour

// A continuityMark is a folder that tells the original of a swarm's folder from a copy. It has an empty anchor, and a file that
// gives the anchor's name and the time at which the system created it. No program that restores the anchor can put that time back.
type continuityMark string

func (dir continuityMark) path() string { return filepath.Join(string(dir), "latest") }

// describe returns the text of a mark that has a given anchor.
func (dir continuityMark) describe(anchor string) (string, error) {
	f, err := os.Open(filepath.Join(string(dir), anchor))
	if err != nil {
		return "", err
	}
	defer f.Close()
	madeNs := durable.ChangeTimeNs(f)
	if born := durable.BirthTime(f.Name()); !born.IsZero() { // Unlike the other time, this one outlasts a change of owner.
		madeNs = born.UnixNano()
	}
	return fmt.Sprint(anchor, " ", madeNs), nil
}

type markState int

const (
	markOriginal markState = iota
	markAbsent
	markCopied
	markSpoilt
)

func (dir continuityMark) check() markState {
	text, err := os.ReadFile(dir.path())
	anchor, _, _ := strings.Cut(string(text), " ")
	switch now, anchorErr := dir.describe(anchor); {
	case errors.Is(err, fs.ErrNotExist):
		return markAbsent
	case anchorErr != nil:
		return markSpoilt
	case now != string(text):
		return markCopied
	}
	return markOriginal
}

// renew makes a new anchor, so that even a backup which is copied over the folder has to create its own. If that fails, the old mark stays.
func (dir continuityMark) renew() {
	if durable.Mkdir(string(dir), 0o700) != nil {
		return
	}
	old, _ := os.ReadDir(string(dir)) // An anchor that is left does no harm.
	anchor := rand.Text()
	durable.CreateEmpty(filepath.Join(string(dir), anchor))
	text, err := dir.describe(anchor)
	if err != nil || durable.WriteFile(dir.path(), []byte(text), 0o600) != nil {
		return
	}
	dir.removeAnchors(old)
}

// spoil deletes the anchor, which needs no room on the disk.
func (dir continuityMark) spoil() {
	entries, _ := os.ReadDir(string(dir)) // Nothing more can be done on a disk that cannot even be read.
	dir.removeAnchors(entries)
	_ = durable.SyncDir(string(dir))
}

func (dir continuityMark) removeAnchors(among []fs.DirEntry) {
	for _, entry := range among {
		if path := filepath.Join(string(dir), entry.Name()); path != dir.path() {
			_ = os.Remove(path)
		}
	}
}

// markWhetherBehind has the next start find a gap, for as long as some reply is unsaved. The caller must hold f.mu.
func (f *fingerprints) markWhetherBehind() {
	behind := len(f.unrecorded.due) > 0
	for _, v := range f.byVersion {
		behind = behind || (!f.private && v.saved != len(v.ordered))
	}
	switch {
	case f.continuity == "" || behind == f.behind:
	case behind:
		f.continuity.spoil()
	default:
		f.continuity.renew()
	}
	f.behind = behind
}

// renewContinuity must be called once the chatter runs, and again when it stops.
func (f *fingerprints) renewContinuity() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.continuity != "" && !f.behind {
		f.continuity.renew()
	}
}

// noticeGap marks as unrecorded the versions that may have given replies which the record lacks. It must be called before any chat.
func (r resolver) noticeGap() {
	mark := continuityMark(filepath.Join(r.cfg.SwarmDir, swarmdir.Continuity))
	state := mark.check()
	_, err := os.Stat(r.fingerprints.dir)
	anyMayHaveAnswered := state == markSpoilt || (state == markAbsent && errors.Is(err, fs.ErrNotExist))
	for _, m := range r.cfg.Metadata.All() {
		// Since a backup was made, new conversations have had no older version than its newest.
		if anyMayHaveAnswered || (state == markCopied && slices.IndexFunc(r.versions(m.Name()), isVersion(m)) == 0) {
			r.fingerprints.unrecorded.doubtUntil(inventory.VersionOf(m.Hash()), time.Now().Add(gapDoubt))
		}
	}
	// If the doubt could not be saved, the next start must find the gap again.
	if len(r.fingerprints.unrecorded.unsaved) == 0 {
		r.fingerprints.continuity = mark
	}
}
