package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

var errSeveralTags = errors.New("the swarm has several models named")

// completeTag returns NAME:TAG for a name that the swarm has only with tags. It returns any other name as it is.
func completeTag(ctx context.Context, c control.Chatter, name string) (string, error) {
	models, err := c.List(ctx)
	if err != nil {
		return name, err
	}
	return chooseTag(models, name, bestFits(models))
}

// bestFits names the quantisation that suits this machine, of each listed model that has several.
func bestFits(models []inventory.Model) []string {
	var listed []catalog.Model
	for _, m := range models {
		if m.Retired == "" {
			listed = append(listed, m.Model)
		}
	}
	return estimate.BestFits(listed, chatter.MemoryBytes())
}

// chooseTag prefers the tags that are in memory, then those that have weights on this machine, then "latest", then the best
// fit, and then the one that Ollama would take.
func chooseTag(models []inventory.Model, name string, bestFits []string) (string, error) {
	var tagged []inventory.Model
	for _, m := range models {
		if m.Name == name {
			return name, nil
		}
		if strings.HasPrefix(m.Name, name+":") && m.Retired == "" {
			tagged = append(tagged, m)
		}
	}
	if tagged == nil {
		return name, nil
	}
	for _, isWorse := range []func(inventory.Model) bool{
		func(m inventory.Model) bool { return !m.Loaded },
		func(m inventory.Model) bool { return m.LocalBytes == 0 },
		func(m inventory.Model) bool { return m.Name != name+":latest" },
		func(m inventory.Model) bool { return !slices.Contains(bestFits, m.Name) },
		func(m inventory.Model) bool { return !strings.EqualFold(m.Name, name+":Q4_K_M") },
	} {
		if better := slices.DeleteFunc(slices.Clone(tagged), isWorse); len(better) > 0 {
			tagged = better
		}
	}
	if len(tagged) == 1 {
		return tagged[0].Name, nil
	}
	var names []string
	for _, m := range tagged {
		names = append(names, m.Name)
	}
	return name, fmt.Errorf("%w %s; choose one of %s", errSeveralTags, name, strings.Join(names, ", "))
}
