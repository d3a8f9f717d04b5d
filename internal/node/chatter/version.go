package chatter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
)

// An operator may publish other weights under a model's name, or withdraw it. This file decides which version a
// name then stands for. A user can also ask for one outright, as NAME@VERSION.

var errNoOther = errors.New("no other version can answer")

// resolver decides which version of a model a name stands for.
type resolver struct {
	cfg  *Config
	disk disk
}

// choose returns the version of a model that a new conversation gets, other than those tried:
//
//  1. the one that was asked for outright;
//  2. the listed one, if any tracker answers within a moment;
//  3. the newest that has been used on this machine, unless it may be a thief's;
//  4. the listed one, whenever a tracker answers.
func (r resolver) choose(ctx context.Context, model string, tried ...*manifest.Manifest) (*manifest.Manifest, error) {
	r.copySiblingManifest(model)
	wasTried := func(m *manifest.Manifest) bool {
		return slices.ContainsFunc(tried, func(t *manifest.Manifest) bool { return t.Hash() == m.Hash() })
	}

	if namesVersion(model) {
		if versions := slices.DeleteFunc(r.versions(model), wasTried); len(versions) > 0 {
			return versions[0], nil
		}
		return nil, fmt.Errorf("%w %q: this machine has no such version", trackerclient.ErrUnknownModel, model)
	}

	if len(r.versions(model)) > 0 { // otherwise, fetching the manifest brings the newest catalogue too
		r.cfg.Inventory.Freshen(ctx)
	}
	unfit := func(m *manifest.Manifest) bool {
		return wasTried(m) || r.cfg.Metadata.Disowned(m.Hash()) || !r.canStart(m)
	}
	local := slices.DeleteFunc(r.versions(model), unfit)
	_, listed := r.cfg.Metadata.Catalog().Named(model)
	if len(local) > 0 {
		replaced := listed && !r.cfg.Inventory.Listed(local[0])
		// A replaced version is the last resort, so the trackers are dialled again even if they failed a moment ago.
		replacementInReach := replaced && r.cfg.Paused() == nil && r.cfg.Trackers.GetInTouch(ctx)
		if !replacementInReach {
			return local[0], nil
		}
	}
	if !listed && len(tried) > 0 {
		return nil, errNoOther
	}
	m, err := r.listedManifest(ctx, model)
	if err == nil && wasTried(m) {
		return nil, errNoOther
	}
	return m, err
}

// namesVersion reports whether a user has asked for NAME@VERSION, and not for a bare name.
func namesVersion(model string) bool { return strings.Contains(model, "@") }

// currentManifest returns the listed version of a model, for callers that will fetch its slices.
func (r resolver) currentManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	r.copySiblingManifest(model)
	r.cfg.Inventory.Freshen(ctx)
	return r.listedManifest(ctx, model)
}

// listedManifest returns the listed version of a model: at once if it is here, and otherwise from the swarm.
func (r resolver) listedManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	_, here := r.cfg.Metadata.Named(model)
	if paused := r.cfg.Paused(); paused != nil && !here {
		return nil, fmt.Errorf("no reachable holder of model %.100q, which is not on this machine: %w", model, paused)
	}
	return r.cfg.Trackers.Model(ctx, model)
}

// copySiblingManifest lets a donor's owner chat offline with a model that only the donor has seen.
func (r resolver) copySiblingManifest(model string) {
	if r.cfg.SiblingMetadata == nil {
		return
	}
	if m, ok := r.cfg.SiblingMetadata.Named(model); ok {
		// If either is refused, the swarm is asked instead.
		_, _ = r.cfg.Metadata.Offer(r.cfg.SiblingMetadata.Envelope())
		_, _ = r.cfg.Metadata.Add(m.Raw())
	}
}

// versions returns the manifests at hand that NAME or NAME@VERSION may stand for, newest first.
func (r resolver) versions(model string) []*manifest.Manifest {
	name, version, outright := strings.Cut(model, "@")
	if outright && version == "" {
		return nil
	}
	return slices.DeleteFunc(r.cfg.Metadata.Versions(name), func(m *manifest.Manifest) bool {
		return !strings.HasPrefix(m.Hash().String(), version)
	})
}

// canStart reports whether the weights that every chat with m needs are on this machine.
func (r resolver) canStart(m *manifest.Manifest) bool {
	return len(r.disk.missing(m, m.DenseSlices())) == 0
}

// suggestVersion adds to the failure of a chat with m that another version is wholly here, if one is.
func (r resolver) suggestVersion(m *manifest.Manifest, err error) error {
	for _, other := range r.cfg.Metadata.Versions(m.Name()) {
		eligible := other.Hash() != m.Hash() && !r.cfg.Metadata.Disowned(other.Hash())
		if eligible && len(r.disk.missing(other, allSlices(other))) == 0 {
			return fmt.Errorf("%w; another version is all here, and runs as %s", err, inventory.FullName(other))
		}
	}
	return err
}
