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

// The record of replies has a gap if its folder has been restored from a backup, or was last used by a build that kept none. A
// conversation that is not recognised may then have begun in that gap. See journal/gaps-in-the-record.md.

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

// check reports whether there is a mark, and whether it is the original.
func (dir continuityMark) check() (exists, isOriginal bool) {
	text, err := os.ReadFile(dir.path())
	anchor, _, _ := strings.Cut(string(text), " ")
	now, anchorErr := dir.describe(anchor)
	return !errors.Is(err, fs.ErrNotExist), anchorErr == nil && now == string(text)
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
	for _, entry := range old {
		if path := filepath.Join(string(dir), entry.Name()); path != dir.path() {
			_ = os.Remove(path)
		}
	}
}

// noticeGap marks as unrecorded the versions that may have given replies which the record lacks. The caller must call renew once the
// chatter runs, and again when it stops.
func (r resolver) noticeGap() (renew func()) {
	mark := continuityMark(filepath.Join(r.cfg.SwarmDir, swarmdir.Continuity))
	exists, isOriginal := mark.check()
	_, err := os.Stat(r.fingerprints.dir)
	keptNoRecord := !exists && errors.Is(err, fs.ErrNotExist)
	isRestored := exists && !isOriginal
	for _, m := range r.cfg.Metadata.All() {
		// Since a backup was made, new conversations have had no older version than its newest.
		if keptNoRecord || (isRestored && slices.IndexFunc(r.versions(m.Name()), isVersion(m)) == 0) {
			r.fingerprints.unrecorded.doubtUntil(inventory.VersionOf(m.Hash()), time.Now().Add(gapDoubt))
		}
	}
	if len(r.fingerprints.unrecorded.unsaved) > 0 {
		return func() {} // The next start must find the gap again.
	}
	return mark.renew
}
