package chatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
)

// An operator may publish other weights under a model's name, or withdraw the model. This file decides which version
// the name then stands for. A user can also ask for one version, as NAME@VERSION.

// errNoOther means that every version of a model that a chat could use has been tried.
var errNoOther = errors.New("every version of the model that could answer this chat has been tried")

// resolver decides which version of a model a name stands for.
type resolver struct {
	cfg          *Config
	disk         disk
	fingerprints *fingerprints
	// otherSwarms returns what readOtherSwarms does, which it reads only once.
	otherSwarms func() map[string][]record
}

// Continuing returns the name by which a client goes on with a conversation whose replies came from ref, which is
// NAME@VERSION. Unlike ref itself, that name gives way to the listed version if the operator disowns this one.
func Continuing(ref string) string { return strings.Replace(ref, "@", "~", 1) }

// settle returns the version of a model that is to give a conversation's next reply, and whether the conversation is bound to
// it. The argument asked is NAME, NAME@VERSION or a name from Continuing, and model is one of the first two.
func (r resolver) settle(ctx context.Context, asked string, messages []engine.Message) (model string, m *manifest.Manifest, continued bool, err error) {
	model, told, isTold := strings.Cut(asked, "~")
	var found verdict
	r.cfg.Metadata.RereadTheftMark()
	r.copySiblingManifest(model)
	switch {
	case namesVersion(model):
	case isTold:
		found.used = []string{told}
	default:
		found = r.recognise(model, messages)
	}
	if m, err = r.resume(ctx, model, found.used); err != nil {
		return model, nil, true, err
	} else if m != nil {
		return model, m, true, r.refuseAbsentVersion(m, found)
	}
	if m, err = r.choose(ctx, model); err != nil {
		return "", nil, false, err
	}
	return model, m, slices.Contains(found.suspects, inventory.VersionOf(m.Hash())), r.refuseDoubt(m, found)
}

// resume returns the version that goes on with a conversation whose replies came from the versions in used. It returns nil if
// the conversation is to get the one that choose gives.
func (r resolver) resume(ctx context.Context, model string, used []string) (*manifest.Manifest, error) {
	// If several versions have given these very replies, the newest goes on.
	for _, m := range r.versions(model) {
		if slices.Contains(used, inventory.VersionOf(m.Hash())) {
			if r.cfg.Metadata.Disowned(m.Hash()) {
				m = nil
			}
			return m, nil
		}
	}
	if len(used) == 0 {
		return nil, nil
	}
	if m, err := r.fetchIfListed(ctx, model, used...); m != nil || err != nil {
		return m, err
	}
	return nil, fmt.Errorf("%w %.100q: this conversation's version of the model is no longer published or on this machine, "+
		"and a conversation cannot change versions, so start a new one, or name the version to go on with", trackerclient.ErrUnknownModel, model+"@"+used[0])
}

// refuseDoubt returns an error if a conversation that would get the version m may have begun with another. Any version
// could then be the wrong one, so only the client can choose.
func (r resolver) refuseDoubt(m *manifest.Manifest, found verdict) error {
	var versions, names []string
	for _, other := range r.versions(m.Name()) {
		version := inventory.VersionOf(other.Hash())
		if other.Hash() == m.Hash() || !slices.Contains(found.suspects, version) || r.cfg.Metadata.Disowned(other.Hash()) {
			continue
		}
		if slices.Contains(found.unread, version) {
			return fmt.Errorf("cannot tell which version of the model this conversation has used, so name one as NAME@VERSION: %w", found.readErr)
		}
		versions = append(versions, version)
		names = append(names, Continuing(inventory.FullName(other)))
	}
	if versions == nil {
		return cmp.Or(r.refuseOtherSwarm(m, found), r.refuseAbsentVersion(m, found))
	}
	// A data folder that was restored from an old copy may never have heard of the conversation's version.
	return engine.Refuse("this conversation may have begun with another version of the model, and a conversation cannot change versions. "+
		"Give the model as %s to go on with that version, or as %s for the current one. "+
		"The right version is the one that the earlier replies named in kestrel.version, even if it is not among these. %s",
		strings.Join(names, " or "), Continuing(inventory.FullName(m)), r.fingerprints.adviceOnDoubt(versions...))
}

// adviceOnDoubt says what else helps a client whose conversation may have begun with one of some versions.
func (f *fingerprints) adviceOnDoubt(versions ...string) string {
	const advice = "A new conversation works too, if it has no made-up greeting or example"
	var files []string
	for _, version := range versions {
		if f.unrecorded.forgotten(version) {
			files = append(files, filepath.Join(f.unrecorded.dir, version))
		}
	}
	if files == nil {
		return advice
	}
	return advice + ", and its messages are sent back unchanged. A private machine forgets its conversations at a restart, " +
		"and any machine may after a restore or an upgrade; once all of a version's are over, delete the file " + strings.Join(files, " or ")
}

// choose returns the version of a model that a new conversation gets, leaving out those in tried. It takes the first
// of these that exists:
//
//  1. the version that the user named, as NAME@VERSION;
//  2. the version in the catalogue, if a tracker answers within a moment;
//  3. the newest version that has been used on this machine, unless a stolen key signed it, or it was replaced and a
//     tracker is in reach;
//  4. the version in the catalogue, once a tracker answers.
func (r resolver) choose(ctx context.Context, model string, tried ...*manifest.Manifest) (*manifest.Manifest, error) {
	r.cfg.Store.Imports.Relink()
	r.copySiblingManifest(model)
	wasTried := func(m *manifest.Manifest) bool {
		return slices.ContainsFunc(tried, func(t *manifest.Manifest) bool { return t.Hash() == m.Hash() })
	}

	if namesVersion(model) {
		if len(tried) > 0 {
			return nil, errNoOther
		}
		return r.namedVersion(ctx, model)
	}

	// If this machine has no version of the model, there is no need to refresh the catalogue first, because fetching
	// the manifest does that too.
	if len(r.versions(model)) > 0 {
		r.cfg.Inventory.Freshen(ctx)
	}
	unfit := func(m *manifest.Manifest) bool { return r.cfg.Metadata.Disowned(m.Hash()) || !r.canStart(m) }
	fit := slices.DeleteFunc(r.versions(model), unfit)
	_, listed := r.cfg.Metadata.Catalog().Named(model)
	if at := slices.IndexFunc(fit, func(m *manifest.Manifest) bool { return !wasTried(m) }); at >= 0 {
		// A withdrawal does not undo an earlier replacement.
		replaced := (listed || at > 0) && !r.cfg.Inventory.Listed(fit[at])
		// A version that the operator has replaced is used only as a last resort. So before using one, dial the
		// trackers again, even if they failed a moment ago.
		replacementInReach := replaced && r.cfg.Paused() == nil && r.cfg.Trackers.GetInTouch(ctx)
		if !replacementInReach {
			return fit[at], nil
		}
	}
	if !listed && len(tried) > 0 {
		return nil, errNoOther
	}
	if err := r.refuseBareName(ctx, model); err != nil {
		return nil, err
	}
	m, err := r.listedManifest(ctx, model)
	if err == nil && wasTried(m) {
		return nil, errNoOther
	}
	return m, err
}

// refuseBareName returns an error if no tracker answers, and this machine knows a name only with tags. The caller can then choose
// one of those, and need not wait a whole patience to hear that the swarm has no model without one.
func (r resolver) refuseBareName(ctx context.Context, name string) error {
	var known []string
	for _, entry := range r.cfg.Metadata.Catalog().Models {
		known = append(known, entry.Name)
	}
	for _, retired := range r.cfg.Metadata.Retired() {
		known = append(known, retired.Name())
	}
	if slices.Contains(known, name) {
		return nil
	}
	tagged := slices.DeleteFunc(known, func(other string) bool { return !strings.HasPrefix(other, name+":") })
	if len(tagged) == 0 {
		return nil
	}
	r.cfg.Inventory.Freshen(ctx)
	if _, listed := r.cfg.Metadata.Catalog().Named(name); listed || r.cfg.Trackers.Fresh() {
		return nil
	}
	slices.Sort(tagged)
	return fmt.Errorf("%w %q, unless it is newer than this machine's list of models, which has %s",
		trackerclient.ErrUnknownModel, name, strings.Join(slices.Compact(tagged), ", "))
}

// namedVersion returns the version that NAME@VERSION names, and fetches its manifest if the catalogue lists it.
func (r resolver) namedVersion(ctx context.Context, ref string) (*manifest.Manifest, error) {
	if len(r.stored(ref)) == 0 {
		name, version, _ := strings.Cut(ref, "@")
		if _, err := r.fetchIfListed(ctx, name, version); err != nil {
			return nil, err
		}
	} else if len(r.versions(ref)) == 0 {
		r.cfg.Inventory.Freshen(ctx) // The version may have been released by now.
	}
	if versions := r.versions(ref); len(versions) > 0 {
		return versions[0], nil
	}
	if len(r.stored(ref)) > 0 {
		return nil, r.explainUnreleased(ref, fmt.Errorf("%w %q", trackerclient.ErrUnknownModel, ref))
	}
	return nil, fmt.Errorf("%w %q: this machine has no such version; `kestrel list` shows those that it has", trackerclient.ErrUnknownModel, ref)
}

// fetchIfListed returns the listed version of a model if that is one of some versions. Otherwise it returns nil, but only on the word of
// a catalogue that a tracker has confirmed, since this machine may have come back with an old or empty disk. It waits for that as a
// chat waits for weights.
func (r resolver) fetchIfListed(ctx context.Context, name string, versions ...string) (*manifest.Manifest, error) {
	const poll = time.Second / 4
	isWanted := func(h manifest.Hash) bool {
		return slices.ContainsFunc(versions, func(version string) bool { return inventory.IsVersion(h, version) })
	}
	deadline := time.Now().Add(cmp.Or(r.cfg.Patience, exchange.DefaultPatience))
	for {
		r.cfg.Inventory.Freshen(ctx)
		confirmed := r.cfg.Trackers.Fresh() // It is asked first, so that it vouches for no older catalogue than the one below.
		if entry, listed := r.cfg.Metadata.Catalog().Named(name); listed && isWanted(entry.Manifest) {
			m, err := r.listedManifest(ctx, name)
			if err != nil || isWanted(m.Hash()) {
				return m, err
			}
			continue // The version has just been replaced.
		}
		unreachable := r.cfg.Paused()
		switch refusal := r.cfg.Trackers.ShutOut(); {
		case trackerclient.IsLasting(refusal):
			return nil, refusal
		case confirmed && unreachable == nil:
			return nil, nil
		case unreachable == nil && time.Now().After(deadline):
			unreachable = cmp.Or(r.cfg.Trackers.Trouble(), errors.New("no tracker has confirmed its list of models"))
		}
		if unreachable != nil {
			return nil, fmt.Errorf("no reachable holder of model %.100q: this machine has no such version, and cannot tell whether the swarm has: %w",
				name+"@"+versions[0], unreachable)
		}
		if !ctxtime.Sleep(ctx, poll) {
			return nil, context.Cause(ctx)
		}
	}
}

// namesVersion reports whether model has the form NAME@VERSION, and is not just a name.
func namesVersion(model string) bool { return strings.Contains(model, "@") }

// currentManifest returns the version of a model that the newest catalogue lists, or the one that NAME@VERSION names.
// Unlike choose, it never falls back to an older version.
func (r resolver) currentManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	r.copySiblingManifest(model)
	if namesVersion(model) {
		return r.namedVersion(ctx, model)
	}
	r.cfg.Inventory.Freshen(ctx)
	return r.listedManifest(ctx, model)
}

// listedManifest returns the manifest of the version that the catalogue lists, and fetches it from the swarm if it is
// not here. The argument is a name, or the result of catalog.Catalog.ManifestKey.
func (r resolver) listedManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	_, here := r.cfg.Metadata.WithKey(model)
	if paused := r.cfg.Paused(); paused != nil && !here {
		return nil, fmt.Errorf("no reachable holder of model %.100q, which is not on this machine: %w", model, paused)
	}
	m, err := r.cfg.Trackers.Model(ctx, model)
	return m, r.explainUnreleased(model, err)
}

// copySiblingManifest copies the manifests of every version of a model from the same owner's donor, so that the owner
// can chat offline with a model that only the donor has fetched.
func (r resolver) copySiblingManifest(model string) {
	if name, _, _ := strings.Cut(model, "@"); name != "" && r.cfg.SiblingMetadata != nil {
		// The error is ignored. What cannot be copied from the donor is fetched from the swarm instead.
		_ = r.cfg.Metadata.Absorb(r.cfg.SiblingMetadata, name)
	}
}

// versions returns the manifests on this machine that match NAME or NAME@VERSION, newest first.
func (r resolver) versions(model string) []*manifest.Manifest {
	name, version, namesOne := strings.Cut(model, "@")
	return slices.DeleteFunc(r.cfg.Metadata.Versions(name), func(m *manifest.Manifest) bool {
		return namesOne && !inventory.IsVersion(m.Hash(), version)
	})
}

// isListed reports whether the catalogue offers a model of that name.
func (r resolver) isListed(name string) bool {
	_, listed := r.cfg.Metadata.Catalog().Named(name)
	return listed
}

// canStart reports whether the dense weights of m, which every chat with it needs, are on this machine.
func (r resolver) canStart(m *manifest.Manifest) bool {
	return len(r.disk.toDownload(m, m.DenseSlices())) == 0
}

// blindVersions returns the versions of a model that have no projector.
func (r resolver) blindVersions(model string) []*manifest.Manifest {
	return slices.DeleteFunc(r.versions(model), func(m *manifest.Manifest) bool { return m.Traits().Projector != "" })
}

// suggestVersion returns the error of a failed chat with m. If another version of the model is complete on this
// machine, with its projector if it must see, it adds that version's name.
func (r resolver) suggestVersion(m *manifest.Manifest, mustSee bool, err error) error {
	isComplete := func(m *manifest.Manifest) bool { return len(r.disk.toDownload(m, allSlices(m))) == 0 }
	for _, other := range r.cfg.Metadata.Versions(m.Name()) {
		eligible := other.Hash() != m.Hash() && !r.cfg.Metadata.Disowned(other.Hash())
		seesEnough := !mustSee || slices.ContainsFunc(r.versions(other.Traits().Projector), isComplete)
		if eligible && seesEnough && isComplete(other) {
			return fmt.Errorf("%w; another version of the model is complete on this machine, and you can run it as %s", err, inventory.FullName(other))
		}
	}
	return err
}
