package chatter

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// A version that sees pictures has a second part, its projector, which is published as a model of its own. Whatever fetches, keeps or
// removes all of a version does the same to that.

// projectorArchitecture is the general.architecture of every projector.
const projectorArchitecture = "clip"

// isProjectorOf reports whether p is the projector that m names. A manifest that names any other kind of model gets nothing by that.
func isProjectorOf(p, m *manifest.Manifest) bool {
	return p.Traits().Architecture == projectorArchitecture && m.Traits().Projector == inventory.FullName(p)
}

// partsOf returns what a version needs: the version itself, and then its projector if it has one. It fetches the manifest of that if
// need be. After an error it still returns the version.
func (r resolver) partsOf(ctx context.Context, m *manifest.Manifest) ([]*manifest.Manifest, error) {
	parts := []*manifest.Manifest{m}
	if m.Traits().Projector == "" {
		return parts, nil
	}
	p, err := r.orStaged(r.currentManifest)(ctx, m.Traits().Projector)
	if err != nil {
		return parts, fmt.Errorf("cannot get the projector by which %s sees pictures: %w", m.Name(), err)
	}
	if isProjectorOf(p, m) {
		parts = append(parts, p)
	}
	return parts, nil
}

// withProjectors amends which models go and which stay, so that a projector goes with the last version that names it, and no sooner.
func withProjectors(removed, kept []*manifest.Manifest) (_, _ []*manifest.Manifest) {
	namedBy := func(models []*manifest.Manifest, p *manifest.Manifest) bool {
		return slices.ContainsFunc(models, func(m *manifest.Manifest) bool { return isProjectorOf(p, m) })
	}
	var goes, stays []*manifest.Manifest
	for i, m := range slices.Concat(removed, kept) {
		if wasToGo := i < len(removed); !namedBy(kept, m) && (wasToGo || namedBy(removed, m)) {
			goes = append(goes, m)
		} else {
			stays = append(stays, m)
		}
	}
	return goes, stays
}
