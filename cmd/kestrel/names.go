package main

import (
	"cmp"
	"context"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/cli/presets"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// A meaning is what a name that the user has typed stands for.
type meaning struct {
	model  string
	preset presets.Preset
	// tagged means that Kestrel has chosen the model's tag.
	tagged bool
}

// tryName calls try with the model that a name stands for. If that fails, and the model lacks a tag, it calls try again with one.
// Listing the models is left until then, since it takes a while. Commands that delete take only a model's own name.
func tryName(ctx context.Context, env *environment, c control.Chatter, asked string, try func(model string) error) (m meaning, _ error) {
	set, err := presets.Load(env.dir.PresetsFile())
	if err != nil {
		return m, err
	}
	list := sync.OnceValue(func() []inventory.Model {
		models, _ := c.List(ctx) // Without a list of models, try fails too, and says why.
		return models
	})
	m.model, m.preset = set.Resolve(asked, func() []string { return presets.RefsOf(list()) })
	failure := try(m.model)
	if failure == nil || ctx.Err() != nil {
		return m, failure
	}
	model, preset, err := set.CompleteTag(m.model, m.preset, list())
	if err != nil || model == m.model {
		return m, cmp.Or(err, failure)
	}
	return meaning{model: model, preset: preset, tagged: true}, try(model)
}
