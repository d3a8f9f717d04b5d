package sim

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/fill"
)

// filler does for a chatter what pager.Filler does in a real node.
type filler struct {
	policy *fill.Policy
	// tokens is how many tokens the engine has written in this turn.
	tokens int
}

func newFiller(horizonTokens float64, m *model) *filler {
	shape := fill.Shape{FirstExpert: m.dense, Layers: m.spec.Layers, Experts: m.spec.Experts}
	return &filler{policy: fill.New(shape, horizonTokens)}
}

func (f *filler) turnChanged() {
	f.policy.TurnChanged()
	f.tokens = 0
}

func (f *filler) use(refs []manifest.Ref) (review bool) {
	for _, ref := range refs {
		review = f.policy.Used(int(ref.Index)) || review
	}
	return review
}

// writeUpTo has the engine write tokens until the turn has the given number. Each pass through the model yields one token.
func (c *chat) writeUpTo(tokens int) {
	f := c.filler
	review := false
	for ; f.tokens < tokens; f.tokens++ {
		c.node.sched.Token(c.model.id)
		review = f.policy.Token() || review
	}
	if review {
		c.reviewFill()
	}
}

// reviewFill gives the scheduler an up-to-date list of the slices to fetch while the downlink is idle.
func (c *chat) reviewFill() {
	if !c.node.w.Settings.IdleFetch {
		return
	}
	var rest []uint32
	if c.hasRoomForAll(c.model) {
		rest = c.filler.policy.Slices()
	}
	c.node.sched.Fill(c.model.id, rest)
}

// hasRoomForAll reports whether the rest of a model fits on the disk without an eviction.
func (c *chat) hasRoomForAll(m *model) bool {
	n := c.node
	var missingBytes int64
	for i := range uint32(m.Len()) {
		if ref := m.ref(i); !n.disk.has(ref) {
			missingBytes += int64(n.w.slice(ref).Bytes)
		}
	}
	return missingBytes <= n.disk.freeBytes()
}
