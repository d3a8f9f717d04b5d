// Package inventory says which models a swarm has, and how much of each is on a volunteer's disk.
// Donors and chatters both use it.
package inventory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// catalogTimeout is how long List waits for a first catalogue. It is less than the ten seconds that chat programs wait
// for a list of models.
const catalogTimeout = 8 * time.Second

// Config holds the parts of a volunteer that an Inventory looks at.
type Config struct {
	Metadata *metadata.Store
	Store    *store.Store
	Trackers *standin.Client
	// Paused returns the reason why the volunteer may not use the network, or nil if it may.
	Paused func() error
	// OtherSwarms reads the manifests of the volunteer's other swarms. It is not called again once it has succeeded.
	OtherSwarms func() ([]*manifest.Manifest, error)
}

// Inventory compares a swarm's models with what is on a volunteer's disk. It is safe for concurrent use.
type Inventory struct {
	cfg Config
	// otherSwarms is nil until the other swarms' manifests have been read.
	otherSwarms atomic.Pointer[[]*manifest.Manifest]
}

// New returns an Inventory.
func New(cfg Config) *Inventory { return &Inventory{cfg: cfg} }

// List returns the catalogue's models, followed by the retired and the preloaded versions that have slices on the disk. It calls
// describe for each one whose manifest is here. If no tracker answers, it uses the last catalogue that it received.
func (inv *Inventory) List(ctx context.Context, describe func(*manifest.Manifest) Model) ([]Model, error) {
	timeout := time.After(catalogTimeout)
	if paused := inv.cfg.Paused(); paused != nil && inv.cfg.Metadata.Catalog().Version == 0 {
		return nil, fmt.Errorf("this machine has no list of models yet: %w", paused)
	}
	inv.Freshen(ctx)
	for changed := inv.cfg.Metadata.Changed(); inv.cfg.Metadata.Catalog().Version == 0; changed = inv.cfg.Metadata.Changed() {
		if err := inv.cfg.Trackers.ShutOut(); trackerclient.IsLasting(err) {
			return nil, err
		}
		select {
		case <-changed:
		case <-time.After(time.Second / 4):
		case <-timeout:
			return nil, cmp.Or(inv.cfg.Trackers.ShutOut(), errors.New("no tracker has sent the list of models; `kestrel doctor` may tell why"))
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	inv.cfg.Trackers.MeetDonors(ctx)
	models := []Model{}
	for _, entry := range inv.cfg.Metadata.Catalog().Models {
		model := Model{Model: entry, Version: VersionOf(entry.Manifest)}
		if m, ok := inv.cfg.Metadata.Model(entry.ID()); ok {
			model = describe(m)
		}
		models = append(models, model)
	}
	for _, r := range inv.cfg.Metadata.Retired() {
		if model := describe(r.Manifest); model.LocalSlices > 0 || model.IdleGoal == GoalWhole {
			models = append(models, model)
		}
	}
	for _, m := range inv.Unreleased() {
		if model := describe(m); (model.LocalSlices > 0 || model.IdleGoal != GoalNone) && !inv.cfg.Metadata.Removed(m) {
			models = append(models, model)
		}
	}
	return models, nil
}

// Unreleased returns the versions that a chatter knows only as staged or cancelled, and so cannot run.
func (inv *Inventory) Unreleased() []*manifest.Manifest {
	return slices.DeleteFunc(inv.cfg.Metadata.All(), inv.wasReleased)
}

func (inv *Inventory) wasReleased(m *manifest.Manifest) bool {
	return slices.ContainsFunc(inv.cfg.Metadata.Versions(m.Name()), func(version *manifest.Manifest) bool { return version.Hash() == m.Hash() })
}

// WithdrawnHere returns the names of the models that the catalogue no longer lists, and that have slices on the disk. It leaves
// out versions that were signed with a stolen key.
func (inv *Inventory) WithdrawnHere() (names []string) {
	for _, r := range inv.cfg.Metadata.Retired() {
		m := r.Manifest
		_, listed := inv.cfg.Metadata.Catalog().Named(m.Name())
		if !listed && !slices.Contains(names, m.Name()) && !inv.cfg.Metadata.Disowned(m.Hash()) && inv.Describe(m).LocalSlices > 0 {
			names = append(names, m.Name())
		}
	}
	return names
}

// Describe says what the catalogue says of one version of a model, and how much of it is on the disk.
func (inv *Inventory) Describe(m *manifest.Manifest) Model {
	model := Model{Model: catalog.Entry(m), Version: VersionOf(m.Hash()), Layers: m.Layers(), Experts: m.Experts()}
	entry, _ := inv.cfg.Metadata.Catalog().Named(m.Name())
	model.About = entry.About
	model.Facts.Architecture = m.Traits().Architecture
	model.Facts.Purpose = m.Traits().Purpose
	if inv.Listed(m) {
		model.URL = entry.URL
		model.Facts = cmp.Or(entry.Facts, model.Facts)
	} else {
		model.Retired = inv.Fate(m)
	}
	for i := range m.Len() {
		if slice := m.Slice(i); inv.cfg.Store.Imports.HasOrIsCopying(slice.Hash) {
			model.LocalSlices++
			model.LocalBytes += int64(slice.Bytes)
		}
	}
	return model
}

// Freshen waits a moment for the trackers to send a newer catalogue, or to confirm that this one is the newest.
func (inv *Inventory) Freshen(ctx context.Context) {
	inv.cfg.Metadata.RereadTheftMark()
	if inv.cfg.Paused() == nil {
		inv.cfg.Trackers.Freshen(ctx)
	}
}

// Listed reports whether the catalogue offers this version of a model.
func (inv *Inventory) Listed(m *manifest.Manifest) bool {
	return inv.cfg.Metadata.Catalog().IsReleased(m.ID())
}

// Obtainable reports whether the catalogue lists this version of a model, as released or as staged.
func (inv *Inventory) Obtainable(m *manifest.Manifest) bool {
	_, ok := inv.cfg.Metadata.Catalog().Model(m.ID())
	return ok
}

// Fate says what the operator has done with a version that is no longer listed: it returns a value for Model.Retired.
// It returns "" if only a thief's catalogue has left the version out.
func (inv *Inventory) Fate(m *manifest.Manifest) string {
	if !inv.wasReleased(m) {
		if inv.Obtainable(m) {
			return Staged
		}
		return Cancelled
	}
	if inv.cfg.Metadata.Disowned(m.Hash()) {
		return Disowned
	}
	if inv.cfg.Metadata.Reinstated(m.Hash()) {
		return ""
	}
	if _, replaced := inv.cfg.Metadata.Replaced(m.ID()); replaced {
		return Replaced
	}
	return Withdrawn
}

// OfOtherSwarm reports whether a slice may belong to another of the volunteer's swarms, all of which share one store.
// It returns true while their manifests cannot be read.
func (inv *Inventory) OfOtherSwarm(slice manifest.Hash) bool {
	if inv.otherSwarms.Load() == nil {
		models, err := inv.cfg.OtherSwarms()
		if err != nil {
			return true
		}
		inv.otherSwarms.Store(&models)
	}
	return AnyContains(*inv.otherSwarms.Load(), slice)
}

// AnyContains reports whether a slice is part of any of the models.
func AnyContains(models []*manifest.Manifest, slice manifest.Hash) bool {
	return slices.ContainsFunc(models, func(m *manifest.Manifest) bool { return m.Contains(slice) })
}

// Adopt takes whichever of the slices the same owner's other node has from that node's disk, and returns those that
// still have to be downloaded. If evict is true, other slices may be deleted to make room.
func (inv *Inventory) Adopt(ctx context.Context, refs []manifest.Ref, evict bool) (rest []manifest.Ref) {
	models := inv.cfg.Metadata.All() // Retired versions are included, since a donor may still have slices of one.
	return slices.DeleteFunc(slices.Clone(refs), func(ref manifest.Ref) bool {
		i := slices.IndexFunc(models, func(m *manifest.Manifest) bool { return m.ID() == ref.Model && int64(ref.Index) < int64(m.Len()) })
		return i >= 0 && ctx.Err() == nil && inv.cfg.Store.Sibling.Adopt(models[i].Slice(int(ref.Index)), evict)
	})
}
