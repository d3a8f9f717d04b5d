package workload

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/sample"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// Profiles holds the product's sample chats with each of a plan's models, as its operator would before publishing.
// paths holds their files, as Generate returns them. A model's profile is zero if it can have none.
func Profiles(ctx context.Context, p *plan.Plan, paths []string) ([]popularity.Profile, error) {
	profiles := make([]popularity.Profile, len(paths))
	if p.Scenario.Web { // The operator has no copy to run.
		return profiles, nil
	}
	for i, path := range paths {
		var err error
		profiles[i], err = profile(ctx, path, sampleScripts(p, i))
		if err != nil {
			return nil, fmt.Errorf("the usage profile of model %q: %w", p.Scenario.Models[i].Name, err)
		}
	}
	return profiles, nil
}

// sampleScripts draws the routing of the sample chats with the plan's i'th model. Topics are drawn as a chatter's is.
// Recorded conversations are drawn only from those that no chatter replays, so there may be few, or none.
func sampleScripts(p *plan.Plan, i int) (scripts []synth.Script) {
	model := p.Scenario.Models[i]
	rng := p.Rand("profile", i)
	chats := len(sample.Requests())
	if model.Routing.Conversations == nil {
		for range chats {
			scripts = append(scripts, synth.Script{Topic: rng.IntN(max(1, model.Routing.Topics))})
		}
		return scripts
	}
	for _, drawn := range rng.Perm(len(model.Routing.Conversations)) {
		replays := func(n plan.Node) bool { return n.Chat != nil && n.Chat.Model == model.Name && n.Chat.Topic == drawn }
		if len(scripts) < chats && !slices.ContainsFunc(p.Nodes, replays) {
			recorded := model.Routing.Conversations[drawn]
			scripts = append(scripts, synth.Script{Trace: func(token, layer int) []int { return recorded[token%len(recorded)][layer] }})
		}
	}
	return scripts
}

func profile(ctx context.Context, path string, scripts []synth.Script) (popularity.Profile, error) {
	files, err := gguf.OpenModel(path)
	if err != nil {
		return popularity.Profile{}, err
	}
	defer files.Close()
	layout, err := manifest.LayOut(files, manifest.Options{})
	if err != nil {
		return popularity.Profile{}, err
	}
	recorder := engine.NewRecorder(layout, files)
	e := synth.New(layout, recorder, synth.Options{})
	var chats [][]int
	for i, req := range sample.Requests()[:len(scripts)] {
		if _, err := e.Play(ctx, req, scripts[i], func(engine.Piece) error { return nil }); err != nil {
			return popularity.Profile{}, err
		}
		chats = append(chats, recorder.TakeUsed())
	}
	return popularity.NewProfile(layout.Len(), chats), nil
}
