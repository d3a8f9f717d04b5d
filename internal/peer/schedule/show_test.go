package schedule_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// show puts one thing that has happened into words.
func (n *node) show(c command, what string) string {
	switch what {
	case "dialled":
		return n.who(func(p *peer) bool { return p.dialled })
	case "undialled":
		return n.who(func(p *peer) bool { return !p.dialled && p.link == nil })
	case "dropped":
		return n.who(func(p *peer) bool { return p.dropped })
	case "connected":
		return n.who(func(p *peer) bool { return p.link != nil })
	case "asked":
		return n.who(func(p *peer) bool { return p.asked })
	case "owing": // These peers have unanswered asks from the node.
		return n.who(func(p *peer) bool { return p.link != nil && len(p.link.queue) > 0 })
	case "told": // These peers have been told of whole slices.
		return n.who(func(p *peer) bool { return p.told })
	case "warned": // These peers were last told that the node is busy.
		return n.who(func(p *peer) bool { return p.link != nil && p.link.heardLoad > 0.5 })
	case "wished":
		return n.who(func(p *peer) bool { return p.wished })
	case "relays": // These peers have been asked to relay a slice.
		return n.who(func(p *peer) bool { return p.askedToRelay })
	case "sole-source": // The node has told these peers that nobody else can supply a slice.
		return n.who(func(p *peer) bool { return p.toldSole })
	case "sources":
		return n.who(func(p *peer) bool { return p.gave > 0 })
	case "served":
		return n.who(func(p *peer) bool { return p.took > 0 })
	case "batched":
		return n.who(func(p *peer) bool { return p.batched })
	case "satisfied": // These peers have received all that they asked for.
		return n.who(func(p *peer) bool { return p.took > 0 && p.link != nil && len(p.link.wants) == 0 })
	case "told-missing":
		return n.who(func(p *peer) bool { return p.lacked })
	case "named": // These peers were named to others in a refusal.
		return n.who(func(p *peer) bool {
			return slices.ContainsFunc(n.peers, func(q *peer) bool { return slices.Contains(q.referredTo, p.ID) })
		})
	case "sponsor": // This shows the sponsor in the node's last Request to some source.
		return n.who(func(p *peer) bool {
			return slices.ContainsFunc(n.peers, func(q *peer) bool { return q.lastSponsor == wire.SponsorOf(p.network) })
		})
	case "main-source":
		return n.mostly(func(p *peer) int { return p.gave })
	case "mainly-served":
		return n.mostly(func(p *peer) int { return p.took })
	}
	return n.measure(c, what)
}

func (n *node) measure(c command, what string) string {
	switch what {
	case "waste":
		return under(n.wasted, n.kept/5, "under a fifth")
	case "fetched":
		return under(n.kept, modelSlices*sliceChunks/4, "under a quarter of the model")
	case "connections":
		return under(n.Stats().Neighbours, 100, "under 100")
	case "dials":
		return under(len(n.where(func(p *peer) bool { return p.dialled })), wire.MaxSources, "not all")
	case "begun":
		if n.chunks[modelSlices-1].Empty() {
			return "not the last slice"
		}
		return "the last slice"
	case "uplink":
		return n.uplinkUse()
	case "load":
		return n.advertisedLoad()
	case "stored":
		return fmt.Sprint(slices.Sorted(slices.Values(n.completed)))
	}
	c.Fatalf(c.t, "cannot show %q", what)
	return ""
}

// uplinkUse says how much of the node's uplink has been used.
func (n *node) uplinkUse() string {
	sent := 0
	for _, p := range n.peers {
		sent += p.took
	}
	share := float64(sent) / (n.ran.Seconds() * float64(n.uplink.chunksPerS))
	if share >= 0.8 {
		return "full"
	}
	return fmt.Sprintf("%.0f%% used", 100*share)
}

// advertisedLoad says what load the node would report.
func (n *node) advertisedLoad() string {
	switch _, load := n.Load(); {
	case load >= 0.9:
		return "full"
	case load < 0.1:
		return "light"
	default:
		return fmt.Sprintf("%.2f", load)
	}
}

// under returns words if a count is below a limit, and otherwise the count.
func under(count, limit int, words string) string {
	if count < limit {
		return words
	}
	return fmt.Sprint(count)
}

func (n *node) where(fits func(*peer) bool) []*peer {
	return slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return !fits(p) })
}

// who returns the names of the peers that match a condition.
func (n *node) who(fits func(*peer) bool) string {
	var names []string
	for _, p := range n.where(fits) {
		names = append(names, p.name)
	}
	return cmp.Or(strings.Join(slices.Compact(names), ", "), "nobody")
}

// mostly names the peer, or the peers of one name, that account for two thirds of some chunks.
func (n *node) mostly(chunks func(*peer) int) string {
	all := 0
	byName := map[string]int{}
	for _, p := range n.peers {
		all += chunks(p)
		byName[p.name] += chunks(p)
	}
	return n.who(func(p *peer) bool { return 3*byName[p.name] > 2*all })
}
