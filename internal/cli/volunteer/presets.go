package volunteer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/presets"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// withPresets is a chatter that also takes the names of presets. Remove does not, since a preset has no weights of its own.
type withPresets struct {
	*node.Chatter
	presets presets.Set
}

func (c withPresets) resolve(name string) (string, presets.Preset) {
	return c.presets.Resolve(name, func(name string) bool {
		_, isListed := c.Metadata().Catalog().Named(name)
		return isListed || slices.Contains(c.WithdrawnHere(), name)
	})
}

func (c withPresets) Chat(ctx context.Context, name string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	model, preset := c.resolve(name)
	return c.Chatter.Chat(ctx, model, preset.Apply(req), out)
}

func (c withPresets) Tokenize(ctx context.Context, name string, req engine.Request) ([]int32, error) {
	model, preset := c.resolve(name)
	return c.Chatter.Tokenize(ctx, model, preset.Apply(req))
}

func (c withPresets) Show(ctx context.Context, name string) (inventory.Model, error) {
	model, _ := c.resolve(name)
	return c.Chatter.Show(ctx, model)
}

func (c withPresets) Pull(ctx context.Context, name string, all bool) (inventory.Model, error) {
	model, _ := c.resolve(name)
	return c.Chatter.Pull(ctx, model, all)
}

func (c withPresets) KeepAlive(ctx context.Context, name string, keepAlive time.Duration) (loaded bool, err error) {
	model, _ := c.resolve(name)
	return c.Chatter.KeepAlive(ctx, model, keepAlive)
}

// listPresets returns an entry for each preset that has a name of its own, and whose model is among those given.
func listPresets(set presets.Set, models []inventory.Model) (listed []inventory.Model) {
	find := func(ref string) int {
		return slices.IndexFunc(models, func(m inventory.Model) bool { return m.Name == ref || m.Name+"@"+m.Version == ref })
	}
	for _, name := range slices.Sorted(maps.Keys(set)) {
		if at := find(set[name].Model); at >= 0 && find(name) < 0 {
			entry := models[at]
			entry.Name = name
			entry.Loaded = false // Otherwise its model's memory would be counted twice.
			listed = append(listed, entry)
		}
	}
	return listed
}
