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
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

var errProjectorNeedsFile = errors.New("--mmproj goes with --file; a swarm's model is published with its projector")

// publish signs the model at a path or an address into the catalogue, in one change with its projector if it has one.
func (p *publisher) publish(ctx context.Context, folder *publish.Folder, where string) (catalog.Model, error) {
	file := p.env.node.engine.projector
	if file == "" {
		return p.publishOne(ctx, folder, where)
	}
	if p.withoutProjector {
		return catalog.Model{}, errors.New("give either --mmproj or --no-mmproj")
	}
	name, err := p.projectorName(ctx, folder, where)
	if err != nil {
		return catalog.Model{}, err
	}
	p.pendingProjector = new(publish.Pending)
	defer p.pendingProjector.Close()
	// A projector is never staged, since it is of no use without its model.
	first := publisher{env: p.env, name: name, chunk: p.chunk, trustHTTP: p.trustHTTP, deferInto: p.pendingProjector}
	projector, err := first.publishOne(ctx, folder, file)
	if err != nil {
		return projector, fmt.Errorf("--mmproj %s: %w", file, err)
	}
	p.projector = projector.Name + "@" + inventory.VersionOf(projector.Manifest)
	return p.publishOne(ctx, folder, where)
}

// projectorName returns the name for a model's projector. That of a staged version must not replace the released version's, nor the
// other way round.
func (p *publisher) projectorName(ctx context.Context, folder *publish.Folder, where string) (string, error) {
	if p.staged && p.name == "" {
		return "", errors.New("with --staged and --mmproj, give the model's --name")
	}
	located, err := node.LocateModel(ctx, where, p.trustHTTP)
	file, _, _ := strings.Cut(strings.ToLower(path.Base(filepath.ToSlash(located))), ".gguf")
	name := cmp.Or(p.name, strings.Join(strings.Fields(file), "-"))
	c, _ := folder.Catalog() // Publishing reports a catalogue that cannot be read.
	replaced, _ := c.Named(name)
	staying, _ := c.StagedNamed(name)
	if p.staged {
		replaced, staying = staying, replaced
	}
	choices := []string{publish.ProjectorName(replaced), name + "-mmproj", name + "-mmproj2"}
	free := slices.IndexFunc(choices, func(choice string) bool { return choice != "" && choice != publish.ProjectorName(staying) })
	return choices[free], err
}

// checkKeepsSight returns an error if a model that sees would give way to one that cannot, and the operator has not said so.
func (p *publisher) checkKeepsSight(c catalog.Catalog, name string) error {
	if was, _ := c.Named(name); was.Facts.Projector != "" && p.projector == "" && !p.withoutProjector {
		return fmt.Errorf("%s sees pictures, and this version would not; give its projector with --mmproj, or add --no-mmproj", name)
	}
	return nil
}
