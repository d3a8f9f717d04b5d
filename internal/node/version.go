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
//  2. the listed one, if any tracker answers within a moment;
//  3. the newest that has been used on this machine, unless it may be a thief's;
//  4. the listed one, whenever a tracker answers.
func (n *Node) choose(ctx context.Context, model string, tried ...*manifest.Manifest) (*manifest.Manifest, error) {
	if n.cfg.Role != wire.Chatter {
		return nil, errNotChatter
	}
	n.copySiblingManifest(model)
	wasTried := func(m *manifest.Manifest) bool {
		return slices.ContainsFunc(tried, func(t *manifest.Manifest) bool { return t.Hash() == m.Hash() })
	}

	if namesVersion(model) {
		if versions := slices.DeleteFunc(n.versions(model), wasTried); len(versions) > 0 {
			return versions[0], nil
		}
		return nil, fmt.Errorf("%w %q: this machine has no such version", trackerclient.ErrUnknownModel, model)
	}

	if len(n.versions(model)) > 0 { // otherwise, fetching the manifest brings the newest catalogue too
		n.freshen(ctx)
	}
	unfit := func(m *manifest.Manifest) bool { return wasTried(m) || n.metadata.Disowned(m.Hash()) || !n.canStart(m) }
	local := slices.DeleteFunc(n.versions(model), unfit)
	_, listed := n.metadata.Catalog().Named(model)
	if len(local) > 0 {
		replaced := listed && !n.listed(local[0])
		// A replaced version is the last resort, so the trackers are dialled again even if they failed a moment ago.
		replacementInReach := replaced && n.Paused() == nil && n.trackers.GetInTouch(ctx)
		if !replacementInReach {
			return local[0], nil
		}
	}
	if !listed && len(tried) > 0 {
		return nil, errNoOther
	}
	m, err := n.listedManifest(ctx, model)
	if err == nil && wasTried(m) {
		return nil, errNoOther
	}
	return m, err
}

// namesVersion reports whether a user has asked for NAME@VERSION, and not for a bare name.
func namesVersion(model string) bool { return strings.Contains(model, "@") }

// currentManifest returns the listed version of a model, for callers that will fetch its slices.
func (n *Node) currentManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	if n.cfg.Role != wire.Chatter {
		return nil, errNotChatter
	}
	n.copySiblingManifest(model)
	n.freshen(ctx)
	return n.listedManifest(ctx, model)
}

// freshen gives the trackers a moment to send a newer catalogue, or to confirm this one.
func (n *Node) freshen(ctx context.Context) {
	if n.Paused() == nil {
		n.trackers.Freshen(ctx)
	}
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
	name, version, outright := strings.Cut(model, "@")
	if outright && version == "" {
		return nil
	}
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
	if n.metadata.Disowned(m.Hash()) {
		return Disowned
	}
	if _, replaced := n.metadata.Catalog().Named(m.Name()); replaced {
		return Replaced
	}
	return Withdrawn
}

// tellVersion reports which version is answering, and sends a notice too unless it is surely the newest.
func (n *Node) tellVersion(ctx context.Context, m *manifest.Manifest) {
	// Confirmed is read first: a catalogue that arrives between the two must not confirm the version that it retires.
	version := Version{Ref: fullName(m), Confirmed: n.trackers.Fresh()}
	if !n.listed(m) {
		version.Retired = n.fate(m)
	}
	ReportVersion(ctx, version)
	switch {
	case version.Retired == Disowned:
		n.notify(ctx, fmt.Sprintf("This reply is from version %s, which the operator has disowned: a stolen key signed it.", version.Ref))
	case version.Retired != "":
		n.notify(ctx, fmt.Sprintf("This reply is from version %s, which the operator has %s.", version.Ref, version.Retired))
	case !version.Confirmed:
		n.notify(ctx, fmt.Sprintf("This reply is from version %s. No tracker could confirm that it is the newest.", version.Ref))
	}
}

// suggestVersion adds to the failure of a chat with m that another version is wholly here, if one is.
func (n *Node) suggestVersion(m *manifest.Manifest, err error) error {
	for _, other := range n.metadata.Versions(m.Name()) {
		eligible := other.Hash() != m.Hash() && !n.metadata.Disowned(other.Hash())
		if eligible && len(n.missing(other, allSlices(other))) == 0 {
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
