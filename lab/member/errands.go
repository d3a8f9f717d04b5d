//go:build linux

package member

import (
	"context"
	"time"
)

// errandsEvery is how often a donor is asked how much it has fetched for other peers. One that is killed takes at most
// that much of its count with it.
const errandsEvery = time.Second

// An errandCounter is a Peer that counts the weights it has fetched on behalf of other peers.
// Kernel links cannot overhear a donor's orders, and on its disk an errand looks
// like any other slice, so there the lab has to take its word.
type errandCounter interface {
	errandBytes() (int64, error)
}

// tellErrands tells the runner of each rise in the count. It looks once more when ctx ends.
func (m *member) tellErrands(ctx context.Context, v errandCounter) {
	for told := int64(0); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(errandsEvery):
		}
		if total, err := v.errandBytes(); err != nil {
			m.log.Warn("cannot read how much the donor has fetched for other peers", "error", err)
		} else if total > told {
			m.note(Note{Kind: Errand, Bytes: total - told})
			told = total
		}
	}
}
