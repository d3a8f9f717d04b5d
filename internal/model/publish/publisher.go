package publish

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// A publisher is the holder of a named invite whom the operator has allowed some models' names. The operator's seed signs what a
// publisher asks for, so the catalogue still has one signer, and no publisher can fork it. The weights stay on the publisher's
// machine, which serves them as a donor that has imported them. Such a copy is never an anchor.

// maxPerPublisher limits the versions that one publisher has listed at once, so that none can fill the catalogue.
const maxPerPublisher = 256

// AllowPublisher returns the invite with a name, and lets its holder publish under the names that the patterns match, and no others.
// A pattern is a model's name, or the start of one followed by a star.
func AllowPublisher(f *Folder, name string, patterns []string) (catalog.Invite, error) {
	if name == PublicInvite || isRenewed(name) {
		return catalog.Invite{}, fmt.Errorf("many machines use the %s invite, so it cannot publish; give each publisher an invite with a name of its own", name)
	}
	for _, pattern := range patterns {
		if start, isOpen := strings.CutSuffix(pattern, "*"); manifest.CheckName(start) != nil && (!isOpen || manifest.CheckName(start+"x") != nil) {
			return catalog.Invite{}, fmt.Errorf("%.80q is neither a model's name, nor the start of one followed by *", pattern)
		}
	}
	return f.updateInvite(name, func(d *draft, ticket catalog.Key) error {
		d.Nonce = rand.Text() // This may take names away, as restrict does.
		d.Publishers = maps.Collect(maps.All(d.Publishers))
		d.Publishers[ticket] = strings.Join(patterns, " ")
		maps.DeleteFunc(d.Publishers, func(key catalog.Key, allowed string) bool { return allowed == "" || !d.Lists(key) })
		return nil
	})
}

// An Action is what a publisher asks for.
type Action string

// These are the actions of a Submission. Each does what the Folder's method of that name does.
const (
	Stage    Action = "stage"
	Release  Action = "release"
	Withdraw Action = "withdraw"
	Unstage  Action = "unstage"
)

// A Submission is a publisher's request.
type Submission struct {
	Action Action `json:"action"`
	// Entry has the model's name. For Release it also has the version, and for Stage the facts and the texts.
	Entry catalog.Model `json:"entry"`
	// Manifest and Profile are set only for Stage.
	Manifest []byte `json:"manifest,omitempty"`
	Profile  []byte `json:"profile,omitempty"`
}

// Submit signs what the holder of a ticket has asked for, if that is allowed.
func Submit(f *Folder, ticket catalog.Key, s Submission) error {
	name := s.Entry.Name
	allowed := *f
	allowed.permit = func(c catalog.Catalog) error {
		if !c.MayPublish(ticket, name) {
			return fmt.Errorf("this invite may not publish %.80q; the operator has allowed it %q", name, c.Publishers[ticket])
		}
		return f.permit(c)
	}
	switch s.Action {
	case Stage:
		return allowed.update(func(d *draft) error { return d.stageFor(ticket, s) })
	case Release:
		return allowed.Release(name, s.Entry.Manifest)
	case Withdraw:
		return allowed.Withdraw(name)
	case Unstage:
		return allowed.Unstage(name)
	}
	return fmt.Errorf("the operator's kestrel cannot %.20q a model", s.Action)
}

// stageFor stages a publisher's model. It takes nothing on the publisher's word that the manifest can show.
func (d *draft) stageFor(ticket catalog.Key, s Submission) error {
	m, err := manifest.Parse(s.Manifest, s.Entry.Manifest)
	if err != nil {
		return err
	}
	profile, err := popularity.Decode(s.Profile, m.Len())
	if err != nil {
		return err
	}
	entry := catalog.Entry(m)
	entry.Publisher = ticket.String()
	entry.About = s.Entry.About
	entry.Facts = s.Entry.Facts
	facts, _ := json.Marshal(entry.Facts) // Facts are only texts and numbers.
	_, isListed := d.Model(m.ID())
	switch own := slices.DeleteFunc(d.All(), func(other catalog.Model) bool { return other.Publisher != entry.Publisher }); {
	case m.Name() != s.Entry.Name:
		return errors.New("the manifest is that of another model")
	case len(facts) > catalog.MaxAboutBytes || bytes.ContainsFunc(facts, func(r rune) bool { return r == '\\' || unicode.IsControl(r) }):
		return errors.New("the model's details are too long, or are not safe to print")
	case isListed:
		return errUnchanged
	case len(own) >= maxPerPublisher:
		return fmt.Errorf("one publisher may have %d models; withdraw some first", maxPerPublisher)
	}
	d.before = append(d.before, func() error { return d.folder.models.saveManifest(m) })
	return d.publish(entry, nil, profile, true)
}

// withdrawUnauthorised has one side of a fork withdraw the versions that the other lists for a publisher whom the first has dismissed.
func (d *draft) withdrawUnauthorised(base, listing catalog.Catalog, dismissing *catalog.Catalog) {
	for _, m := range listing.All() {
		if !dismissing.HasDismissedPublisherOf(m, listing, base) {
			continue
		}
		d.conflicts = append(d.conflicts, fmt.Sprintf("%s@%.12s is taken back, since the other side has dismissed its publisher. To keep it, publish its file.", m.Name, m.Manifest))
		others := slices.DeleteFunc(slices.Clone(dismissing.Retired), func(r catalog.RetiredVersion) bool { return r.Manifest == m.Manifest })
		dismissing.Retired = append(others, catalog.RetiredVersion{Name: m.Name, Manifest: m.Manifest, WithdrawnIn: dismissing.Version})
	}
}
