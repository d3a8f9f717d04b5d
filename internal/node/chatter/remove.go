package chatter

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A slice is deleted only because a manifest that the user is removing names it, and never because no manifest does:
// that manifest may merely be unreadable. The manifests themselves stay, so that a file can be imported later.

// Remove deletes the slices of every version of a model, or of one version if model is NAME@VERSION. It keeps the
// slices that another model or version on this machine has too, even one of another swarm, and those that the
// listed version shares with a replaced one.
func (c *Chatter) Remove(ctx context.Context, model string) (freedBytes int64, err error) {
	if len(c.resolver.stored(model)) == 0 {
		strays := c.keeper.matching(model)
		if len(strays) > 0 && namesVersion(model) {
			return c.removeStrays(strays)
		}
		if _, err := c.resolver.choose(ctx, model); err != nil && len(strays) > 0 {
			return 0, fmt.Errorf("%w; this machine keeps another swarm's model of that name, which `kestrel rm %s` deletes", err, inventory.FullName(strays[0]))
		} else if err != nil {
			return 0, err
		}
	}
	if namesVersion(model) {
		c.cfg.Inventory.Freshen(ctx) // The version may have been replaced since this machine last heard.
	}
	removed := c.resolver.stored(model)
	others, err := c.otherModels(c.cfg.Metadata.All(), removed)
	if err != nil {
		return 0, err
	}
	kept := slices.DeleteFunc(others, func(m *manifest.Manifest) bool { return !removal{c.cfg.Store, removed}.isHere(m) })
	if namesVersion(model) {
		listed, err := c.replacements(ctx, removed)
		if err != nil {
			return 0, err
		}
		return c.removeRetired(ctx, removed, append(kept, listed...))
	}
	return c.remove(removed, kept)
}

// removeStrays removes kept versions of other swarms, whose folders may be gone.
func (c *Chatter) removeStrays(strays retain.Kept) (freedBytes int64, err error) {
	others, err := c.otherModels(c.cfg.Metadata.All(), nil)
	if err != nil {
		return 0, err
	}
	kept := slices.DeleteFunc(others, func(m *manifest.Manifest) bool { return strays.Has(m) || !removal{c.cfg.Store, strays}.isHere(m) })
	if freedBytes, err = c.remove(strays, kept); err != nil {
		return freedBytes, err
	}
	for _, root := range swarmdir.Swarms(c.cfg.DataDir, c.cfg.Metadata.Catalog().Root) {
		if library := swarmdir.Open(c.cfg.DataDir, root); library != nil {
			for _, m := range slices.DeleteFunc(library.All(), func(m *manifest.Manifest) bool { return !strays.Has(m) }) {
				err = errors.Join(err, library.MarkRemoved(m))
			}
		}
	}
	return freedBytes, err
}

// replacements returns the listed versions that have taken the place of some removed ones, and that the user has not
// removed too. It fetches their manifests if need be.
func (c *Chatter) replacements(ctx context.Context, removed []*manifest.Manifest) (listed []*manifest.Manifest, _ error) {
	for _, old := range removed {
		if _, named := c.cfg.Metadata.Catalog().Named(old.Name()); !named || c.cfg.Inventory.Listed(old) {
			continue
		}
		next, err := c.resolver.listedManifest(ctx, old.Name())
		if err != nil {
			return nil, fmt.Errorf("nothing was deleted, because the current version may share these weights; try again, or remove every version with `kestrel rm %s`: %w", old.Name(), err)
		}
		if !c.cfg.Metadata.Removed(old) || !c.cfg.Metadata.Removed(next) {
			listed = append(listed, next)
		}
	}
	return listed, nil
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
		retired = slices.DeleteFunc(retired[len(listed):], func(m *manifest.Manifest) bool {
			reinstated := c.cfg.Metadata.Reinstated(m.Hash())
			if reinstated {
				others = append(others, m)
			}
			return reinstated
		})
		// If a retired version was in use, the listed one takes its place, although it may have been removed once.
		inUse := slices.DeleteFunc(slices.Clone(retired), c.cfg.Metadata.Removed)
		for _, m := range inUse {
			c.cfg.Metadata.MarkInUse(m)
		}
		listed = slices.DeleteFunc(slices.Clone(listed), c.cfg.Metadata.Removed)
		return c.removeRetired(ctx, retired, append(others, listed...))
	}
}

// removeRetired is like remove, but first lets each removed version hand over to a kept one that has mostly the same
// weights. That one takes over a download in the background, and is kept if the removed one was. It also gets its header, which is all that it lacks after
// a change of the chat template, so that the machine can still chat offline.
func (c *Chatter) removeRetired(ctx context.Context, removed, kept []*manifest.Manifest) (freedBytes int64, err error) {
	var heirs []*manifest.Manifest
	for _, old := range removed {
		next, here := c.cfg.Metadata.Named(old.Name())
		if !here || !slices.ContainsFunc(kept, isVersion(next)) || c.cfg.Metadata.Removed(old) || !mostlySame(old, next) {
			continue
		}
		if c.cfg.Store.Cache.Kept().Has(old) {
			if err := c.keeper.keep(next); err != nil {
				return 0, fmt.Errorf("nothing was deleted: %w", err)
			}
		}
		c.idle.change(func(i *idler) { i.goals.follow(old.ID(), next.ID()) })
		if len(c.disk.missing(old, old.DenseSlices())) == 0 {
			c.markOwned(next)
			heirs = append(heirs, next)
		}
	}
	// On a full disk the headers fit only once the old ones are gone.
	headerErr := c.fetchHeaders(ctx, heirs)
	if headerErr != nil && (!errors.Is(headerErr, store.ErrFull) || !c.makesRoomFor(heirs, removed, kept)) {
		return 0, fmt.Errorf("nothing was deleted, because no version would then run offline; try again with the network and more room, or remove every version with `kestrel rm MODEL`: %w", headerErr)
	}
	freedBytes, err = c.remove(removed, kept)
	if err == nil && headerErr != nil {
		if err := c.fetchHeaders(ctx, heirs); err != nil {
			return freedBytes, fmt.Errorf("the old weights are deleted, but the new version will not run offline until you pull it: %w", err)
		}
	}
	return freedBytes, err
}

// makesRoomFor reports whether a removal leaves room for the dense slices that some models lack.
func (c *Chatter) makesRoomFor(models, removed, kept []*manifest.Manifest) bool {
	roomBytes := max(c.cfg.Store.Room.SpareBytes(), 0) + c.cfg.Store.Room.WholeBytes(func(h manifest.Hash) bool {
		return inventory.AnyContains(removed, h) && !inventory.AnyContains(kept, h)
	})
	for _, m := range models {
		roomBytes -= bytesOf(m, c.disk.missing(m, m.DenseSlices()))
	}
	return roomBytes >= 0
}

// fetchHeaders stores the slices that hold some models' headers, and evicts nothing for them.
func (c *Chatter) fetchHeaders(ctx context.Context, models []*manifest.Manifest) error {
	for _, m := range models {
		var headers []manifest.Hash
		_, err := m.ReadHeaders(func(i int) ([]byte, error) {
			headers = append(headers, m.Slice(i).Hash)
			if err := c.fetcher.fetch(ctx, wire.ClassDemand, false, m.RefsOf([]int{i})); err != nil {
				return nil, err
			}
			return c.fetcher.readSlice(ctx, m, i, nil)
		})
		if err == nil {
			err = c.cfg.Store.Save(ctx, headers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// otherModels returns the models whose weights the user has not removed: those among this swarm's, and those of other
// swarms. It leaves out the ones that are being removed now.
func (c *Chatter) otherModels(among, removed []*manifest.Manifest) ([]*manifest.Manifest, error) {
	others, err := swarmdir.InUse(c.cfg.DataDir, c.cfg.SwarmDir)
	if err != nil {
		return nil, fmt.Errorf("nothing was deleted, because another swarm's models may share these weights, and their list cannot be read: %w", err)
	}
	for _, m := range among {
		if !slices.ContainsFunc(removed, isVersion(m)) && !c.cfg.Metadata.Removed(m) {
			others = append(others, m)
		}
	}
	return others, nil
}

// clearStaleRemovals takes back the removal of each model that an earlier version of Kestrel has fetched again, since that
// leaves the mark. Such a model can start, and has slices here that no model in use has, which its removal had deleted.
func (c *Chatter) clearStaleRemovals() {
	for _, m := range c.cfg.Metadata.All() {
		if !c.cfg.Metadata.Removed(m) || len(c.disk.missing(m, m.DenseSlices())) > 0 {
			continue
		}
		inUse, _ := swarmdir.InUse(c.cfg.DataDir, "") // A model that is missed only has more weights kept.
		cameBack := func(h manifest.Hash) bool { return c.cfg.Store.Has(h) && !inventory.AnyContains(inUse, h) }
		if slices.ContainsFunc(m.HashesOf(allSlices(m)), cameBack) {
			c.cfg.Metadata.MarkInUse(m)
		}
	}
}

// remove deletes the slices that some models have, unless one of the kept models has them too.
func (c *Chatter) remove(removed, kept []*manifest.Manifest) (freedBytes int64, err error) {
	removed, kept = withProjectors(removed, kept)
	doomed := make(map[manifest.Hash]bool)
	for _, m := range removed {
		for i := range m.Len() {
			if hash := m.Slice(i).Hash; !inventory.AnyContains(kept, hash) {
				doomed[hash] = true
			}
		}
	}
	// Another swarm may have the very same version.
	givenUp := slices.DeleteFunc(slices.Clone(removed), func(m *manifest.Manifest) bool { return slices.ContainsFunc(kept, isVersion(m)) })
	chatErr := c.models.whileUnloaded(func() {
		_ = c.idle.forgetAfter(func() error { // The marks must be there before a preload can start again.
			if freedBytes, err = c.cfg.Store.Cache.Remove(doomed, givenUp...); err != nil {
				return err
			}
			freedBytes += removal{c.cfg.Store, removed}.dropDoubles(kept, givenUp)
			for _, m := range removed {
				if slices.Contains(givenUp, m) {
					c.owned.remove(m)
					err = c.keeper.stopKeeping(m)
				}
				if err = errors.Join(err, c.cfg.Metadata.MarkRemoved(m), llama.RemoveSavedContexts(c.contextsDir(), m)); err != nil {
					break
				}
			}
			return nil
		}, removed)
	})
	switch {
	case errors.Is(err, store.ErrInUse):
		return 0, errors.New("a pull, an import or an export of these weights is in progress; try again when it has ended")
	case err != nil:
		return freedBytes, fmt.Errorf("cannot delete the weights: %w", err)
	}
	return freedBytes, chatErr
}
