package chatter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// A slice is deleted only because a manifest that the user is removing names it, and never because no manifest does:
// that manifest may merely be unreadable. The manifests themselves stay, so that a file can be imported later.

// Remove deletes the slices of every version of a model, or of one version if model is NAME@VERSION. It keeps the
// slices that another model or version on this machine has too, even one of another swarm.
func (c *Chatter) Remove(ctx context.Context, model string) (freedBytes int64, err error) {
	if len(c.resolver.versions(model)) == 0 {
		if _, err := c.resolver.choose(ctx, model); err != nil {
			return 0, err
		}
	}
	removed := c.resolver.versions(model)
	others, err := c.otherModels(c.cfg.Metadata.All(), removed)
	if err != nil {
		return 0, err
	}
	return c.remove(removed, slices.DeleteFunc(others, func(m *manifest.Manifest) bool { return !c.isHere(m, removed) }))
}

// isHere reports whether a model counts as being on this machine. It does unless it has slices that the removed models
// lack, and none of those has been fetched.
func (c *Chatter) isHere(m *manifest.Manifest, removed []*manifest.Manifest) bool {
	own := slices.DeleteFunc(m.HashesOf(allSlices(m)), func(h manifest.Hash) bool { return inventory.AnyContains(removed, h) })
	return len(own) == 0 || c.cfg.Store.Has(m.Slice(0).Hash) || slices.ContainsFunc(own, c.cfg.Store.Knows)
}

// Prune deletes the slices of the versions that the operator has replaced or withdrawn. It keeps those that a listed
// model or another swarm has too.
func (c *Chatter) Prune(ctx context.Context) (freedBytes int64, err error) {
	if _, err := c.List(ctx); err != nil {
		return 0, err
	}
	// The listed models' manifests say which slices they share with the retired ones, so all of them are needed, and
	// all from one catalogue.
	for {
		changed := c.cfg.Metadata.Changed()
		missing := c.cfg.Metadata.Missing()
		listed := c.cfg.Metadata.Models()
		retired := c.cfg.Metadata.All()
		for _, entry := range missing {
			if _, err := c.resolver.currentManifest(ctx, entry.Name); err != nil {
				return 0, err
			}
		}
		select {
		case <-changed:
			continue
		default:
		}
		others, err := c.otherModels(nil, nil)
		if err != nil {
			return 0, err
		}
		retired = retired[len(listed):]
		// If a retired version was in use, the listed one takes its place, although it may have been removed once.
		inUse := slices.DeleteFunc(slices.Clone(retired), c.cfg.Metadata.Removed)
		for _, m := range inUse {
			c.cfg.Metadata.MarkInUse(m)
		}
		return c.remove(retired, append(others, listed...))
	}
}

// otherModels returns the models whose weights the user has not removed: those among this swarm's, and those of other
// swarms. It leaves out the ones that are being removed now.
func (c *Chatter) otherModels(among, removed []*manifest.Manifest) ([]*manifest.Manifest, error) {
	others, err := swarmdir.InUse(c.cfg.DataDir, c.cfg.SwarmDir)
	if err != nil {
		return nil, fmt.Errorf("nothing was deleted, because another swarm's models may share these weights, and their list cannot be read: %w", err)
	}
	for _, m := range among {
		if !slices.Contains(removed, m) && !c.cfg.Metadata.Removed(m) {
			others = append(others, m)
		}
	}
	return others, nil
}

// remove deletes the slices that some models have, unless one of the kept models has them too.
func (c *Chatter) remove(removed, kept []*manifest.Manifest) (freedBytes int64, err error) {
	doomed := make(map[manifest.Hash]bool)
	for _, m := range removed {
		for i := range m.Len() {
			if hash := m.Slice(i).Hash; !inventory.AnyContains(kept, hash) {
				doomed[hash] = true
			}
		}
	}
	chatErr := c.models.whileUnloaded(func() {
		c.idle.forget(removed...)
		freedBytes, err = c.cfg.Store.Delete(doomed)
		for _, m := range removed {
			if err == nil {
				err = c.cfg.Metadata.MarkRemoved(m)
			}
		}
	})
	switch {
	case errors.Is(err, store.ErrInUse):
		return 0, errors.New("a pull, an import or an export of these weights is in progress; try again when it has ended")
	case err != nil:
		return freedBytes, fmt.Errorf("cannot delete the weights: %w", err)
	}
	return freedBytes, chatErr
}
