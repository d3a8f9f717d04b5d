package exchange

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Activity returns how much the node has uploaded, and how late its chat is. It leaves the rate of upload to the caller.
func (x *Exchange) Activity() wire.Activity {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sched.At(time.Now())
	lateS, waits := x.sched.ChatLateS()
	return wire.Activity{Stated: true, SentBytes: x.sentBytes.Load(), ChatWaits: waits, LateMs: int64(1000 * lateS)}
}
