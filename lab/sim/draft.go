package sim

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/drafts"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// minGuesses is how many guessed slices must fit on the disk for a draft to be made, as in package pager.
const minGuesses = 8

// draft is called when the engine has asked for the slices of a miss. If it must wait for them, it runs on and guesses later ones.
func (c *chat) draft(miss plan.Miss) {
	n := c.node
	c.drafter.Reach(miss)
	if miss.Pass == 0 || float64(n.disk.freeBytes()) < float64(len(c.asked)+minGuesses)*c.model.spec.SliceMB*1e6 {
		return
	}
	c.reportDraft()
	waiting := c.waiting
	if len(waiting.missing) == 0 {
		return
	}
	for ahead, after := range c.drafter.Begin(miss) {
		c.layers = miss.Pass * c.model.spec.Layers
		n.after(after, func() {
			if len(waiting.missing) > 0 {
				c.drafter.Compute(ahead, c.misses, func(e drafts.Expert) bool { return n.disk.has(c.model.expert(e)) })
				c.reportDraft()
			}
		})
	}
}

func (c *chat) reportDraft() {
	var needed, guessed []uint32
	for _, ref := range c.asked {
		needed = append(needed, ref.Index)
	}
	for _, e := range c.drafter.Guessed() {
		guessed = append(guessed, c.model.expert(e).Index)
	}
	c.node.sched.Drafted(c.model.id, needed, guessed)
}

func (m *model) expert(e drafts.Expert) manifest.Ref {
	return m.ref(uint32(m.dense + e.Layer*m.spec.Experts + e.Number))
}
