package donor

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An owner waits for a leaver, so its retired slices are not shared out by rank. Several takers each get the next one as soon as they
// are ready, and an idle one also gets those over which another is slow. The leaver waits for as long as pieces move, since its own
// uplink may be what is slow.

const (
	takersAtOnce = 8
	// slowTake is how long a taker has a slice to itself.
	slowTake = 2 * time.Second
)

// HandOn replaces this donor's copy of each retired slice that would have too few without it, as far as other donors have room.
func (r *Retired) HandOn(ctx context.Context, terms Terms) {
	meta := r.donor.cfg.Metadata
	for _, version := range meta.Retired() {
		if !terms.DeleteReplaced || !meta.HasSuccessor(version) {
			r.handOn(ctx, version)
		}
	}
}

func (r *Retired) handOn(ctx context.Context, version metadata.Retired) {
	short, _ := r.count(ctx, version, 0)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	queue := &handOnQueue{offeredAt: make(map[*shortage]time.Time)}
	lacking := make(map[wire.PeerID][]*shortage)
	takers := make(map[wire.PeerID]wire.Peer)
	for i := range short {
		queue.offeredAt[&short[i]] = time.Time{}
		for _, p := range short[i].takers {
			lacking[p.ID] = append(lacking[p.ID], &short[i])
			takers[p.ID] = p
		}
	}
	given := func(s *shortage) {
		if queue.finish(s) == 0 {
			stop()
		}
	}
	var giving errgroup.Group
	giving.SetLimit(takersAtOnce)
	for _, id := range shuffled(slices.Collect(maps.Keys(takers))) {
		giving.Go(func() error {
			if err := r.give(ctx, takers[id], version, queue.shareOf(ctx, lacking[id]), given); err != nil {
				r.donor.cfg.Log.Debug("another donor has not taken copies of a retired version", "peer", id, "error", err)
			}
			return nil
		})
	}
	_ = giving.Wait() // No goroutine of the group returns an error.
}

// A handOnQueue deals a leaver's slices to the takers. It is safe for concurrent use.
type handOnQueue struct {
	mu sync.Mutex
	// offeredAt holds the slices that nobody has taken yet, and when each was last offered.
	offeredAt map[*shortage]time.Time
}

// shareOf yields those of the slices that a taker lacks which are its to take, until all of them have been taken or ctx ends.
func (q *handOnQueue) shareOf(ctx context.Context, lacking []*shortage) iter.Seq[*shortage] {
	return func(yield func(*shortage) bool) {
		for again := false; len(lacking) > 0; again = true {
			var busy []*shortage
			for _, s := range lacking {
				switch claimed, wanted := q.claim(s, again); {
				case claimed && !yield(s):
					return
				case wanted && !claimed:
					busy = append(busy, s)
				}
			}
			if lacking = busy; len(busy) > 0 && !ctxtime.Sleep(ctx, slowTake/20) {
				return
			}
		}
	}
}

// claim reports whether a slice is to be offered now, and whether it is still wanted at all. One that another taker has been
// offered is only if again is set.
func (q *handOnQueue) claim(s *shortage, again bool) (claimed, wanted bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	at, wanted := q.offeredAt[s]
	isLate := again && time.Since(at) >= slowTake
	if claimed = wanted && (at.IsZero() || isLate); claimed {
		q.offeredAt[s] = time.Now()
	}
	return claimed, wanted
}

// finish takes a slice off the queue, and returns how many are left.
func (q *handOnQueue) finish(s *shortage) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.offeredAt, s)
	return len(q.offeredAt)
}
