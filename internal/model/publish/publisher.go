package publish

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// A publisher is the holder of a named invite whom the operator has allowed some models' names. The operator's seed signs what a
// publisher asks for, so the catalogue still has one signer, and no publisher can fork it. The weights stay on the publisher's
// machine, which serves them as a donor that has imported them. Such a copy is never an anchor.

// These limit what one publisher has listed at once. All publishers together get half of what a catalogue can list, so that the
// operator can always publish.
const (
	maxPerPublisher       = 256
	maxSlicesPerPublisher = 1 << 19
)

// AllowPublisher returns the invite with a name, and lets its holder publish under the names that the patterns match, and no others.
// A pattern is a model's name, or the start of one followed by a star.
//
// With no patterns, or given a key or an invite's text in place of the name, it makes no invite, and the result may have no ticket.
func AllowPublisher(f *Folder, name string, patterns []string) (catalog.Invite, error) {
	if name == PublicInvite || isRenewed(name) {
		return catalog.Invite{}, fmt.Errorf("many machines use the %s invite, so it cannot publish; give each publisher an invite with a name of its own", name)
	}
	for _, pattern := range patterns {
		if start, isOpen := strings.CutSuffix(pattern, "*"); manifest.CheckName(start) != nil && (!isOpen || manifest.CheckName(start+"x") != nil) {
			return catalog.Invite{}, fmt.Errorf("%.80q is neither a model's name, nor the start of one followed by *", pattern)
		}
	}
	var invite catalog.Invite
	err := f.restrict(func(d *draft) (err error) {
		invite = d.Invite()
		ticket, missing := d.findInvite(name)
		isLost := missing == nil && f.tickets.countMissing([]string{name}) > 0
		if _, isKey := d.inviteWithKey(name); len(patterns) > 0 && !isKey && !catalog.IsInvite(name) && !isLost {
			invite.Ticket, err = d.admit(name)
			ticket = invite.Ticket.Key()
		} else if err = missing; d.Lists(ticket) {
			invite.Ticket, _ = f.tickets.load(name) // A key names no ticket.
		}
		if _, isBatch := d.Batches[ticket]; err == nil && len(patterns) > 0 && (isBatch || !d.Lists(ticket) || slices.Contains(d.PublicTickets(), ticket)) {
			err = errors.New("only a single valid invite that is not the public one can publish")
		}
		if err != nil {
			return err
		}
		d.Publishers = maps.Collect(maps.All(d.Publishers))
		d.Publishers[ticket] = strings.Join(patterns, " ")
		d.precautions.Publishers = maps.Collect(maps.All(d.precautions.Publishers))
		d.precautions.Publishers[ticket] = d.Publishers[ticket]
		maps.DeleteFunc(d.Publishers, func(key catalog.Key, allowed string) bool { return allowed == "" || !d.Lists(key) })
		return nil
	})
	return invite, err
}

// publishersOf returns the valid invites that may publish, in the order of their keys.
func publishersOf(c catalog.Catalog) []catalog.Key {
	keys := slices.SortedFunc(maps.Keys(c.Publishers), func(a, b catalog.Key) int { return bytes.Compare(a[:], b[:]) })
	return slices.DeleteFunc(keys, func(key catalog.Key) bool { return c.Publishers[key] == "" || !c.Lists(key) })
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
	allowed.askedBy = ticket
	allowed.consent = func(reason error) error {
		return fmt.Errorf("%w, and only the operator can decide to go on without them", reason)
	}
	allowed.permit = func(c catalog.Catalog) error {
		if !c.MayPublish(ticket, name) {
			return fmt.Errorf("this invite may not publish %.80q; the operator has allowed it %q", name, c.Publishers[ticket])
		}
		if listed, _ := c.Named(name); listed.Facts.Purpose == gguf.Projecting {
			return fmt.Errorf("%s is a projector, which only the operator can change", name)
		} else if listed.Facts.Projector != "" && (s.Action == Stage || s.Action == Release) {
			return fmt.Errorf("%s sees pictures, and only the operator can publish a version that does", name)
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
	entry.Facts.Purpose = m.Traits().Purpose
	entry.Facts.Projector = ""
	entry.Facts.Sees = false
	d.maxParts = len(m.FileBytes())
	staged, isStaged := d.StagedNamed(entry.Name)
	facts, _ := json.Marshal(entry.Facts) // Facts are only texts and numbers.
	_, isListed := d.Model(m.ID())
	switch {
	case m.Name() != s.Entry.Name:
		return errors.New("the manifest is that of another model")
	case len(facts) > catalog.MaxAboutBytes || bytes.ContainsFunc(facts, func(r rune) bool { return r == '\\' || unicode.IsControl(r) }):
		return errors.New("the model's details are too long, or are not safe to print")
	case m.Engine() != manifest.EngineLlama && m.Engine() != manifest.EngineSynth:
		return fmt.Errorf("the operator's kestrel knows no engine named %.20q", m.Engine())
	case m.Traits().Projector != "" || m.Traits().Purpose == gguf.Projecting:
		return errors.New("only the operator can publish a projector, or a model that has one")
	case isListed:
		return errUnchanged
	case isStaged && staged.Publisher != entry.Publisher:
		return fmt.Errorf("somebody else has staged a version of %s; release that, or cancel it with `kestrel withdraw --staged %[1]s`", entry.Name)
	}
	d.before = append(d.before, func() error { return d.folder.models.saveManifest(m) })
	if err := d.publish(entry, nil, profile, true); err != nil {
		return err
	}
	return checkPublishersShare(d.All(), entry.Publisher)
}

// checkPublishersShare returns an error if one publisher has listed too much, or all of them together have.
func checkPublishersShare(models []catalog.Model, publisher string) error {
	models = slices.DeleteFunc(models, func(m catalog.Model) bool { return m.Publisher == "" })
	var own, ownSlices int
	for _, m := range models {
		if m.Publisher == publisher {
			own++
			ownSlices += m.Slices
		}
	}
	text, _ := json.Marshal(models) // An entry has only texts and numbers.
	switch {
	case own > maxPerPublisher || ownSlices > maxSlicesPerPublisher:
		return fmt.Errorf("one publisher may have %d models, with %d slices in all; withdraw some first", maxPerPublisher, maxSlicesPerPublisher)
	case len(models) > catalog.MaxModels/2 || len(text) > maxModelBytes/2:
		return errors.New("publishers have filled their half of the catalogue; withdraw some models first")
	}
	return nil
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
