package exchange

import "time"

// DeliverUnlistedUntil makes the Exchange act as if chunks of replaced versions kept coming until some time.
func (x *Exchange) DeliverUnlistedUntil(t time.Time) { x.do(func() { x.unlistedChunkAt = t }) }
