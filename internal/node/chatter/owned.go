package chatter

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Every user of the machine may chat, but the cache belongs to the owner, who is the user that runs the chatter. A model
// is the owner's once the owner has chatted with it, pulled it, imported it or exported it. A guest's chat with one model evicts
// nothing of the owner's other models, nor of the owner's other versions of that one.

// ownedDir is the folder, within the chatter's, that has an empty file for each of the owner's models in any swarm.
const ownedDir = "owned"

// guestSuffix ends the name of a file in ownedDir which says only that a guest has chatted with the model.
const guestSuffix = ".guest"

// guestsMarkedFile, in ownedDir, says that guests' chats have left such files. An earlier version marked only the owner's models.
const guestsMarkedFile = "guests-marked"

// watchingFile, in ownedDir, was left by 9144a3cb, which also put some text in watchedFile. If the text is gone, a still earlier
// version has run since, which may not have marked what the owner did. This version writes neither.
const (
	watchingFile = "watching"
	watchedFile  = "format-2"
)

type guestKey struct{}

// AsGuest returns the context for a chat that does not come from the owner.
func AsGuest(ctx context.Context) context.Context { return context.WithValue(ctx, guestKey{}, true) }

// IsGuest reports whether a context comes from AsGuest.
func IsGuest(ctx context.Context) bool { return ctx.Value(guestKey{}) != nil }

// ownedModels knows which models are the owner's. It is safe for concurrent use.
type ownedModels struct {
	dataDir string
	store   *store.Store
	// ownerChats is false if the folder is that of a service's own user.
	ownerChats bool

	// loading guards loaded. It is not mu, which the store's callers take while the store is locked.
	loading sync.Mutex
	loaded  bool

	mu sync.Mutex
	// models has the owner's models that have been used since the start, and the others too once loaded is true.
	models []*manifest.Manifest
}

// newOwnedModels takes the models that an earlier version of Kestrel left in the folder to be the owner's. A service's own user
// does not chat, so there a model counts only if it is whole, as after a pull.
func newOwnedModels(cfg *Config) *ownedModels {
	o := &ownedModels{dataDir: cfg.DataDir, store: cfg.Store, ownerChats: !cfg.OwnedByService}
	dir := filepath.Join(cfg.DataDir, ownedDir)
	text, _ := os.ReadFile(filepath.Join(cfg.DataDir, watchedFile)) // If it cannot be read, models may be spared needlessly.
	wentBack := len(text) == 0 && exists(filepath.Join(dir, watchingFile))
	switch {
	case os.Mkdir(dir, 0o700) == nil || wentBack:
		if !o.adoptAll() && wentBack {
			return o // The next start tries again.
		}
	case !exists(filepath.Join(dir, guestsMarkedFile)):
		o.noteEarlierGuests()
	}
	durable.CreateEmpty(filepath.Join(dir, guestsMarkedFile))
	_ = os.Remove(filepath.Join(dir, watchingFile)) // If it stays, models may be spared needlessly.
	return o
}

// adoptAll makes each model that the owner may have used the owner's, and reports whether it could list them all.
func (o *ownedModels) adoptAll() bool {
	models, err := swarmdir.InUse(o.dataDir, "")
	for _, m := range models {
		ownerMayHaveChatted := o.ownerChats && slices.ContainsFunc(m.HashesOf(allSlices(m)), o.store.Imports.Knows)
		if ownerMayHaveChatted || o.isWhole(m) {
			o.add(m)
		}
	}
	return err == nil
}

// noteEarlierGuests takes each model that an earlier version has not marked as the owner's to be the guests'.
func (o *ownedModels) noteEarlierGuests() {
	models, _ := swarmdir.InUse(o.dataDir, "") // A model that is missed may be spared needlessly.
	for _, m := range models {
		if !exists(o.path(m)) && slices.ContainsFunc(m.HashesOf(allSlices(m)), o.store.Imports.Knows) {
			o.noteGuest(m)
		}
	}
}

func (o *ownedModels) isWhole(m *manifest.Manifest) bool {
	return !slices.ContainsFunc(allSlices(m), func(i int) bool { return !o.store.Imports.Knows(m.Slice(i).Hash) })
}

// noteGuest records that guests' chats may fetch all of a model. If that fails, the model may be spared needlessly.
func (o *ownedModels) noteGuest(m *manifest.Manifest) {
	if !exists(o.path(m) + guestSuffix) {
		durable.CreateEmpty(o.path(m) + guestSuffix)
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (o *ownedModels) path(m *manifest.Manifest) string {
	return filepath.Join(o.dataDir, ownedDir, m.Hash().String())
}

func (o *ownedModels) add(m *manifest.Manifest) {
	_ = durable.Touch(o.path(m)) // If this fails, the next use of the model tries again.
	o.mu.Lock()
	defer o.mu.Unlock()
	if !slices.ContainsFunc(o.models, isVersion(m)) {
		o.models = append(o.models, m)
	}
}

func (o *ownedModels) remove(m *manifest.Manifest) {
	_ = os.Remove(o.path(m)) // A file that stays only protects weights that guests fetch later.
	_ = os.Remove(o.path(m) + guestSuffix)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.models = slices.DeleteFunc(o.models, isVersion(m))
}

// sparedFrom returns the slices that a guest's chat with m must not evict. It may always evict again those that
// it has yet to fetch, which are given by their indexes.
func (o *ownedModels) sparedFrom(m *manifest.Manifest, missing []int) (pager.Spared, error) {
	if err := o.load(); err != nil {
		return nil, fmt.Errorf("cannot tell which models belong to the user who runs this kestrel: %w", err)
	}
	o.noteGuest(m)
	toFetch := make(map[manifest.Hash]bool)
	for _, hash := range m.HashesOf(missing) {
		toFetch[hash] = true
	}
	return func(slice manifest.Hash) bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return slices.ContainsFunc(o.models, func(owned *manifest.Manifest) bool {
			sharedByChats := toFetch[slice] || owned.Hash() == m.Hash()
			return owned.Contains(slice) && !sharedByChats
		})
	}, nil
}

// load finds the owner's models that have not been used since the start. An earlier version leaves no mark, nor may a full
// disk, so a model that somebody has used although no guest has chatted with it is the owner's too.
func (o *ownedModels) load() error {
	o.loading.Lock()
	defer o.loading.Unlock()
	if o.loaded {
		return nil
	}
	models, err := swarmdir.InUse(o.dataDir, "")
	marked := slices.DeleteFunc(slices.Clone(models), func(m *manifest.Manifest) bool {
		return !exists(o.path(m)) && !exists(o.path(m)+guestSuffix)
	})
	for _, m := range models {
		usedWithoutMark := !exists(o.path(m)+guestSuffix) && (o.isWhole(m) || (o.ownerChats && o.hasExpertBeyond(m, marked)))
		if exists(o.path(m)) || usedWithoutMark {
			o.add(m)
		}
	}
	o.loaded = err == nil
	return err
}

// hasExpertBeyond reports whether the store has an expert of m that none of the others has.
func (o *ownedModels) hasExpertBeyond(m *manifest.Manifest, others []*manifest.Manifest) bool {
	dense := m.DenseSlices()
	return slices.ContainsFunc(allSlices(m), func(i int) bool {
		hash := m.Slice(i).Hash
		return o.store.Imports.Knows(hash) && !inventory.AnyContains(others, hash) && !slices.Contains(dense, i)
	})
}

func isVersion(m *manifest.Manifest) func(*manifest.Manifest) bool {
	return func(other *manifest.Manifest) bool { return other.Hash() == m.Hash() }
}

// markOwned records that the owner wants a model's weights.
func (c *Chatter) markOwned(m *manifest.Manifest) {
	c.cfg.Metadata.MarkInUse(m)
	c.owned.add(m)
}

// beginUse records that a chat is about to use a model, and returns the context for its downloads.
func (c *Chatter) beginUse(ctx context.Context, m *manifest.Manifest) (context.Context, error) {
	c.cfg.BeforeChat()
	ctx = pager.NotingWait(ctx)
	if !IsGuest(ctx) {
		c.markOwned(m)
		return ctx, nil
	}
	c.cfg.Metadata.MarkInUse(m)
	spared, err := c.owned.sparedFrom(m, c.disk.missing(m, allSlices(m)))
	return pager.Sparing(ctx, spared), err
}
