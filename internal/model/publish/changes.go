package publish

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// changes describes how the catalogue now differs from was, in one line for each thing added or removed.
func changes(was, now catalog.Catalog) []string {
	lines := []string{}
	before := facts(was)
	after := facts(now)
	for _, fact := range without(before, after...) {
		lines = append(lines, "- "+fact)
	}
	for _, fact := range without(after, before...) {
		lines = append(lines, "+ "+fact)
	}
	return lines
}

// facts describes each thing that a catalogue says.
func facts(c catalog.Catalog) (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	say("signing key %v", c.Key)
	if c.Appointment != nil {
		say("takeover by successor %v", c.Successor)
	} else if c.Successor != (catalog.Key{}) {
		say("successor %v", c.Successor)
	}
	for _, theft := range c.Thefts {
		say("theft of signing key %v", theft.Key)
	}
	for _, t := range c.Trackers {
		say("tracker %v at %q", t.ID, t.Addrs)
	}
	for _, id := range c.Seeds {
		say("seed %v at %q", id, c.SeedAddrs[id])
	}
	sayModels := func(models []catalog.Model, kind, ofKind string) {
		for _, m := range models {
			say("%s %s@%.12s", kind, m.Name, m.Manifest)
			if m.Facts.Projector != "" {
				say("projector %s %s: %q", ofKind, m.Name, m.Facts.Projector)
			}
			if m.Publisher != "" {
				say("publisher %s %s: invite %q", ofKind, m.Name, m.Publisher)
			}
			if m.URL != "" {
				say("web address %s %s: %s", ofKind, m.Name, m.URL)
			}
			if m.About != (catalog.About{}) {
				say("description %s %s: %q, licence %q", ofKind, m.Name, m.Description, m.License)
			}
		}
	}
	sayModels(c.Models, "model", "of")
	sayModels(c.Staged, "staged model", "of the staged")
	for _, id := range c.BannedPeers {
		say("ban of %v", id)
	}
	for _, n := range c.BannedNetworks {
		say("ban of %v", n)
	}
	for _, key := range without(c.Invites, c.PublicTicket) {
		if ofABatch := c.Batches[wire.BatchOf(key)] > 0; !ofABatch {
			say("invite %v", key)
		} else if !c.IsEnrolled(key) {
			say("unenrolment of invite %v", key)
		}
	}
	for _, key := range c.Revoked {
		if c.Batches[wire.BatchOf(key)] > 0 { // Any other revocation shows as an invite that is missing.
			say("revocation of invite %v", key)
		}
	}
	for _, key := range c.Enrolled {
		if count, isBatch := c.Batches[key]; isBatch {
			say("enrolment of the %d invites of batch %v", count, key)
		} else {
			say("enrolment of invite %v", key)
		}
	}
	for _, key := range publishersOf(c) {
		if names := c.Publishers[key]; names != "" {
			say("leave for invite %v to publish %s", key, names)
		}
	}
	for _, key := range c.RevokedDonors {
		say("revocation of %v", key)
		for _, ticket := range c.Readmitting(key) {
			say("return of %v with invite %v", key, ticket)
		}
	}
	if c.OldestProtocol > 0 {
		say("refusal of members whose protocol is older than %d", c.OldestProtocol)
	}
	if c.TrustsEveryone {
		say("trust in every donor")
	}
	if c.DiscardsRetired() {
		say(discardFact)
	}
	if c.HasPublicInvite() {
		say("invite %s", PublicInvite)
	}
	return lines
}

// discardFact is what facts says of a catalogue that discards.
const discardFact = "discard of the last copies of withdrawn and replaced models"

// unnamedChange is shown for a catalogue that has been signed, but in which changes finds nothing new.
const unnamedChange = "~ a change that was undone or repeated, or is only in details such as a usage profile"
