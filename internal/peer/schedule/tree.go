package schedule

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// TreeTuning sets up a trial of push trees. A busy holder of a slice that several chats ask for recruits idle
// peers as branches, sends each a stripe of it before anything else, and tells the chats to dial them.
type TreeTuning struct {
	// Askers is how many chats must have asked for a slice for it to get a tree. Zero turns the trial off.
	Askers int
	// Elsewhere is the most uplink that the slice's other holders may have, in ordinary uplinks.
	Elsewhere float64
	// Branches is the most that one tree has.
	Branches int
	// Cover is how many times the holders between them push the slice. Each pushes its share, by uplink.
	Cover float64
	// BonusS is how much later than the root's latest chat a branch counts as.
	BonusS float64
	// Seeds grow trees too.
	Seeds bool
	// ReferOnly pushes nothing, and only has the chats dial the idle peers.
	ReferOnly bool
}

const (
	treeLifeS = 10.0 // without a new asker
	idleLoad  = 0.3
)

// tree is what a holder knows of the demand for one slice, and of its branches.
type tree struct {
	askers    []*neighbour
	told      int // of the askers
	elsewhere float64
	branches  []wire.Peer
	at        instant
}

// grower is a holder's half of the trees.
type grower struct {
	*state
	upload   *uploader
	trees    map[manifest.Ref]*tree
	refs     []manifest.Ref // the keys of trees, oldest first
	searched instant
}

// asked counts a neighbour's asks.
func (g *grower) asked(n *neighbour, asks []wire.Ask) {
	if g.Tree.Askers == 0 || (g.role == wire.Seed && !g.Tree.Seeds) {
		return
	}
	for _, a := range asks {
		if a.Chunks.Empty() || !n.chatsFor(a) || g.modelOf(a.Ref) == nil || !g.Facts.Has(a.Ref) {
			continue
		}
		t := g.trees[a.Ref]
		if t == nil {
			t = &tree{}
			g.trees[a.Ref] = t
			g.refs = append(g.refs, a.Ref)
		}
		t.elsewhere = float64(a.ElsewhereBytesPerS)
		if !slices.Contains(t.askers, n) {
			t.askers = append(t.askers, n)
			t.at = g.now
		}
	}
}

func (g *grower) tend() {
	maps.DeleteFunc(g.trees, func(_ manifest.Ref, t *tree) bool { return g.now.since(t.at) > treeLifeS })
	g.refs = slices.DeleteFunc(g.refs, func(ref manifest.Ref) bool { return g.trees[ref] == nil })
	busy := g.upload.backlogged && g.upload.link.load() > g.BusyLoad
	for _, ref := range g.refs {
		t := g.trees[ref]
		scarce := len(t.askers) >= g.Tree.Askers && t.elsewhere <= g.Tree.Elsewhere*g.ordinary()
		if busy && scarce && t.branches == nil && g.now.since(t.at) < g.StaleAskS {
			g.grow(ref, t)
		}
		for ; t.branches != nil && t.told < len(t.askers); t.told++ {
			if n := t.askers[t.told]; !n.gone {
				g.Effects.Send(n.peer.ID, &wire.Graft{Ref: ref, Branches: t.branches})
			}
		}
	}
}

// grow shares this node's part of a slice out among the most idle donors, by their uplinks.
func (g *grower) grow(ref manifest.Ref, t *tree) {
	m := g.modelOf(ref)
	spare := slices.DeleteFunc(slices.Clone(g.neighbours), func(n *neighbour) bool {
		return n.peer.Role != wire.Donor || n.noHelp || n.load > idleLoad || n.view(m).hasSome(ref.Index)
	})
	if len(spare) < g.Tree.Branches && g.now.since(g.searched) > 1 {
		g.searched = g.now
		g.Effects.Discover(m.id, 4*g.Tree.Branches)
	}
	worth := func(n *neighbour) float64 {
		if n.peer.Reach == wire.ReachDialable {
			return g.uplinkOf(n)
		}
		return g.uplinkOf(n) / 2
	}
	slices.SortStableFunc(spare, func(a, b *neighbour) int { return cmp.Compare(worth(b), worth(a)) })
	spare = spare[:min(len(spare), g.Tree.Branches)]
	var total float64
	for _, n := range spare {
		total += worth(n)
	}
	own := cmp.Or(g.upload.link.estimate(), g.ordinary())
	if total < own {
		return
	}
	chunks := g.Facts.Slice(ref).Chunks()
	left := manifest.ChunkRange(0, chunks)
	share := min(1, g.Tree.Cover*own/(own+t.elsewhere))
	from := g.Rand.IntN(chunks)
	for _, n := range spare {
		stripe := take(left, from, 1+int(share*float64(chunks)*worth(n)/total))
		left = left.Minus(stripe)
		n.load = 1 // until it says otherwise
		t.branches = append(t.branches, n.peer)
		if !stripe.Empty() && !g.Tree.ReferOnly {
			n.branchOf = ref
			n.isBranch = true
			g.Effects.Send(n.peer.ID, &wire.Graft{Ref: ref, Chunks: stripe})
		}
	}
}

// grafted is the other half: an asker dials the branches, and a branch takes its stripe from the root alone.
func (s *Scheduler) grafted(root *neighbour, graft *wire.Graft) {
	d, m := s.download, s.modelOf(graft.Ref)
	if m == nil || s.Tree.Askers == 0 || m.held.has(graft.Ref.Index) {
		return
	}
	for _, p := range graft.Branches {
		if s.mesh.promising(p) {
			s.mesh.dial(p, false)
		}
	}
	if graft.Chunks.Empty() || d.wants.byRef[graft.Ref] != nil || s.upload.link.load() > s.BusyLoad {
		return
	}
	if !root.seed {
		root.viewOrNew(m).gain(graft.Ref.Index)
	}
	w := d.open(m, graft.Ref.Index)
	w.favour = spread
	w.transit = true
	w.root = root
	w.spare = w.all.Minus(graft.Chunks)
	d.classify(w)
	d.nextPlan = s.now
	s.help.favours++
}
