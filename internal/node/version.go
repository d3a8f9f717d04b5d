package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An operator may publish other weights under a model's name, or withdraw it. This file decides which version a
// name then stands for. A user can also ask for one outright, as NAME@VERSION.

var (
	errNotChatter = errors.New("only a chatter runs models")
	errNoOther    = errors.New("no other version can answer")
)

// versionOf returns the start of a manifest's hash, which is the same on every machine.
func versionOf(h manifest.Hash) string { return h.String()[:12] }

func fullName(m *manifest.Manifest) string { return m.Name() + "@" + versionOf(m.Hash()) }

// choose returns the version of a model that a new conversation gets, other than those tried:
//
//  1. the one that was asked for outright;
//  2. the listed one, if a tracker confirms the catalogue within a moment;
//  3. the newest that has been used on this machine;
//  4. the listed one, whenever a tracker answers.
func (n *Node) choose(ctx context.Context, model string, tried ...*manifest.Manifest) (*manifest.Manifest, error) {
	if n.cfg.Role != wire.Chatter {
		return nil, errNotChatter
	}
	n.copySiblingManifest(model)
	untried := func(m *manifest.Manifest) bool {
		return !slices.ContainsFunc(tried, func(t *manifest.Manifest) bool { return t.Hash() == m.Hash() })
	}

	if strings.Contains(model, "@") {
		versions := n.versions(model)
		if i := slices.IndexFunc(versions, untried); i >= 0 {
			return versions[i], nil
		}
		return nil, fmt.Errorf("%w %q: this machine has no such version", trackerclient.ErrUnknownModel, model)
	}

	// With no manifest here, fetching one also brings the newest catalogue.
	fresh := len(n.versions(model)) == 0 || n.freshen(ctx)
	_, listed := n.metadata.Catalog().Named(model)
	if !fresh || !listed {
		for _, m := range n.versions(model) {
			if untried(m) && n.canStart(m) {
				return m, nil
			}
		}
	}
	if !listed && len(tried) > 0 {
		return nil, errNoOther
	}
	m, err := n.listedManifest(ctx, model)
	if err == nil && !untried(m) {
		return nil, errNoOther
	}
	return m, err
}

// currentManifest returns the listed version of a model, for callers that will fetch its slices.
func (n *Node) currentManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	if n.cfg.Role != wire.Chatter {
		return nil, errNotChatter
	}
	n.copySiblingManifest(model)
	n.freshen(ctx)
	return n.listedManifest(ctx, model)
}

// freshen reports whether a tracker confirms the catalogue within a moment.
func (n *Node) freshen(ctx context.Context) bool {
	return n.Paused() == nil && n.trackers.Freshen(ctx)
}

// listedManifest returns the listed version of a model: at once if it is here, and otherwise from the swarm.
func (n *Node) listedManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	_, here := n.metadata.Named(model)
	if paused := n.Paused(); paused != nil && !here {
		return nil, fmt.Errorf("no reachable holder of model %.100q, which is not on this machine: %w", model, paused)
	}
	return n.trackers.Model(ctx, model)
}

// copySiblingManifest lets a donor's owner chat offline with a model that only the donor has seen.
func (n *Node) copySiblingManifest(model string) {
	if n.cfg.Sibling == nil {
		return
	}
	if m, ok := n.cfg.Sibling.metadata.Named(model); ok {
		// If either is refused, the swarm is asked instead.
		_, _ = n.metadata.Offer(n.cfg.Sibling.metadata.Envelope())
		_, _ = n.metadata.Add(m.Raw())
	}
}

// versions returns the manifests at hand that NAME or NAME@VERSION may stand for, newest first.
func (n *Node) versions(model string) []*manifest.Manifest {
	name, version, _ := strings.Cut(model, "@")
	return slices.DeleteFunc(n.metadata.Versions(name), func(m *manifest.Manifest) bool {
		return !strings.HasPrefix(m.Hash().String(), version)
	})
}

func (n *Node) listed(m *manifest.Manifest) bool {
	_, ok := n.metadata.Catalog().Model(m.ID())
	return ok
}

// canStart reports whether the weights that every chat with m needs are on this machine.
func (n *Node) canStart(m *manifest.Manifest) bool { return len(n.missing(m, m.DenseSlices())) == 0 }

// fate says what the operator has done with a retired version.
func (n *Node) fate(m *manifest.Manifest) string {
	if _, replaced := n.metadata.Catalog().Named(m.Name()); replaced {
		return Replaced
	}
	return Withdrawn
}

// tellVersion says which version is answering, unless it is surely the newest.
func (n *Node) tellVersion(ctx context.Context, m *manifest.Manifest) {
	switch {
	case !n.listed(m):
		n.notify(ctx, fmt.Sprintf("This reply is from version %s, which the operator has %s.", fullName(m), n.fate(m)))
	case !n.trackers.Fresh():
		n.notify(ctx, fmt.Sprintf("This reply is from version %s. No tracker could confirm that it is the newest.", fullName(m)))
	}
}

// suggestVersion adds to the failure of a chat with m that another version is wholly here, if one is.
func (n *Node) suggestVersion(m *manifest.Manifest, err error) error {
	for _, other := range n.metadata.Versions(m.Name()) {
		if other.Hash() != m.Hash() && len(n.missing(other, allSlices(other))) == 0 {
			return fmt.Errorf("%w; another version is all here, and runs as %s", err, fullName(other))
		}
	}
	return err
}

// forgetUnused deletes each retired manifest once none of its slices is here, until ctx ends.
func (n *Node) forgetUnused(ctx context.Context) error {
	for {
		changed := n.metadata.Changed()
		for _, r := range n.metadata.Retired() {
			if n.store == nil || n.describe(r.Manifest).LocalSlices == 0 {
				n.metadata.Forget(r.ID())
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}
