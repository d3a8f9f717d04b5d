package presets

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// CompleteTag takes what Resolve has returned, and gives a model that the swarm has only with tags one of those. The preset stays,
// or else is that of NAME:TAG. Any other model is returned as it is.
func (s Set) CompleteTag(model string, preset Preset, models []inventory.Model) (string, Preset, error) {
	name, version := split(model)
	candidates := models
	if version != "" {
		candidates = slices.DeleteFunc(slices.Clone(models), func(m inventory.Model) bool { return !inventory.IsVersion(m.Manifest, version[1:]) })
	}
	tagged, err := chooseTag(candidates, name, BestFits(models))
	if tagged == name || preset.Model != "" {
		return tagged + version, preset, err
	}
	model, preset = s.Resolve(tagged+version, func() []string { return RefsOf(models) })
	return model, preset, nil
}

// BestFits names the quantisation that suits this machine, of each listed model that has several.
func BestFits(models []inventory.Model) []string {
	var listed []catalog.Model
	for _, m := range models {
		if m.Retired == "" && m.Facts.Purpose != gguf.Projecting {
			listed = append(listed, m.Model)
		}
	}
	return estimate.BestFits(listed, chatter.MemoryBytes())
}

// chooseTag prefers the tags that are in memory, then those that are complete on this machine, or have some weights there, then
// "latest", then the best fit, and then the one that Ollama would take. A retired version counts only if it is complete, or nothing else is left.
func chooseTag(models []inventory.Model, name string, bestFits []string) (string, error) {
	var tagged []inventory.Model
	for _, m := range models {
		if m.Name == name {
			return name, nil
		}
		canRun := m.Retired != inventory.Disowned && !m.Unreleased() && m.Facts.Purpose != gguf.Projecting
		if canRun && strings.HasPrefix(m.Name, name+":") {
			tagged = append(tagged, m)
		}
	}
	isComplete := func(m inventory.Model) bool { return m.LocalBytes > 0 && m.LocalBytes == m.Bytes }
	if tagged == nil {
		return name, nil
	}
	for _, isWorse := range []func(inventory.Model) bool{
		func(m inventory.Model) bool { return m.Retired != "" && !isComplete(m) },
		func(m inventory.Model) bool { return !m.Loaded },
		func(m inventory.Model) bool { return !isComplete(m) },
		func(m inventory.Model) bool { return m.LocalBytes == 0 },
		func(m inventory.Model) bool { return m.Retired != "" },
		func(m inventory.Model) bool { return m.Name != name+":latest" },
		func(m inventory.Model) bool { return !slices.Contains(bestFits, m.Name) },
		func(m inventory.Model) bool { return !strings.EqualFold(m.Name, name+":Q4_K_M") },
	} {
		if better := slices.DeleteFunc(slices.Clone(tagged), isWorse); len(better) > 0 {
			tagged = better
		}
	}
	var names []string
	for _, m := range tagged {
		if !slices.Contains(names, m.Name) {
			names = append(names, m.Name)
		}
	}
	if len(names) == 1 {
		return names[0], nil
	}
	return name, fmt.Errorf("the swarm has several models named %s; choose one of %s", name, strings.Join(names, ", "))
}
