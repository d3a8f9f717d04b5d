package publish

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// mergeCharters returns what ours and theirs have each made of base, with the later of their epochs. If
// both have appointed a key, it has ours. It keeps every theft.
func mergeCharters(base, ours, theirs catalog.Charter) catalog.Charter {
	c := ours.WithRetirementsOf(theirs)
	if theirs.Epoch > ours.Epoch {
		c.Epoch = theirs.Epoch
		c.ShortNotice = theirs.ShortNotice
	}
	c.Settled = max(ours.Settled, theirs.Settled)
	for _, theft := range theirs.Thefts {
		if !c.ListsTheft(theft.Key) {
			c.Thefts = append(slices.Clip(c.Thefts), theft)
		}
	}
	// A charter that is older than base has changed nothing, whichever ancestors a thief claims for it.
	if theirs.Epoch < base.Epoch {
		return c
	}
	if ours.Successor == base.Successor && ours.Holder() == base.Holder() {
		c.Successor = theirs.Successor
		c.Appointment = theirs.Appointment
	}
	// The root key begins an era in order to end an appointment, which no earlier charter may bring back.
	for _, pair := range [][2]catalog.Charter{{ours, theirs}, {theirs, ours}} {
		if later, earlier := pair[0], pair[1]; later.Appointment == nil && later.Era() > earlier.Era() {
			c.Successor = later.Successor
			c.Appointment = nil
		}
	}
	if ours.Key == base.Key {
		c.Key = theirs.Key
	}
	c.Trackers = mergeTrackers(base.Trackers, ours.Trackers, theirs.Trackers)
	return c
}

// mergeTrackers merges lists of trackers. If both sides have moved one, it is where ours says, since a
// restored folder is where the server is now.
func mergeTrackers(base, ours, theirs []wire.Peer) (merged []wire.Peer) {
	addrs := func(trackers []wire.Peer) map[wire.PeerID]string {
		byID := make(map[wire.PeerID]string)
		for _, t := range trackers {
			byID[t.ID] = fmt.Sprintf("%q", t.Addrs)
		}
		return byID
	}
	kept := mergeMaps(addrs(base), addrs(theirs), addrs(ours))
	all := slices.Concat(theirs, ours)
	for _, t := range all { // A tracker that has moved keeps its place.
		isKept := func(other wire.Peer) bool { return other.ID == t.ID && kept[t.ID] == fmt.Sprintf("%q", other.Addrs) }
		if i := slices.IndexFunc(all, isKept); i >= 0 {
			merged = append(merged, all[i])
			delete(kept, t.ID)
		}
	}
	if len(merged) == 0 {
		return ours // Each side has removed the tracker that the other kept.
	}
	return merged
}

// merge returns a catalogue with the changes that ours and theirs have each made to base. Where both
// have changed the same model's weights, or its description, theirs wins.
func merge(base, ours, theirs catalog.Catalog) catalog.Catalog {
	c := theirs
	c.DiscardIn = 0                   // One side may have retired a model since the other's discard.
	c.DiscardedUpTo = manifest.Hash{} // The joined list of retired versions has another order.
	c.Charter = mergeCharters(base.Charter, ours.Charter, theirs.Charter)
	if theirs.OldestProtocol == base.OldestProtocol {
		c.OldestProtocol = ours.OldestProtocol
	}
	if theirs.PublicTicket == base.PublicTicket {
		c.PublicTicket = ours.PublicTicket
	}
	c.FormerPublicTickets = mergeSets(base.FormerPublicTickets, ours.FormerPublicTickets, theirs.FormerPublicTickets)
	c.Version = max(ours.Version, theirs.Version)
	if theirs.Closed == base.Closed {
		c.Closed = ours.Closed
	}
	c.BannedPeers = mergeSets(base.BannedPeers, ours.BannedPeers, theirs.BannedPeers)
	c.BannedNetworks = mergeSets(base.BannedNetworks, ours.BannedNetworks, theirs.BannedNetworks)
	c.Revoked = mergeSets(base.Revoked, ours.Revoked, theirs.Revoked)
	c.Invites = without(mergeSets(base.Invites, ours.Invites, theirs.Invites), c.Revoked...)
	c.Enrolled = mergeSets(base.Enrolled, ours.Enrolled, theirs.Enrolled)
	c.NameTags = mergeMaps(nil, ours.NameTags, theirs.NameTags)
	c.Publishers = make(map[catalog.Key]string)
	for _, side := range []catalog.Catalog{ours, theirs} {
		for key := range side.Publishers {
			names := func(c catalog.Catalog) []string { return strings.Fields(c.Publishers[key]) }
			// A publisher that either side has dismissed gets none of the names that the other has added.
			if dismissed := len(names(base)) > 0 && min(len(names(ours)), len(names(theirs))) == 0; !dismissed {
				c.Publishers[key] = strings.Join(mergeSets(names(base), names(ours), names(theirs)), " ")
			}
		}
	}
	c.Batches = maps.Collect(maps.All(theirs.Batches))
	for batch, count := range ours.Batches {
		// A batch that both have was made before they parted, even if base is older than that.
		shared := cmp.Or(base.Batches[batch], min(count, theirs.Batches[batch]))
		c.Batches[batch] = max(count, count+theirs.Batches[batch]-shared, theirs.Batches[batch])
	}
	if theirs.TrustsEveryone == base.TrustsEveryone {
		c.TrustsEveryone = ours.TrustsEveryone
	}
	c.Seeds = mergeSets(base.Seeds, ours.Seeds, theirs.Seeds)
	c.SeedAddrs = mergeMaps(base.SeedAddrs, theirs.SeedAddrs, ours.SeedAddrs)
	maps.DeleteFunc(c.SeedAddrs, func(id wire.PeerID, _ string) bool { return !slices.Contains(c.Seeds, id) })

	c.Retired = mergeRetired(base, ours, theirs)
	c.WithdrawnTexts = mergeWithdrawnTexts(base, ours, theirs)
	own := weightsByName(ours)
	other := weightsByName(theirs)
	models := mergeMaps(weightsByName(base), own, other)
	c.Models = nil
	c.Profiles = make(map[manifest.Hash][]byte)
	for _, name := range slices.Sorted(maps.Keys(models)) {
		// If the other side has withdrawn or cancelled the version that wins, its own takes that one's place.
		candidates := []catalog.Model{models[name], other[name], own[name]}
		i := slices.IndexFunc(candidates, func(m catalog.Model) bool { return m.Name == name && !c.Withdraws(m.Manifest) })
		if i < 0 {
			continue
		}
		m := candidates[i]
		mergeTexts(&m, base, ours, theirs)
		m.Facts = mergeDetail(m, base, ours, theirs, func(m catalog.Model) gguf.Facts { return m.Facts })
		m.Publisher = mergeDetail(m, base, ours, theirs, func(m catalog.Model) string { return m.Publisher })
		m.URL = mergeDetail(m, base, ours, theirs, func(m catalog.Model) string { return m.URL })
		m.Profile = mergeDetail(m, base, ours, theirs, func(m catalog.Model) string { return m.Profile })
		c.Models = append(c.Models, m)
	}
	c.Staged = mergeStaged(base, ours, theirs, c)
	for _, m := range c.All() {
		for _, from := range []catalog.Catalog{ours, theirs} {
			if profile := from.Profiles[m.Manifest]; profile != nil {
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

// mergeMaps merges maps in which the zero value stands for an absent key. Where both have changed a key, theirs wins.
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

// mergeDetail returns one detail, such as the web address, of a version of a model that at least one side lists.
func mergeDetail[T comparable](m catalog.Model, base, ours, theirs catalog.Catalog, detail func(catalog.Model) T) T {
	was, _ := base.Model(m.ID())
	own, _ := ours.Model(m.ID())
	other, _ := theirs.Model(m.ID())
	theyKeptIt := other.Manifest == was.Manifest && detail(other) == detail(was)
	if own.Manifest == m.Manifest && (other.Manifest != m.Manifest || theyKeptIt) {
		return detail(own)
	}
	return detail(other)
}

// weightsByName returns a catalogue's models without their descriptions and other details, so that a change to one of those
// cannot outweigh a replacement or a withdrawal.
func weightsByName(c catalog.Catalog) map[string]catalog.Model {
	models := make(map[string]catalog.Model)
	for _, m := range c.Models {
		m.About = catalog.About{}
		overrideTexts(&m, catalog.About{})
		m.URL = ""
		m.Profile = ""
		m.Facts = gguf.Facts{}
		m.Publisher = ""
		models[m.Name] = m
	}
	return models
}
