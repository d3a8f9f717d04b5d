package publish

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// CatchUp gives the folder the changes that the swarm's copies have and the folder lacks, and returns
// the catalogue as it was and as it is now. With dryRun it only says what the catalogue would be.
//
// If the folder is merely behind, it takes the swarm's catalogue as it is. If it has signed changes of
// its own since, it signs a catalogue that descends from both, and has the changes of both. That
// needs the root key if the folder lacks the newest signing key.
func (f *Folder) CatchUp(dryRun bool) (was, now catalog.Catalog, _ error) {
	copies := f.copies()
	err := f.commit(catalog.CheckRewritable, func(d *draft) error {
		was = d.parent
		now = d.parent
		ahead := aheadOf(d.parent, copies)
		switch {
		case len(ahead) == 0:
			return errUnchanged
		case len(ahead) == 1 && ahead[0].Follows(d.parent):
			now = ahead[0].Catalog
			if dryRun {
				return errUnchanged
			}
			return f.adopt(ahead[0], d.parent)
		}
		if err := d.join(ahead); err != nil {
			return err
		}
		now = d.Catalog
		if dryRun {
			return errUnchanged
		}
		if _, err := f.loadSigner(d.Key); err != nil {
			charter := d.Charter
			charter.Epoch++
			return d.recharterWithNewKey(charter)
		}
		return nil
	})
	return was, now, err
}

// adopt makes a copy the folder's catalogue. It returns errUnchanged if that works, since nothing is
// left to sign.
func (f *Folder) adopt(newer verifiedCopy, replaced catalog.Catalog) error {
	if err := f.rememberUnlisted(replaced, newer.Catalog); err != nil {
		return err
	}
	if err := durable.WriteFile(f.path(catalogFile), newer.Envelope, 0o644); err != nil {
		return err
	}
	return errUnchanged
}

// join makes the draft descend from the copies as well as from its parent.
func (d *draft) join(copies []verifiedCopy) error {
	joined := d.parent
	parents := []catalog.Catalog{d.parent}
	for _, theirs := range copies {
		if err := catalog.CheckRewritable(theirs.Envelope); err != nil {
			return err
		}
		if lacksTheft(joined.Charter, theirs.Charter) && !theirs.Follows(joined) || lacksTheft(theirs.Charter, joined.Charter) {
			return errors.New("only one of the two catalogues knows of a stolen key, so the other may be the thief's; run `kestrel rotate-key --stolen`")
		}
		base := joined
		if !theirs.Follows(joined) {
			base = d.folder.commonAncestor(joined, theirs.Catalog)
		}
		parents = append(parents, theirs.Catalog)
		joined = merge(base, joined, theirs.Catalog)
		joined.SetParents(parents...)
	}
	d.Catalog = joined
	d.Version++
	return nil
}

// lacksTheft reports whether other lists a stolen key that c does not.
func lacksTheft(c, other catalog.Charter) bool {
	return slices.ContainsFunc(other.Thefts, func(theft catalog.Theft) bool { return !listsTheft(c, theft.Key) })
}

func listsTheft(c catalog.Charter, key catalog.Key) bool {
	return slices.ContainsFunc(c.Thefts, func(theft catalog.Theft) bool { return theft.Key == key })
}

// merge returns a catalogue with the changes that ours and theirs have each made to base. Where both
// have changed the same thing, theirs wins. It has the later of the two charters.
func merge(base, ours, theirs catalog.Catalog) catalog.Catalog {
	c := theirs
	if ours.Epoch > theirs.Epoch {
		c.Charter = ours.Charter
		c.SealedCharter = ours.SealedCharter
	}
	c.Version = max(ours.Version, theirs.Version)
	c.Closed = ours.Closed || theirs.Closed
	c.BannedPeers = mergeSets(base.BannedPeers, ours.BannedPeers, theirs.BannedPeers)
	c.BannedNetworks = mergeSets(base.BannedNetworks, ours.BannedNetworks, theirs.BannedNetworks)
	c.Revoked = mergeSets(nil, ours.Revoked, theirs.Revoked)
	c.Invites = without(mergeSets(nil, ours.Invites, theirs.Invites), c.Revoked...)
	c.Enrolled = mergeSets(base.Enrolled, ours.Enrolled, theirs.Enrolled)
	if theirs.TrustsEveryone == base.TrustsEveryone {
		c.TrustsEveryone = ours.TrustsEveryone
	}
	c.Seeds = mergeSets(base.Seeds, ours.Seeds, theirs.Seeds)
	c.SeedAddrs = mergeMaps(base.SeedAddrs, ours.SeedAddrs, theirs.SeedAddrs)
	maps.DeleteFunc(c.SeedAddrs, func(id wire.PeerID, _ string) bool { return !slices.Contains(c.Seeds, id) })

	models := mergeMaps(byName(base), byName(ours), byName(theirs))
	c.Models = nil
	c.Profiles = make(map[manifest.Hash][]byte)
	for _, name := range slices.Sorted(maps.Keys(models)) {
		m := models[name]
		c.Models = append(c.Models, m)
		for _, from := range []catalog.Catalog{ours, theirs} {
			if profile := from.Profiles[m.Manifest]; profile != nil && c.ProfileBytes()+len(profile) <= catalog.MaxProfileBytes {
				c.Profiles[m.Manifest] = profile
			}
		}
	}
	return c
}

func mergeSets[T comparable](base, ours, theirs []T) []T {
	removed := without(base, ours...)
	added := without(ours, base...)
	return union(without(theirs, removed...), added...)
}

// mergeMaps merges maps in which the zero value stands for an absent key.
func mergeMaps[K, V comparable](base, ours, theirs map[K]V) map[K]V {
	merged := make(map[K]V)
	for _, from := range []map[K]V{ours, theirs} {
		for key := range from {
			value, found := theirs[key]
			if value == base[key] {
				value, found = ours[key]
			}
			if found {
				merged[key] = value
			}
		}
	}
	return merged
}

func byName(c catalog.Catalog) map[string]catalog.Model {
	models := make(map[string]catalog.Model)
	for _, m := range c.Models {
		models[m.Name] = m
	}
	return models
}

// Changes describes how the catalogue now differs from was, in one line for each thing added or removed.
func Changes(was, now catalog.Catalog) (lines []string) {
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
	for _, t := range c.Trackers {
		say("tracker %v at %q", t.ID, t.Addrs)
	}
	for _, id := range c.Seeds {
		say("seed %v at %q", id, c.SeedAddrs[id])
	}
	for _, m := range c.Models {
		say("model %s@%.12s", m.Name, m.Manifest)
		if m.URL != "" {
			say("web address of %s: %s", m.Name, m.URL)
		}
		if m.About != (catalog.About{}) {
			say("description of %s: %q, licence %q", m.Name, m.Description, m.License)
		}
	}
	for _, id := range c.BannedPeers {
		say("ban of %v", id)
	}
	for _, n := range c.BannedNetworks {
		say("ban of %v", n)
	}
	for _, key := range c.Invites {
		say("invite %v", key)
	}
	for _, key := range c.Enrolled {
		say("enrolment of invite %v", key)
	}
	if c.TrustsEveryone {
		say("trust in every donor")
	}
	if !c.Closed {
		say("invite %s", PublicInvite)
	}
	return lines
}
