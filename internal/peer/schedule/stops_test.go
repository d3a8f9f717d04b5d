package schedule_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newChatter(t *testing.T) *node {
	return newNode(t, wire.Peer{Role: wire.Chatter, Reach: wire.ReachDialable}, 1, true)
}

// addHolder connects a peer that has every slice.
func (n *node) addHolder(name string, chunksPerS int) *peer {
	p := n.addPeer(name)
	p.uplink.chunksPerS = chunksPerS
	for index := range p.has {
		p.has[index] = true
	}
	p.connect()
	return p
}

// turn describes a chat up to its first request.
type turn struct {
	// usedBy is how many of 100 chats have used each slice.
	usedBy                                 int
	earlierReply, promptTokens, writtenNow int
}

// firstClaim returns the urgency that a chat states in its first request, before it has waited at all.
func (c turn) firstClaim(t *testing.T) time.Duration {
	n := newChatter(t)
	source := n.addHolder("alice", 20)
	var demand []wire.Demand
	for index := range uint32(modelSlices) {
		demand = append(demand, wire.Demand{Index: index, Asked: c.usedBy, Of: 100})
	}
	n.Counted(model, demand)
	write := func(tokens int) {
		for range tokens {
			n.Token(model)
		}
	}
	n.Prompt(model, 1)
	write(c.earlierReply)
	n.BeginTurn()
	n.Prompt(model, c.promptTokens)
	write(c.writtenNow)
	n.Want(ref(0), wire.ClassDemand)
	n.run(time.Second, func() bool { return source.asked })
	if !source.asked {
		t.Fatal("the source was not asked")
	}
	return time.Duration(source.link.claimedMs) * time.Millisecond
}

func TestUrgencyIncludesTheStopsAhead(t *testing.T) {
	for name, c := range map[string]struct{ more, fewer turn }{
		"a short prompt leaves more stops than a long one": {
			turn{usedBy: 50, promptTokens: 20}, turn{usedBy: 50, promptTokens: 200},
		},
		"a model whose chats all use the same experts has none": {
			turn{usedBy: 50, promptTokens: 20}, turn{usedBy: 100, promptTokens: 20},
		},
		"a reply that is under way has fewer left": {
			turn{usedBy: 50, promptTokens: 50}, turn{usedBy: 50, promptTokens: 20, writtenNow: 30},
		},
		"a user whose replies are long has more": {
			turn{usedBy: 50, earlierReply: 200, promptTokens: 10}, turn{usedBy: 50, earlierReply: 10, promptTokens: 200},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if more, fewer := c.more.firstClaim(t), c.fewer.firstClaim(t); more < fewer+time.Second/2 {
				t.Errorf("the chat with more stops ahead claims %v, and the other %v", more, fewer)
			}
		})
	}
}

func TestALateCrowdIsBelievedByAChatterThatWasAsLate(t *testing.T) {
	for name, c := range map[string]struct {
		ownWait, claim time.Duration
		mainlyServed   string
	}{
		"the node was never late":          {0, 100 * time.Second, "newcomer"},
		"the node was as late":             {100 * time.Second, 100 * time.Second, "crowd"},
		"the crowd claims to be far later": {100 * time.Second, 200 * time.Second, "newcomer"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newChatter(t)
			n.BeginTurn()
			n.Want(ref(0), wire.ClassDemand)
			n.run(c.ownWait, never)
			for index := range modelSlices {
				n.gain(index)
			}
			n.EndTurn()
			ask := func(name string, urgency time.Duration) {
				p := n.addPeer(name)
				p.connect()
				for index := range modelSlices {
					p.link.wants = append(p.link.wants, index)
				}
				p.link.urgencyMs = int(urgency.Milliseconds())
				p.ask()
			}
			for range 4 {
				ask("crowd", c.claim)
			}
			ask("newcomer", 0)
			n.run(30*time.Second, never)
			if got := n.mostly(func(p *peer) int { return p.took }); got != c.mainlyServed {
				t.Errorf("mainly served: %s, want %s", got, c.mainlyServed)
			}
		})
	}
}
