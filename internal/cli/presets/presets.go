// Package presets keeps a volunteer's own names for models, each with a system prompt, sampling and a context. It also says which
// model a name stands for, whether that is a preset's or lacks its tag.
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
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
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
	switch {
	case p.System == "" || len(req.Messages) == 0:
	case req.Messages[0].Role != "system":
		req.Messages = slices.Concat([]engine.Message{{Role: "system", Content: p.System}}, req.Messages)
	case req.Messages[0].Content == "":
		req.Messages = slices.Clone(req.Messages)
		req.Messages[0].Content = p.System
	case req.SystemIsAdded:
		req.Messages = slices.Clone(req.Messages)
		req.Messages[0].Content = p.System + "\n\n" + strings.TrimLeft(req.Messages[0].Content, "\n")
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
// with it. A preset keeps its name if a model comes to have that too, unless its own model is not known here. That other model is
// then NAME@VERSION or NAME~VERSION. The function known lists the NAME@VERSION of every version that this machine knows of.
func (s Set) Resolve(asked string, known func() []string) (model string, _ Preset) {
	name, version := split(asked)
	preset, ok := s[name]
	if !ok {
		return asked, Preset{}
	}
	base, pinned := split(preset.Model)
	if base != name {
		refs := known()
		has := func(prefix string) bool {
			return slices.ContainsFunc(refs, func(ref string) bool { return strings.HasPrefix(ref, prefix) })
		}
		hasOwnModel := has(base+"@") || has(base+":")
		// A version may be given with more digits than a list has.
		namesOther := slices.ContainsFunc(refs, func(ref string) bool { return strings.HasPrefix(strings.Replace(asked, "~", "@", 1), ref) })
		if namesOther || (!hasOwnModel && has(name+"@")) {
			return asked, Preset{}
		}
	}
	return base + cmp.Or(version, pinned), preset
}

// RefsOf returns the NAME@VERSION of each of some models.
func RefsOf(models []inventory.Model) (refs []string) {
	for _, m := range models {
		refs = append(refs, m.Name+"@"+m.Version)
	}
	return refs
}

// ContextOf returns the largest context that a model's presets name, or zero if none does. A preset that names no tag counts for
// each, unless isModel says that a model has that very name.
func (s Set) ContextOf(model string, isModel func(name string) bool) (tokens int) {
	for _, preset := range s {
		if base, _ := split(preset.Model); base == model || (strings.HasPrefix(model, base+":") && !isModel(base)) {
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
