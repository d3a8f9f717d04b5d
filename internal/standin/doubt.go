package standin

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker that answers may still be cut off from the seed and the holders, which this node can reach. So before a chat
// gives up, it does all that it would do with no tracker.
const (
	// noHolderAfter is how long the trackers may know neither a holder of a slice nor a seed, before stand-ins are asked too.
	noHolderAfter = 5 * time.Second
	// noSupplyAfter is that time if they name holders but no seed, or if a web server should have the slice. A slice is
	// looked up again only while it is hardly arriving.
	noSupplyAfter = 20 * time.Second
	// noManifestAfter is how long the trackers may leave a manifest unsent, before stand-ins are asked too.
	noManifestAfter = 10 * time.Second
)

// A vainSearch is a series of lookups of one slice that have not helped.
type vainSearch struct{ began, last time.Time }

// unhelped records the trackers' answers to a lookup, and returns the positions of the slices that stand-ins should be
// asked about too. The lists are nil if no tracker answered.
func (c *Client) unhelped(refs []manifest.Ref, lists [][]wire.Source, class wire.Class) (positions []int) {
	if c.role != wire.Chatter || class == wire.ClassExtra {
		return nil
	}
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.vain, func(_ manifest.Ref, s vainSearch) bool { return now.Sub(s.last) > noSupplyAfter })
	for i, ref := range refs {
		var list []wire.Source
		if lists != nil {
			list = lists[i]
		}
		if slices.ContainsFunc(list, func(s wire.Source) bool { return c.isSeed(s.ID) }) {
			delete(c.vain, ref)
			continue
		}
		search, known := c.vain[ref]
		if !known {
			search.began = now
		}
		search.last = now
		if known || len(c.vain) < wire.MaxLookupRefs {
			c.vain[ref] = search
		}
		limit := noSupplyAfter
		if entry, _ := c.cfg.Metadata.Catalog().Model(ref.Model); entry.URL == "" && !c.hasHolder(list) {
			limit = noHolderAfter
		}
		if now.Sub(search.began) >= limit {
			positions = append(positions, i)
		}
	}
	return positions
}

// asksDonors reports whether donors that stand in may be told which slices the node seeks. While a tracker answers, a private
// node tells only the seeds, since any stranger can be a donor.
func (c *Client) asksDonors() bool { return !c.cfg.Private || !c.cfg.Trackers.InTouch() }

// mayTell returns those of some slices that a stand-in may be asked about. An unnamed donor on a private node's LAN can see who
// its user is, so it is asked only about slices that the other stand-ins, if there are any, have long failed to find.
func (c *Client) mayTell(l *link, refs []manifest.Ref) []manifest.Ref {
	if !l.seed && !c.asksDonors() {
		return nil
	}
	if !c.isOnlooker(l) {
		return refs
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	hasOthers := slices.ContainsFunc(c.links, func(other *link) bool {
		hasFailed := !other.attached && c.backoffs[other.peer.ID].wait > 0
		return !c.isOnlooker(other) && !hasFailed
	})
	return slices.DeleteFunc(slices.Clone(refs), func(ref manifest.Ref) bool {
		search, known := c.sought[ref]
		return hasOthers && (!known || time.Since(search.began) < searchFor)
	})
}

func (c *Client) isOnlooker(l *link) bool {
	return c.cfg.Private && !l.seed && c.isUnnamedOnLAN(l.peer)
}

// doubtTrackers has the node attach to stand-ins for a while, although a tracker answers.
func (c *Client) doubtTrackers() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.doubtedAt) >= searchFor {
		c.tendSoon()
	}
	c.doubtedAt = time.Now()
}
