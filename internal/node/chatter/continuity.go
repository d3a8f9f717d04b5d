package chatter

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
)

// The record of replies has a gap if its folder has been restored from a backup, was last used by a build that kept none, or
// had no room for it. A conversation that is not recognised may then have begun in that gap.
// See journal/gaps-in-the-record.md.

// gapDoubt is for how long after finding a gap a chatter suspects that. Made-up examples look the same, and must work again.
const gapDoubt = 7 * 24 * time.Hour

// absentVersions stands, among the unrecorded versions, for all those of which a restored folder has no manifest.
const absentVersions = "others"

// A continuityMark is a folder that tells the original of a swarm's folder from a copy. It has an empty anchor, and a file that
// gives the anchor's name and the time at which the system created it. No program that restores the anchor can put that time back.
// A second line gives the size of the record of replies, which a backup may have copied at an earlier moment than the mark.
type continuityMark string

func continuityOf(swarmDir string) continuityMark {
	return continuityMark(filepath.Join(swarmDir, swarmdir.Continuity))
}

func (dir continuityMark) path() string { return filepath.Join(string(dir), "latest") }

// describe returns the text of a mark that has a given anchor.
func (dir continuityMark) describe(anchor string) (string, error) {
	f, err := durable.Open(filepath.Join(string(dir), anchor))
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

// check reports whether there is a mark, and whether it is the original, and unspoilt.
func (dir continuityMark) check() (exists, isIntact bool) {
	text, err := durable.ReadFile(dir.path())
	anchor, _, _ := strings.Cut(string(text), " ")
	now, anchorErr := dir.describe(anchor)
	then, size, _ := strings.Cut(string(text), "\n")
	minBytes, _ := strconv.ParseInt(size, 10, 64) // A size that is missing counts as zero.
	return !errors.Is(err, fs.ErrNotExist), anchorErr == nil && now == then && dir.recordBytes() >= minBytes
}

// recordBytes returns the size of the record of replies that is beside the mark.
func (dir continuityMark) recordBytes() (total int64) {
	entries, _ := durable.ReadDir(filepath.Join(filepath.Dir(string(dir)), swarmdir.Replies)) // There is none before the first reply.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

// renew makes a new anchor, so that even a backup which is copied over the folder has to create its own. If that fails, the old mark stays.
func (dir continuityMark) renew() {
	if durable.Mkdir(string(dir), 0o700) != nil {
		return
	}
	old, _ := durable.ReadDir(string(dir)) // An anchor that is left does no harm.
	anchor := rand.Text()
	durable.CreateEmpty(filepath.Join(string(dir), anchor))
	text, err := dir.describe(anchor)
	if err != nil || durable.WriteFile(dir.path(), fmt.Append(nil, text, "\n", dir.recordBytes()), 0o600) != nil {
		return
	}
	dir.removeAnchors(old)
}

// spoil deletes the anchor, which needs no room on the disk.
func (dir continuityMark) spoil() {
	entries, _ := durable.ReadDir(string(dir)) // Nothing more can be done on a disk that cannot even be read.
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

// renewContinuity must be called once each reply's first fingerprints have been added, so that every earlier backup has another anchor.
func (f *fingerprints) renewContinuity() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.renewContinuityLocked()
}

func (f *fingerprints) renewContinuityLocked() {
	if f.continuity != "" && !f.behind {
		f.continuity.renew()
	}
}

// noticeGap marks as unrecorded the versions that may have given replies which the record lacks. It must be called before the record is used.
func (f *fingerprints) noticeGap(mark continuityMark, models []*manifest.Manifest, listed ...catalog.Model) {
	exists, isIntact := mark.check()
	_, err := os.Stat(f.dir)
	keptNoRecord := !exists && errors.Is(err, fs.ErrNotExist)
	if keptNoRecord || (exists && !isIntact) {
		for _, m := range models {
			f.unrecorded.doubtUntil(inventory.VersionOf(m.Hash()), time.Now().Add(gapDoubt))
		}
	}
	if exists && !isIntact {
		var known []string
		for _, m := range models {
			known = append(known, inventory.VersionOf(m.Hash()))
		}
		for _, entry := range listed {
			known = append(known, inventory.VersionOf(entry.Manifest))
		}
		f.unrecorded.doubtAbsent(known, time.Now().Add(gapDoubt))
	}
	if len(f.unrecorded.unsaved) > 0 {
		return // The next start must find the gap again.
	}
	f.continuity = mark
	if !isIntact {
		mark.renew()
	}
}

// refuseAbsentVersion returns an error if a conversation that would get the version m may have begun, during a gap, with one that
// only the catalogue now names. If the folder knew of m before the gap, no earlier version can have been fetched since.
func (r resolver) refuseAbsentVersion(m *manifest.Manifest, found verdict) error {
	unrecorded := r.fingerprints.unrecorded
	if !found.hasUnknownReply || !unrecorded.forgotten(absentVersions) || slices.Contains(unrecorded.known, inventory.VersionOf(m.Hash())) {
		return nil
	}
	for _, retired := range slices.Backward(r.cfg.Metadata.Catalog().Retired) {
		if retired.Name == m.Name() && retired.Manifest != m.Hash() && !r.cfg.Metadata.Disowned(retired.Manifest) {
			return engine.Refuse("this conversation may have begun with an earlier version of the model, such as %s@%s, and a conversation cannot change versions. "+
				"Give the model as %s to go on all the same. %s",
				m.Name(), inventory.VersionOf(retired.Manifest), Continuing(inventory.FullName(m)), r.fingerprints.adviceOnDoubt(absentVersions))
		}
	}
	return nil
}
