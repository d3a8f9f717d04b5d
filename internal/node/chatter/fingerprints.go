package chatter

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// maxFingerprints is how many fingerprints each version keeps at least, which is enough for 20,000 replies. A version
// has its own, so chats with a new version never push out those of the one that it replaced.
const maxFingerprints = 1 << 18

const fingerprintBytes = len(fingerprint{})

// fingerprints remembers which version of a model left each fingerprint. It is safe for concurrent use.
type fingerprints struct {
	// dir has a file for each version, which lists its fingerprints, oldest first.
	dir string
	// private means that new fingerprints stay in memory, since one could confirm a guess at a conversation.
	private bool
	log     *slog.Logger

	mu sync.Mutex
	// byVersion is nil until it is first needed. Its keys are the VERSION of NAME@VERSION.
	byVersion map[string]*versionPrints
	// held has fingerprints that count only while their replies are under way.
	held map[*trail][]fingerprint
}

// hold replaces the fingerprints that count while a reply is under way.
func (f *fingerprints) hold(t *trail, prints []fingerprint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held == nil {
		f.held = make(map[*trail][]fingerprint)
	}
	f.held[t] = prints
	if prints == nil {
		delete(f.held, t)
	}
}

// versionPrints holds one version's fingerprints.
type versionPrints struct {
	ordered []fingerprint
	has     map[fingerprint]bool
	// stale means that the version's file must be written afresh, since adding to it would not make it right.
	stale bool
}

func newVersionPrints(ordered []fingerprint) *versionPrints {
	v := &versionPrints{ordered: ordered, has: make(map[fingerprint]bool, len(ordered))}
	for _, p := range ordered {
		v.has[p] = true
	}
	return v
}

// find returns the versions that left the first of the clues that any version left.
func (f *fingerprints) find(clues []fingerprint) (versions []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, clue := range clues {
		for version, prints := range f.all() {
			if prints.has[clue] {
				versions = append(versions, version)
			}
		}
		for t, prints := range f.held {
			if slices.Contains(prints, clue) {
				versions = append(versions, t.version)
			}
		}
		if len(versions) > 0 {
			break
		}
	}
	slices.Sort(versions)
	return versions
}

// add records that a version left some fingerprints. With sync, they and the earlier ones survive a power cut.
func (f *fingerprints) add(version string, sync bool, prints ...fingerprint) {
	if len(prints) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	v := f.all()[version]
	if v == nil {
		v = newVersionPrints(nil)
	}
	v.ordered = append(v.ordered, prints...)
	for _, p := range prints {
		v.has[p] = true
	}
	if len(v.ordered) > maxFingerprints+maxFingerprints/4 {
		v = newVersionPrints(slices.Clone(v.ordered[len(v.ordered)-maxFingerprints:]))
		v.stale = true
	}
	f.byVersion[version] = v
	if f.private {
		return
	}
	err := f.save(version, v, prints, sync)
	if err != nil && !v.stale {
		f.log.Warn("cannot record which version of the model gave a reply, so after a restart its conversation may go on with a newer one", "error", err)
	}
	v.stale = err != nil
}

func (f *fingerprints) save(version string, v *versionPrints, added []fingerprint, sync bool) error {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(f.dir, version)
	if v.stale {
		return durable.WriteFile(path, encodePrints(v.ordered), 0o600)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encodePrints(added))
	if err == nil && sync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// all returns every version's fingerprints, and reads them from the disk the first time. The caller must hold f.mu.
func (f *fingerprints) all() map[string]*versionPrints {
	if f.byVersion != nil {
		return f.byVersion
	}
	f.byVersion = make(map[string]*versionPrints)
	entries, failed := os.ReadDir(f.dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == durable.TempSuffix {
			continue
		}
		raw, err := os.ReadFile(filepath.Join(f.dir, entry.Name()))
		failed = errors.Join(failed, err)
		var ordered []fingerprint
		for ; len(raw) >= fingerprintBytes; raw = raw[fingerprintBytes:] {
			ordered = append(ordered, fingerprint(raw))
		}
		v := newVersionPrints(ordered)
		v.stale = err == nil && len(raw) > 0 // A crash has left part of a fingerprint at the end.
		f.byVersion[entry.Name()] = v
	}
	if failed != nil && !errors.Is(failed, fs.ErrNotExist) {
		f.log.Warn("cannot read which versions of models gave earlier replies, so their conversations may go on with newer ones", "error", failed)
	}
	return f.byVersion
}

func encodePrints(prints []fingerprint) (raw []byte) {
	for _, p := range prints {
		raw = append(raw, p[:]...)
	}
	return raw
}
