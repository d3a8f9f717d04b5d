package schedule_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// FuzzPeers has neighbours say anything that the wire allows to a node of each role. The node must
// keep the contract of its Effects throughout, and afterwards still fetch from honest peers and serve them.
func FuzzPeers(f *testing.F) {
	for seed := range uint64(48) {
		rng := rand.New(rand.NewPCG(seed, 1))
		input := make([]byte, 2000)
		for i := range input {
			input[i] = byte(rng.Uint32())
		}
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		in := &choices{input[:min(len(input), 4000)]}
		self := wire.Peer{Role: pick(in, wire.Chatter, wire.Donor, wire.Seed), Reach: wire.ReachDialable}
		n := newNode(t, self, 1, false)
		n.noRoom = in.flag()
		n.onLAN = in.flag()
		n.gain(0)
		holder := n.addPeer("holder")
		asker := n.addPeer("asker")
		var strangers []*peer
		for range 4 {
			p := n.addPeer("stranger")
			p.manner = pick(in, honest, silent, boastful, ungrateful)
			p.has[1] = true
			p.has[2] = true
			strangers = append(strangers, p)
		}
		if self.Role != wire.Seed {
			n.BeginTurn()
			n.Prompt(model, 1)
			n.Want(ref(1), wire.ClassDemand)
			n.Want(ref(2), wire.ClassExtra)
			n.Prefetch(model, []wire.Demand{{Index: 3, Asked: 100, Of: 100}})
		}
		for len(in.rest) > 0 {
			in.randomEvent(pick(in, strangers...))
			if self.Role != wire.Seed {
				in.chatEvent(n)
			}
			n.run(pick(in, tick, tick, tick, 100*time.Millisecond, 2*time.Second), never)
		}

		holder.has[4] = true
		asker.connect()
		asker.link.wants = []int{0}
		asker.ask()
		fetching := self.Role != wire.Seed && n.Want(ref(4), wire.ClassDemand)
		over := func() bool { return asker.took >= sliceChunks && n.whole[4] == fetching }
		n.run(time.Minute, over)
		if !over() {
			t.Errorf("an honest peer got %d chunks, and the node has %d of a slice that it awaits", asker.took, n.chunks[4].Len())
		}
	})
}

// choices reads a fuzzer's bytes as a series of choices, mostly among values that the scheduler must tell apart.
type choices struct{ rest []byte }

func pick[T any](in *choices, among ...T) T {
	if len(in.rest) == 0 {
		return among[0]
	}
	choice := among[int(in.rest[0])%len(among)]
	in.rest = in.rest[1:]
	return choice
}

func some[T any](in *choices, one func() T) (list []T) {
	for range pick(in, 0, 1, 1, 2, 5) {
		list = append(list, one())
	}
	return list
}

// randomEvent has a peer connect, hang up, or send a message.
func (in *choices) randomEvent(p *peer) {
	switch {
	case p.link == nil:
		p.connect()
	case in.seldom():
		p.link = nil
		p.n.Disconnected(p.ID)
	default:
		p.n.Receive(p.ID, p.n.overTheWire(in.message(p)))
	}
}

// chatEvent sometimes moves the node's own chat on, or gives it a tracker's counts, which may be false.
func (in *choices) chatEvent(n *node) {
	switch {
	case in.seldom():
		counts := some(in, func() wire.Demand {
			asked := pick(in, 1, 2, math.MaxInt32)
			return wire.Demand{Index: in.index(), Asked: asked, Of: max(asked, in.amount())}
		})
		n.Counted(model, counts)
		n.Prefetch(model, counts)
	case in.seldom():
		n.Used(in.ref())
	case in.seldom():
		n.Token(model)
	case in.seldom():
		n.EndTurn()
		n.BeginTurn()
		n.Prompt(model, 1)
	}
}

func (in *choices) message(p *peer) wire.Message {
	switch pick(in, wire.KindRequest, wire.KindRequest, wire.KindHave, wire.KindRefuse, wire.KindWish, wire.KindFollow, wire.KindPing, wire.KindGreeting) {
	case wire.KindRequest:
		return &wire.Request{
			Received: pick[uint64](in, 0, p.link.received, p.link.received+1, math.MaxUint64), UrgencyMs: in.amount(), UpBytesPerS: int64(in.amount()),
			Load: in.load(), Batch: pick(in, 0, 1, manifest.MaxChunks), Cancels: some(in, in.ask), Asks: some(in, in.ask),
			OwnUrgencyMs: in.amount(), StarvationMs: in.amount(), Sponsor: pick[wire.Sponsor](in, 0, 1, 2),
		}
	case wire.KindHave:
		parts := some(in, func() wire.Part { return wire.Part{Index: in.index(), Chunks: in.chunks()} })
		return &wire.Have{Model: in.model(), Whole: some(in, in.index), Parts: parts, UpBytesPerS: int64(in.amount()), Load: in.load()}
	case wire.KindRefuse:
		others := some(in, func() wire.Peer { return in.peer(p) })
		return &wire.Refuse{Ref: in.ref(), Chunks: in.chunks(), Busy: in.flag(), Sent: in.chunks(), Others: others}
	case wire.KindWish:
		return &wire.Wish{Model: in.model(), UrgencyMs: in.amount(), Needed: some(in, in.index), Likely: some(in, in.index)}
	case wire.KindFollow:
		return &wire.Follow{Model: in.model(), Stop: in.flag(), UrgencyMs: in.amount()}
	case wire.KindPing:
		return &wire.Ping{Reply: in.flag()}
	}
	return &wire.Greeting{Self: in.peer(p), UpBytesPerS: int64(in.amount()), Load: in.load(), NoHelp: in.flag(), Private: in.flag()}
}

func (in *choices) flag() bool              { return pick(in, false, true) }
func (in *choices) seldom() bool            { return pick(in, append(make([]bool, 15), true)...) }
func (in *choices) amount() int             { return pick(in, 0, 1, 5_000_000, math.MaxInt32, math.MaxInt) }
func (in *choices) load() float64           { return pick(in, 0, 0.5, 1) }
func (in *choices) model() manifest.ModelID { return pick(in, model, model, model, model+1) }
func (in *choices) index() uint32 {
	return pick[uint32](in, 0, 1, 2, 3, 4, modelSlices, math.MaxUint32)
}
func (in *choices) ref() manifest.Ref { return manifest.Ref{Model: in.model(), Index: in.index()} }

func (in *choices) chunks() manifest.ChunkSet {
	return pick(in, allChunks(), manifest.ChunkSet{}, manifest.ChunkRange(0, 1), manifest.ChunkRange(sliceChunks-1, 2), manifest.ChunkRange(0, manifest.MaxChunks))
}

func (in *choices) ask() wire.Ask {
	class := pick(in, wire.ClassDemand, wire.ClassRepair, wire.ClassPrefetch, wire.ClassExtra)
	return wire.Ask{Ref: in.ref(), Chunks: in.chunks(), Class: class, Hashes: in.flag(), ElsewhereBytesPerS: pick[int64](in, 0, 1, 1<<62)}
}

// peer describes the sender, the node or another, in any role.
func (in *choices) peer(sender *peer) wire.Peer {
	p := pick(in, sender.Peer, sender.n.self, pick(in, sender.n.peers...).Peer)
	p.Role = pick(in, wire.Chatter, wire.Donor, wire.Seed)
	return p
}
