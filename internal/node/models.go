package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// catalogTimeout is within the ten seconds that chat front ends wait for a list of models.
const catalogTimeout = 8 * time.Second

// What may have become of a version that the catalogue no longer lists.
const (
	Replaced  = "replaced"
	Withdrawn = "withdrawn"
	Disowned  = "disowned" // only a stolen key vouches for it, so its bare name never stands for it
)

// Model describes a published model, and how much of it is on this machine.
type Model struct {
	catalog.Model
	Version     string `json:"version"`
	Retired     string `json:"retired,omitzero"` // Replaced, Withdrawn, Disowned, or empty for a listed model
	Layers      int    `json:"layers,omitzero"`  // this and Experts are known once the manifest has been fetched
	Experts     int    `json:"experts,omitzero"`
	LocalSlices int    `json:"local_slices"`
	LocalBytes  int64  `json:"local_bytes"`
	Loaded      bool   `json:"loaded,omitzero"`      // an engine is kept ready for it
	IdleGoal    Goal   `json:"idle_goal,omitzero"`   // what of it is fetched while the link is idle
	IdleHalted  string `json:"idle_halted,omitzero"` // why that is not going on just now
}

// Ref returns what a user types to get this very version.
func (m Model) Ref() string {
	if m.Retired == "" {
		return m.Name
	}
	return m.Name + "@" + m.Version
}

// List returns the catalogue's models, and then the retired versions that have slices here.
// Offline, the catalogue is the last that it heard of.
func (n *Node) List(ctx context.Context) ([]Model, error) {
	timeout := time.After(catalogTimeout)
	if paused := n.Paused(); paused != nil && n.metadata.Catalog().Version == 0 {
		return nil, fmt.Errorf("this machine has no list of models yet: %w", paused)
	}
	n.freshen(ctx)
	for changed := n.metadata.Changed(); n.metadata.Catalog().Version == 0; changed = n.metadata.Changed() {
		if err := n.trackers.ShutOut(); err != nil {
			return nil, err
		}
		select {
		case <-changed:
		case <-time.After(time.Second / 4):
		case <-timeout:
			return nil, errors.New("no tracker has sent the list of models; `kestrel doctor` may tell why")
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	models := []Model{}
	for _, entry := range n.metadata.Catalog().Models {
		model := Model{Model: entry, Version: versionOf(entry.Manifest)}
		if m, ok := n.metadata.Model(entry.ID()); ok && n.store != nil {
			model = n.describe(m)
		}
		models = append(models, model)
	}
	if n.store == nil {
		return models, nil
	}
	for _, r := range n.metadata.Retired() {
		if model := n.describe(r.Manifest); model.LocalSlices > 0 {
			models = append(models, model)
		}
	}
	return models, nil
}

// Show describes one model, fetching its manifest if need be.
func (n *Node) Show(ctx context.Context, model string) (Model, error) {
	m, err := n.choose(ctx, model)
	if err != nil {
		return Model{}, err
	}
	return n.describe(m), nil
}

func (n *Node) describe(m *manifest.Manifest) Model {
	model := Model{Model: catalog.Entry(m), Version: versionOf(m.Hash()), Layers: m.Layers(), Experts: m.Experts()}
	entry, _ := n.metadata.Catalog().Named(m.Name())
	model.About, model.Loaded = entry.About, n.models.has(m.ID())
	if n.listed(m) {
		model.URL = entry.URL
	} else {
		model.Retired = n.fate(m)
	}
	for i := range m.Len() {
		if slice := m.Slice(i); n.store.Has(slice.Hash) {
			model.LocalSlices++
			model.LocalBytes += int64(slice.Bytes)
		}
	}
	if n.idle != nil {
		model.IdleGoal, model.IdleHalted = n.IdleGoal(m)
	}
	return model
}
