package exchange

import "time"

// DeliverUnlistedUntil makes the Exchange act as if chunks of replaced versions kept coming until some time.
func (x *Exchange) DeliverUnlistedUntil(t time.Time) { x.do(func() { x.unlistedChunkAt = t }) }

// NeedsOnlooker reports whether a private node would turn to an onlooker for a slice that only a web server has besides.
func (x *Exchange) NeedsOnlooker(starved bool) (needs bool) {
	x.do(func() { needs = x.failedHolders.needOnlooker([]holder{{webServerOf: 1}}, starved, time.Now()) })
	return needs
}
