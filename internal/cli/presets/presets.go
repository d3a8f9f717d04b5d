// Package presets keeps a volunteer's own names for models, each with a system prompt, sampling and a context.
package presets

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A Preset has defaults for the requests that name it. One that has its model's own name applies to all chats under that name.
type Preset struct {
	// Model is NAME or NAME@VERSION.
	Model  string        `json:"model"`
	System string        `json:"system,omitzero"`
	Effort engine.Effort `json:"reasoning,omitzero"`
	engine.Sampling
	// ContextTokens is for the model as a whole, since it is loaded once for all of its presets.
	ContextTokens int `json:"context,omitzero"`
}

// Apply returns a request with the preset's values wherever it has none of its own.
func (p Preset) Apply(req engine.Request) engine.Request {
	if p.System != "" && len(req.Messages) > 0 && req.Messages[0].Role != "system" {
		req.Messages = slices.Concat([]engine.Message{{Role: "system", Content: p.System}}, req.Messages)
	}
	req.Effort = cmp.Or(req.Effort, p.Effort)
	s := &req.Sampling
	s.Temperature = cmp.Or(s.Temperature, p.Temperature)
	s.TopK = cmp.Or(s.TopK, p.TopK)
	s.TopP = cmp.Or(s.TopP, p.TopP)
	s.MinP = cmp.Or(s.MinP, p.MinP)
	s.RepeatPenalty = cmp.Or(s.RepeatPenalty, p.RepeatPenalty)
	s.PresencePenalty = cmp.Or(s.PresencePenalty, p.PresencePenalty)
	return req
}

// Set has presets by their names.
type Set map[string]Preset

// Load reads the presets in a file, which need not exist.
func Load(path string) (Set, error) {
	// Every chat comes here, and looking needs no file descriptor, which a busy node may lack.
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return make(Set), nil
	}
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the presets: %w", err)
	}
	var set Set
	if err := json.Unmarshal(raw, &set); err != nil {
		return nil, fmt.Errorf("cannot read the presets in %s: %w; repair that file, or delete it", path, err)
	}
	if set == nil {
		set = make(Set)
	}
	return set, nil
}

// Update saves what change makes of the presets in a file.
func Update(path string, change func(Set) error) error {
	durable.CreateEmpty(path + ".lock")
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	set, err := Load(path)
	if err == nil {
		err = change(set)
	}
	if err != nil {
		return err
	}
	raw, err := json.MarshalIndent(set, "", "\t")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, raw, 0o600)
}

// Resolve returns the model that a name stands for, and its preset, which is zero if it has none. Any version after the name stays
// with it. A preset never hides another model: if isModel is true of the name, only a preset for that very model counts.
func (s Set) Resolve(asked string, isModel func(name string) bool) (model string, _ Preset) {
	name, version := split(asked)
	preset, ok := s[name]
	base, pinned := split(preset.Model)
	if !ok || (base != name && isModel(name)) {
		return asked, Preset{}
	}
	return base + cmp.Or(version, pinned), preset
}

// ContextOf returns the largest context that a model's presets name, or zero if none does.
func (s Set) ContextOf(model string) (tokens int) {
	for _, preset := range s {
		if base, _ := split(preset.Model); base == model {
			tokens = max(tokens, preset.ContextTokens)
		}
	}
	return tokens
}

// split divides NAME@VERSION or NAME~VERSION before the sign.
func split(ref string) (name, version string) {
	if at := strings.IndexAny(ref, "@~"); at >= 0 {
		return ref[:at], ref[at:]
	}
	return ref, ""
}
