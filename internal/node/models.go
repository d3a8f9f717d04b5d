package node

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// catalogTimeout is within the ten seconds that chat front ends wait for a list of models.
const catalogTimeout = 8 * time.Second

// Model describes a published model, and how much of it is on this machine.
type Model struct {
	catalog.Model
	Layers      int   `json:"layers,omitzero"` // this and Experts are known once the manifest has been fetched
	Experts     int   `json:"experts,omitzero"`
	LocalSlices int   `json:"local_slices"`
	LocalBytes  int64 `json:"local_bytes"`
}

// List returns the catalogue's models. Offline, those are the ones that it last heard of.
func (n *Node) List(ctx context.Context) ([]Model, error) {
	timeout := time.After(catalogTimeout)
	n.directory.Freshen(ctx)
	for changed := n.library.Changed(); n.library.Catalog().Version == 0; changed = n.library.Changed() {
		select {
		case <-changed:
		case <-timeout:
			return nil, errors.New("no tracker has sent the list of models; `kestrel doctor` may tell why")
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	models := []Model{}
	for _, entry := range n.library.Catalog().Models {
		model := Model{Model: entry}
		if m, ok := n.library.Model(entry.ID()); ok && n.store != nil {
			model = n.describe(m)
		}
		models = append(models, model)
	}
	return models, nil
}

// Show describes one model, fetching its manifest if need be.
func (n *Node) Show(ctx context.Context, model string) (Model, error) {
	m, err := n.currentManifest(ctx, model)
	if err != nil {
		return Model{}, err
	}
	return n.describe(m), nil
}

func (n *Node) describe(m *manifest.Manifest) Model {
	model := Model{Model: catalog.Entry(m), Layers: m.Layers(), Experts: m.Experts()}
	for i := range m.Len() {
		if slice := m.Slice(i); n.store.Has(slice.Hash) {
			model.LocalSlices++
			model.LocalBytes += int64(slice.Bytes)
		}
	}
	return model
}
