package retain

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// witnessShare is how many slices are put to one witness before another is chosen. Fewer would need more connections, and more
	// would leave the reading to a few disks.
	witnessShare = 8
	// WitnessChances is in how many rounds an anchor may fail to prove its copies, before a plan prefers slices that others hold.
	WitnessChances = 2
)

// An Anchor is somebody to ask for the proof that a deletion needs. Only its answer shows whether a donor is one.
type Anchor struct {
	// Peer is a seed or a donor, unless URL is set.
	Peer wire.Peer
	// Relayed means that Peer can be reached only through a tracker.
	Relayed bool
	// URL is where a web server has the files of Model.
	URL   string
	Model *manifest.Manifest
}

// An AnchorID tells anchors apart.
type AnchorID struct {
	peer  wire.PeerID
	model *manifest.Manifest
}

// ID returns what tells the anchor from others.
func (a Anchor) ID() AnchorID { return AnchorID{a.Peer.ID, a.Model} }

// OnWeb reports whether the anchor is a web origin, whose proof costs a download.
func (a Anchor) OnWeb() bool { return a.URL != "" }

func (a Anchor) String() string { return cmp.Or(a.URL, a.Peer.ID.String()) }

// A Deletion is a slice that is to go, and the anchors to ask for it.
type Deletion struct {
	// Ref is what the witnesses know the slice by.
	Ref     manifest.Ref
	Slice   manifest.Slice
	Anchors []Anchor
	// Possible, which Plan sets, lists every anchor that it had to choose from.
	Possible []Anchor
}

// Plan takes the first candidates that have an anchor, until they free needBytes, and names one anchor for each. It prefers those
// that are cheap to ask, then those that have failed in the fewest rounds, and then gives each its share in turn.
func Plan(candidates iter.Seq[Deletion], needBytes int64, failures map[AnchorID]int) (plan []Deletion) {
	// chosen counts, for each anchor, the slices that are to be deleted on the strength of its copies.
	chosen := make(map[AnchorID]int)
	for c := range candidates {
		if needBytes <= 0 {
			break
		}
		anchors := slices.DeleteFunc(slices.Clone(c.Anchors), func(a Anchor) bool { return failures[a.ID()] >= WitnessChances })
		for _, costly := range []func(Anchor) bool{Anchor.OnWeb, func(a Anchor) bool { return a.Relayed }} {
			if cheap := slices.DeleteFunc(slices.Clone(anchors), costly); len(cheap) > 0 {
				anchors = cheap
			}
		}
		if len(anchors) == 0 {
			continue
		}
		best := slices.MinFunc(anchors, func(x, y Anchor) int {
			a := x.ID()
			b := y.ID()
			return cmp.Or(failures[a]-failures[b], chosen[a]/witnessShare-chosen[b]/witnessShare, chosen[b]-chosen[a])
		})
		chosen[best.ID()]++
		needBytes -= int64(c.Slice.Bytes)
		plan = append(plan, Deletion{c.Ref, c.Slice, []Anchor{best}, c.Anchors})
	}
	return plan
}
