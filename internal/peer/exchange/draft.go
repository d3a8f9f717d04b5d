package exchange

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Drafted replaces the slices that an engine is about to wait for, and those that it may use after them, the soonest first.
// The latter are fetched as far as that pays, until the turn ends. No stored slice is ever evicted to make room for them.
func (x *Exchange) Drafted(model manifest.ModelID, needed, guessed []uint32) {
	x.do(func() { x.sched.Drafted(model, needed, guessed) })
}
