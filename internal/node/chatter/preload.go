package chatter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
)

// A chatter may fetch and serve a model that the operator has only staged. No chat can get such a version, because chats choose
// among metadata.Store.Versions, which has it only from its release. See journal/preloading.md.

// A finder returns the version of a model that a user means by NAME or NAME@VERSION.
type finder func(ctx context.Context, model string) (*manifest.Manifest, error)

// orStaged returns a finder for downloads. It gives the staged version for NAME@staged, for its NAME@VERSION, and for a NAME
// that has no released version. It leaves the rest to find.
func (r resolver) orStaged(find finder) finder {
	return func(ctx context.Context, model string) (*manifest.Manifest, error) {
		name, version, _ := strings.Cut(model, "@")
		for {
			changed := r.cfg.Metadata.Changed()
			r.cfg.Inventory.Freshen(ctx)
			catalog := r.cfg.Metadata.Catalog()
			entry, staged := catalog.StagedNamed(name)
			_, released := catalog.Named(name)
			meansStaged := version == inventory.Staged || inventory.IsVersion(entry.Manifest, version) || (model == name && !released)
			if staged && meansStaged {
				return r.listedManifest(ctx, catalog.ManifestKey(entry))
			}
			m, err := find(ctx, model)
			select {
			case <-changed: // The first catalogue may have come only now.
				if errors.Is(err, trackerclient.ErrUnknownModel) {
					continue
				}
			default:
			}
			return m, err
		}
	}
}

// stored is like versions, but also returns the versions that have not been released.
func (r resolver) stored(model string) []*manifest.Manifest {
	name, version, namesOne := strings.Cut(model, "@")
	if entry, staged := r.cfg.Metadata.Catalog().StagedNamed(name); staged && version == inventory.Staged {
		version = inventory.VersionOf(entry.Manifest) // An earlier version may have been staged again.
		model = name + "@" + version
	}
	return append(r.versions(model), slices.DeleteFunc(r.cfg.Inventory.Unreleased(), func(m *manifest.Manifest) bool {
		matches := !namesOne || inventory.IsVersion(m.Hash(), version) || version == r.cfg.Inventory.Fate(m)
		return m.Name() != name || !matches
	})...)
}

// explainUnreleased adds to the error for an unknown model that this machine has preloaded it, if that is so.
func (r resolver) explainUnreleased(model string, err error) error {
	if !errors.Is(err, trackerclient.ErrUnknownModel) || len(r.versions(model)) > 0 {
		return err
	}
	if stored := r.stored(model); len(stored) > 0 {
		return fmt.Errorf("%w: the operator has %s it, and a model answers only after its release", err, r.cfg.Inventory.Fate(stored[0]))
	}
	return err
}

// preload fetches each version that the operator stages under a name, until ctx ends. It goes on with one that is released meanwhile.
// Unlike fetchWhole it keeps nothing, and it leaves alone a version that the user has removed.
func (i *idler) preload(ctx context.Context, name string) {
	c := i.chatter
	for ctx.Err() == nil {
		changed := c.cfg.Metadata.Changed()
		catalog := c.cfg.Metadata.Catalog()
		i.mu.Lock()
		if entry, staged := catalog.StagedNamed(name); staged {
			i.preloading[name] = entry.ID()
		}
		id := i.preloading[name]
		i.mu.Unlock()
		var retry <-chan time.Time
		if entry, listed := catalog.Model(id); listed && !i.tryPreload(ctx, catalog.ManifestKey(entry)) {
			retry = time.After(idleRetry)
		} else {
			i.edit(func(i *idler) { delete(i.preloading, name) })
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// tryPreload tries once to fetch the rest of a version, and reports whether nothing is left to do.
func (i *idler) tryPreload(ctx context.Context, key string) (done bool) {
	c := i.chatter
	m, err := c.resolver.listedManifest(ctx, key)
	if err != nil || c.cfg.Metadata.Removed(m) {
		return err == nil
	}
	parts, err := c.resolver.partsOf(ctx, m)
	done = err == nil || errors.Is(err, trackerclient.ErrUnknownModel)
	for _, part := range parts {
		if len(c.disk.missing(part, allSlices(part))) == 0 {
			continue
		}
		if c.cfg.Private && i.mayShowChats(part) {
			c.cfg.Log.Warn("a private machine does not preload this version, because its requests could show which weights its chats have used", "model", inventory.FullName(part))
			return true
		}
		c.fetcher.fetchIdly(ctx, part, c.fetcher.byPopularity(ctx, part))
		done = done && len(c.disk.missing(part, allSlices(part))) == 0
	}
	return done
}

// mayShowChats reports whether chats on this machine could have fetched some of a version's slices. Whoever is asked for the rest
// would learn which. The answer must not depend on which slices are here, since that too would show them.
func (i *idler) mayShowChats(m *manifest.Manifest) bool {
	c := i.chatter
	if len(c.resolver.versions(inventory.FullName(m))) > 0 {
		return true
	}
	others := slices.DeleteFunc(c.cfg.Metadata.All(), isVersion(m))
	return slices.ContainsFunc(m.HashesOf(allSlices(m)), func(h manifest.Hash) bool {
		return inventory.AnyContains(others, h) || c.cfg.Inventory.OfOtherSwarm(h)
	})
}
