package presets

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Source is a backend of the chat APIs that can say at once which models it knows of.
type Source interface {
	api.Backend
	// Known returns the NAME@VERSION of each version, and waits for no tracker.
	Known() []string
}

// Offer returns a backend that also lists the presets in a file, and takes their names. It guesses no tag, since a program would
// then get other weights whenever another tag is published.
func Offer(source Source, path string) api.Backend { return backend{source, path} }

type backend struct {
	Source
	path string
}

// List puts an entry for each preset whose model is listed among the models, ahead of any model of its name.
func (b backend) List(ctx context.Context) ([]inventory.Model, error) {
	models, err := b.Source.List(ctx)
	set, _ := Load(b.path) // Each chat reports a file that cannot be read.
	listed := slices.Clone(models)
	for _, name := range slices.Sorted(maps.Keys(set)) {
		ref, _ := set.Resolve(name, b.Known)
		at := slices.IndexFunc(models, func(m inventory.Model) bool { return m.Name == ref || m.Name+"@"+m.Version == ref })
		if at < 0 || models[at].Name == name {
			continue
		}
		entry := models[at]
		entry.Name = name
		entry.Loaded = false // Otherwise its model's memory would be counted twice.
		// A name stands for its first entry.
		if namesake := slices.IndexFunc(listed, func(m inventory.Model) bool { return m.Name == name }); namesake >= 0 {
			listed = slices.Insert(listed, namesake, entry)
		} else {
			listed = append(listed, entry)
		}
	}
	return listed, err
}

func (b backend) Chatter() (api.Chatter, error) {
	set, err := durable.AwaitDescriptors(func() (Set, error) { return Load(b.path) })
	if err != nil {
		return nil, err
	}
	c, err := b.Source.Chatter()
	return withPresets{c, set, b.Known}, err
}

// withPresets is a chatter that also takes the names of presets.
type withPresets struct {
	api.Chatter
	set   Set
	known func() []string
}

func (c withPresets) Chat(ctx context.Context, name string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	model, preset := c.set.Resolve(name, c.known)
	return c.Chatter.Chat(ctx, model, preset.Apply(req), out)
}

func (c withPresets) Tokenize(ctx context.Context, name string, req engine.Request) ([]int32, error) {
	model, preset := c.set.Resolve(name, c.known)
	return c.Chatter.Tokenize(ctx, model, preset.Apply(req))
}

func (c withPresets) Show(ctx context.Context, name string) (inventory.Model, error) {
	model, _ := c.set.Resolve(name, c.known)
	return c.Chatter.Show(ctx, model)
}

func (c withPresets) Pull(ctx context.Context, name string, all bool) (inventory.Model, error) {
	model, _ := c.set.Resolve(name, c.known)
	return c.Chatter.Pull(ctx, model, all)
}

func (c withPresets) KeepAlive(ctx context.Context, name string, keepAlive time.Duration) (loaded bool, err error) {
	model, _ := c.set.Resolve(name, c.known)
	return c.Chatter.KeepAlive(ctx, model, keepAlive)
}

// Remove takes no preset. The name is refused, since it may also be that of a model which the client has not been shown.
func (c withPresets) Remove(ctx context.Context, name string) (freedBytes int64, err error) {
	asked, _ := split(name)
	model, _ := c.set.Resolve(name, c.known)
	if base, _ := split(model); base != asked {
		return 0, engine.Refuse("%s is a preset, and has no weights of its own; delete it with `kestrel preset --delete`, or name its model", asked)
	}
	return c.Chatter.Remove(ctx, name)
}
