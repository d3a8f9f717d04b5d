package trackerclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A rescue is a repair that is ordered by a tracker which the donor does not follow. That tracker may lie, or may not see all the
// holders. Where nobody is trusted, a needless copy keeps its room for good. So there the donor first asks its leader who has the
// slice, unless half of its disk would stay free, and declines if three of them prove it. The leader's word alone is not enough, since it may be the one at fault.
// In any swarm it does the same before a rescue takes a retired model's room.
const (
	// maxRescues is how many slices a donor may be fetching, and still take a rescue. As many again may wait to be checked.
	maxRescues = 128
	// rescueCheckers is how many lookups, and how many rescues' proofs, may be under way at once. Each checker then pauses for rescueGap. They keep a
	// flood of orders from using up the donor's connections, or what its leader allows it to ask.
	rescueCheckers = 4
	rescueGap      = time.Second / 4
	// rescuePatience is how long the leader may take to name the holders, and then how long they may take to answer.
	rescuePatience = 3 * time.Second
)

type rescue struct {
	from *session
	wire.Assignment
	// holders lists the donors that the leader says have the slice.
	holders []wire.Peer
}

// takeRescue passes a rescue on to the donor, if there is room for it, or has it checked first. It reports whether it did either.
func (s *session) takeRescue(a wire.Assignment, heeded *wire.Orders) bool {
	c := s.client
	if a.Class != wire.ClassRepair || c.role != wire.Donor {
		return false
	}
	evicts := c.metadata.Catalog().Evicts()
	if evicts && s.heedRescue(a, heeded, false) {
		return true
	}
	if c.doubted == maxRescues || (evicts && c.obsoleteBytes == 0) {
		return false
	}
	c.doubted++
	c.rescues <- rescue{from: s, Assignment: a} // The channel has room for maxRescues.
	return true
}

// heedRescue adds a rescue to heeded if the donor has a slot and room for it, and reports whether it did.
func (s *session) heedRescue(a wire.Assignment, heeded *wire.Orders, displaces bool) bool {
	c := s.client
	fits := len(c.taken)+len(heeded.Fetch) < maxRescues && c.takeRoom(a.Ref, displaces)
	if fits {
		heeded.Fetch = append(heeded.Fetch, a)
		s.rescuedAt = time.Now()
	}
	return fits
}

// sortRescues asks the leader about the waiting rescues, many at a time, until ctx ends. It passes on those that are plainly
// needed, and leaves the others to checkRescues.
func (c *Client) sortRescues(ctx context.Context) {
	for ctxtime.Sleep(ctx, rescueGap) {
		var batch []rescue
		select {
		case <-ctx.Done():
			return
		case r := <-c.rescues:
			batch = append(batch, r)
		}
		for more := true; more; {
			select {
			case r := <-c.rescues:
				batch = append(batch, r)
			default:
				more = false
			}
		}
		batch = c.heedRescuesIf(batch, func(r rescue) bool { return c.leavesHalfFree(r.Ref) })
		if len(batch) == 0 {
			continue
		}
		refs := make([]manifest.Ref, len(batch))
		for i, r := range batch {
			refs[i] = r.Ref
		}
		for i, holders := range c.leadersHolders(ctx, refs) {
			batch[i].holders = holders
		}
		for _, r := range c.heedRescuesIf(batch, func(r rescue) bool { return len(r.holders) < wire.Floor }) {
			c.disputed <- r // The channel has room for maxRescues.
		}
	}
}

// heedRescuesIf passes on the rescues that are needed, as far as there is room for them, and returns the others.
func (c *Client) heedRescuesIf(batch []rescue, needed func(rescue) bool) (others []rescue) {
	heeded := make(map[*session]*wire.Orders)
	for _, r := range batch {
		if !needed(r) {
			others = append(others, r)
			continue
		}
		if heeded[r.from] == nil {
			heeded[r.from] = new(wire.Orders)
		}
		c.mu.Lock()
		if !r.from.heedRescue(r.Assignment, heeded[r.from], true) {
			r.from.decline(&wire.Orders{Fetch: []wire.Assignment{r.Assignment}})
		}
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubted -= len(batch) - len(others)
	for from, orders := range heeded {
		from.deliver(orders)
	}
	return others
}

// checkRescues declines the rescues whose slices three holders prove, and passes on the others, until ctx ends.
func (c *Client) checkRescues(ctx context.Context) {
	for ctxtime.Sleep(ctx, rescueGap) {
		select {
		case <-ctx.Done():
		case r := <-c.disputed:
			needed := func(r rescue) bool { return !c.needless(ctx, r.Ref, r.holders, wire.Floor) }
			if needless := c.heedRescuesIf([]rescue{r}, needed); len(needless) > 0 {
				c.mu.Lock()
				c.doubted--
				r.from.decline(&wire.Orders{Fetch: []wire.Assignment{r.Assignment}})
				c.mu.Unlock()
			}
		}
	}
}

// leavesHalfFree reports whether a slice fits in the half of the disk that spare copies may fill anyway.
func (c *Client) leavesHalfFree(ref manifest.Ref) bool {
	slice, _ := c.metadata.Slice(ref)
	c.mu.Lock()
	space, spareBytes := c.space, c.spareBytes
	c.mu.Unlock()
	return space != nil && spareBytes-int64(slice.Bytes) >= space().LimitBytes/2
}

// prove is like audit.Examine, but asks again until ctx ends if the holder says that it is asked too often. To believe that would
// let a leader name false holders, and to give up at once would let a flood of orders through.
func (c *Client) prove(ctx context.Context, claim audit.Claim) error {
	for {
		var excused *audit.ExcusedError
		if err := audit.Examine(ctx, c.host, claim); !errors.As(err, &excused) || !ctxtime.Sleep(ctx, rescueGap) {
			return err
		}
	}
}

// needless reports whether enough of the holders that the leader has named prove that they keep a slice.
func (c *Client) needless(ctx context.Context, ref manifest.Ref, holders []wire.Peer, enough int) bool {
	slice, known := c.metadata.Slice(ref)
	if !known {
		return true
	}
	if len(holders) < enough {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	holders = holders[:min(len(holders), 2*wire.Floor)]
	verdicts := make(chan error, len(holders))
	for _, h := range holders {
		claim := audit.Claim{Peer: h, Samples: []audit.Sample{{Ref: ref, Slice: slice}}, Keeper: true}
		go func() { verdicts <- c.prove(ctx, claim) }()
	}
	copies := 0
	for range holders {
		if err := <-verdicts; err == nil {
			copies++
		}
		if copies == enough {
			cancel()
		}
	}
	return copies >= enough
}

// leadersHolders returns, for each slice, the other donors that the leader says have all of it. It asks no other tracker.
func (c *Client) leadersHolders(ctx context.Context, refs []manifest.Ref) [][]wire.Peer {
	answers := make(chan wire.Message, 1)
	c.mu.Lock()
	if leader := c.trackers.leader; leader != nil && len(leader.calls) < maxBacklog {
		query := &wire.Lookup{Class: wire.ClassExtra, Refs: refs, Unlisted: true, Keepers: true}
		leader.call(query, new(wire.Sources).Kind(), false, answers)
	} else {
		answers <- nil
	}
	c.mu.Unlock()

	var answer wire.Message
	select {
	case answer = <-answers:
	case <-time.After(rescuePatience):
	case <-ctx.Done():
	}
	holders := make([][]wire.Peer, len(refs))
	if sources, ok := answer.(*wire.Sources); ok && len(sources.Lists) == len(refs) {
		for i, list := range sources.Lists {
			for _, s := range list {
				repeated := slices.ContainsFunc(holders[i], func(h wire.Peer) bool { return h.ID == s.ID })
				if s.Whole && s.Role == wire.Donor && !repeated {
					holders[i] = append(holders[i], s.Peer)
				}
			}
		}
	}
	return holders
}
