package chatter

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
)

// maxFingerprints is how many fingerprints each version keeps at least, which is enough for 15,000 replies. A version
// has its own, so chats with a new version never push out those of the one that it replaced.
const maxFingerprints = 480_000

const (
	fingerprintBytes = len(fingerprint{})
	saveRetryPause   = 2 * time.Second
)

// fingerprints remembers which version of a model left each fingerprint. It is safe for concurrent use.
type fingerprints struct {
	// dir has a file for each version, which lists its fingerprints, oldest first.
	dir string
	// private means that new fingerprints stay in memory, since one could confirm a guess at a conversation.
	private bool
	// unrecorded is what is saved instead. Its methods that write need mu.
	unrecorded *unrecorded
	log        *slog.Logger

	// failed wakes keepSaving. It has room for one signal.
	failed chan struct{}

	mu sync.Mutex
	// byVersion has each version's fingerprints, by the VERSION of NAME@VERSION.
	byVersion map[string]*versionPrints
	// unread has the versions whose files have yet to be read, and must not be written until then. It is nil until dir has
	// been listed.
	unread map[string]bool
	// unfinished has the trails of the latest replies that are under way or were cut off, oldest first.
	unfinished []*trail
	// continuity, unless it is empty, is spoilt for as long as behind is set, which means that the disk lacks something.
	continuity continuityMark
	behind     bool
}

func newFingerprints(dir string, private bool, log *slog.Logger) *fingerprints {
	return &fingerprints{
		dir: dir, private: private, log: log, failed: make(chan struct{}, 1), byVersion: make(map[string]*versionPrints),
		unrecorded: newUnrecorded(filepath.Join(filepath.Dir(dir), swarmdir.Unrecorded)),
	}
}

// cancellation returns the fingerprint that takes p back, once.
func (p fingerprint) cancellation() fingerprint {
	for i := range p {
		p[i] = ^p[i]
	}
	return p
}

// versionPrints holds one version's fingerprints.
type versionPrints struct {
	ordered []fingerprint
	// count says how often each fingerprint has been left, and not taken back. One that has been taken back keeps its key.
	count map[fingerprint]int32
	// saved is how many of ordered the version's file has. It is negative if that file must be written afresh.
	saved int
}

func newVersionPrints(ordered []fingerprint, saved int) *versionPrints {
	v := &versionPrints{count: make(map[fingerprint]int32, len(ordered)), saved: saved}
	v.add(ordered)
	return v
}

func (v *versionPrints) add(prints []fingerprint) {
	v.ordered = append(v.ordered, prints...)
	for _, p := range prints {
		if v.count[p.cancellation()] > 0 {
			v.count[p.cancellation()]--
		} else {
			v.count[p]++
		}
	}
}

// A match says which versions have left a fingerprint.
type match struct {
	versions []string
	// ever also has those that have taken it back.
	ever []string
}

// look returns a match for each of the fingerprints. It also returns those of the given versions whose files cannot be read,
// and then an error.
func (f *fingerprints) look(prints []fingerprint, versions []string) (matches []match, unread []string, err error) {
	if len(prints) == 0 {
		return nil, nil, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	err = f.load()
	matches = make([]match, len(prints))
	for _, version := range slices.Sorted(maps.Keys(f.byVersion)) {
		for i, p := range prints {
			count, left := f.byVersion[version].count[p]
			if count > 0 {
				matches[i].versions = append(matches[i].versions, version)
			}
			if left {
				matches[i].ever = append(matches[i].ever, version)
			}
		}
	}
	for _, version := range versions {
		if f.unread == nil || f.unread[version] {
			unread = append(unread, version)
		}
	}
	return matches, unread, err
}

// add records that a version left some fingerprints. With sync, they and the earlier ones survive a power cut.
func (f *fingerprints) add(version string, sync bool, prints ...fingerprint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	v := f.byVersion[version]
	if v == nil {
		v = newVersionPrints(nil, 0)
		f.byVersion[version] = v
	}
	v.add(prints)
	if f.private {
		f.unrecorded.due[version] = true
	}
	if len(v.ordered) > maxFingerprints+maxFingerprints/4 {
		f.byVersion[version] = newVersionPrints(v.ordered[len(v.ordered)-maxFingerprints:], -1)
		defer f.renewContinuityLocked() // The record is about to shrink, which must not look like a restore.
	}
	if f.saveAll(sync) != nil {
		select {
		case f.failed <- struct{}{}:
		default:
		}
	}
}

// keepSaving tries again to save fingerprints that could not be saved, as on a full disk, until ctx ends.
func (f *fingerprints) keepSaving(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.failed:
		}
		err := f.flush()
		if err != nil {
			f.log.Warn("cannot yet record which version of the model gave a reply", "error", err)
		}
		for err != nil && ctxtime.Sleep(ctx, saveRetryPause) {
			err = f.flush()
		}
	}
}

func (f *fingerprints) flush() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saveAll(true)
}

// saveAll writes what the files lack. The caller must hold f.mu.
func (f *fingerprints) saveAll(sync bool) error {
	defer f.markWhetherBehind()
	if f.private {
		return f.unrecorded.save()
	}
	if len(f.byVersion) == 0 {
		return nil
	}
	err := f.load()
	for version, v := range f.byVersion {
		if f.unread == nil || f.unread[version] || v.saved == len(v.ordered) {
			continue
		}
		failure := f.save(version, v, sync)
		v.saved = len(v.ordered)
		if failure != nil {
			v.saved = -1
		}
		err = errors.Join(err, failure)
	}
	return err
}

func (f *fingerprints) save(version string, v *versionPrints, sync bool) error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(f.dir, version)
	if v.saved < 0 {
		return durable.WriteFile(path, encodePrints(v.ordered), 0o600)
	}
	file, err := durable.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encodePrints(v.ordered[v.saved:]))
	if err == nil && sync {
		err = file.Sync()
	}
	if isNew := v.saved == 0; err == nil && isNew {
		err = errors.Join(durable.SyncDir(f.dir), durable.SyncDir(filepath.Dir(f.dir)))
	}
	return errors.Join(err, file.Close())
}

// load reads the files that have not been read yet. The caller must hold f.mu.
func (f *fingerprints) load() (failures error) {
	if f.unread == nil {
		entries, err := durable.ReadDir(f.dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		f.unread = make(map[string]bool)
		for _, entry := range entries {
			if !entry.IsDir() && filepath.Ext(entry.Name()) != durable.TempSuffix {
				f.unread[entry.Name()] = true
			}
		}
	}
	for version := range f.unread {
		raw, err := durable.ReadFile(filepath.Join(f.dir, version))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
			continue
		}
		var ordered []fingerprint
		for ; len(raw) >= fingerprintBytes; raw = raw[fingerprintBytes:] {
			ordered = append(ordered, fingerprint(raw))
		}
		v := newVersionPrints(ordered, len(ordered))
		if len(raw) > 0 {
			v.saved = -1 // A crash has left part of a fingerprint at the end.
		}
		if added := f.byVersion[version]; added != nil {
			v.add(added.ordered)
		}
		f.byVersion[version] = v
		delete(f.unread, version)
	}
	return failures
}

func encodePrints(prints []fingerprint) (raw []byte) {
	for _, p := range prints {
		raw = append(raw, p[:]...)
	}
	return raw
}
