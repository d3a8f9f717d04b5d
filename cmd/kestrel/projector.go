package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

var errProjectorNeedsFile = errors.New("--mmproj goes with --file; a swarm's model is published with its projector")

// publish signs the model at a path or an address into the catalogue, after its projector if it has one.
func (p *publisher) publish(ctx context.Context, folder *publish.Folder, where string) (catalog.Model, error) {
	if file := p.env.node.engine.projector; file != "" {
		name, err := p.projectorName(ctx, folder, where)
		if err != nil {
			return catalog.Model{}, err
		}
		// A projector is never staged, since it is of no use without its model.
		first := publisher{env: p.env, name: name, chunk: p.chunk, trustHTTP: p.trustHTTP, isProjector: true}
		projector, err := first.publishOne(ctx, folder, file)
		if err != nil {
			return projector, fmt.Errorf("--mmproj %s: %w", file, err)
		}
		p.projector = projector.Name + "@" + inventory.VersionOf(projector.Manifest)
	}
	m, err := p.publishOne(ctx, folder, where)
	if err != nil {
		return m, err
	}
	return m, withdrawSpareProjectors(folder)
}

// projectorName returns the name for a model's projector. That of a staged version must not replace the released version's.
func (p *publisher) projectorName(ctx context.Context, folder *publish.Folder, where string) (string, error) {
	if p.staged && p.name == "" {
		return "", errors.New("with --staged and --mmproj, give the model's --name")
	}
	located, err := node.LocateModel(ctx, where, p.trustHTTP)
	file, _, _ := strings.Cut(strings.ToLower(path.Base(filepath.ToSlash(located))), ".gguf")
	usual := cmp.Or(p.name, strings.Join(strings.Fields(file), "-")) + "-mmproj"
	c, _ := folder.Catalog() // Publishing reports a catalogue that cannot be read.
	released, _ := c.Named(p.name)
	inUse := projectorOf(released)
	switch {
	case !p.staged:
		return cmp.Or(inUse, usual), err
	case inUse == usual:
		return usual + "2", err
	}
	return usual, err
}

func projectorOf(m catalog.Model) string {
	name, _, _ := strings.Cut(m.Facts.Projector, "@")
	return name
}

// withdrawSpareProjectors withdraws the projectors that no model of the catalogue has.
func withdrawSpareProjectors(folder *publish.Folder) error {
	c, err := folder.Catalog()
	for _, m := range c.Models {
		isUsed := slices.ContainsFunc(c.All(), func(other catalog.Model) bool { return projectorOf(other) == m.Name })
		if m.Facts.Purpose == gguf.Projecting && !isUsed {
			err = errors.Join(err, folder.Withdraw(m.Name))
		}
	}
	return err
}
