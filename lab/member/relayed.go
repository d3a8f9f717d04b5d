//go:build linux

package member

import (
	"context"
	"time"
)

// relayedEvery is how often a donor is asked how much it has fetched for other peers. One that is killed takes at most
// that much of its count with it.
const relayedEvery = time.Second

// A relayCounter is a Peer that counts the weights it has fetched on behalf of other peers.
// Kernel links cannot overhear a donor's orders, and on its disk a relayed slice looks
// like any other slice, so there the lab has to take its word.
type relayCounter interface {
	relayedBytes() (int64, error)
}

// reportRelayed tells the runner of each rise in the bytes that a donor has relayed. It looks once more when ctx ends.
func (m *member) reportRelayed(ctx context.Context, v relayCounter) {
	for told := int64(0); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(relayedEvery):
		}
		if total, err := v.relayedBytes(); err != nil {
			m.log.Warn("cannot read how much the donor has fetched for other peers", "error", err)
		} else if total > told {
			m.note(Note{Kind: Relayed, Bytes: total - told})
			told = total
		}
	}
}
