package schedule_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// manner is how a made-up peer behaves.
type manner string

const (
	honest     manner = "honest"
	dead       manner = "dead"       // A dead peer answers neither dials nor messages.
	silent     manner = "silent"     // A silent peer answers pings, and never sends what it is asked for.
	selective  manner = "selective"  // A selective peer sends everything except the first chunk of a slice that a chat is waiting for.
	boastful   manner = "boastful"   // A boastful peer refuses the slices that it has announced.
	busy       manner = "busy"       // A busy peer refuses every ask as busy.
	besieged   manner = "besieged"   // A besieged peer has others waiting who are besiegedMs late, and serves only a greater urgency.
	corrupt    manner = "corrupt"    // A corrupt peer sends chunks that fail verification.
	hashless   manner = "hashless"   // A hashless peer sends chunks without the hashes that verify them.
	ungrateful manner = "ungrateful" // An ungrateful peer never acknowledges what it is sent.
	blocked    manner = "blocked"    // A blocked peer reads nothing, so what it is sent stays in the transport.
)

const besiegedMs = 300_000

// peer is a made-up neighbour, which speaks just enough of the exchange protocol.
type peer struct {
	wire.Peer
	n       *node
	name    string
	network netip.Prefix
	manner  manner
	has     [modelSlices]bool
	uplink  pipe
	// unlisted means that no tracker names the peer.
	unlisted bool
	private  bool
	// helps means that the peer gets any slice that a wish asks it to relay.
	helps bool

	// lateReceipts is how long the peer takes to acknowledge a chunk.
	lateReceipts time.Duration
	// load is the share of its uplink that the peer says is in use.
	load float64
	// slowHandshake is how much longer than usual the peer takes to answer a dial.
	slowHandshake time.Duration

	// link is the peer's connection to the node, or nil if it has none.
	link    *link
	ringing bool
	peerRecord
}

// peerRecord is what has passed between a peer and the node since it was last cleared.
type peerRecord struct {
	dialled, dropped, asked, wished, told bool
	// gave and took count the chunks that the peer has sent to the node, and received from it.
	gave, took           int
	lacked, askedToRelay bool
	referredTo           []wire.PeerID
	// batched means that the peer was sent several chunks in one batch.
	batched bool
	// toldSole means that the peer is a seed, and that the node has said that no volunteer could supply some ask.
	toldSole bool
	// lastSponsor is the sponsor that the node named in its last Request to the peer.
	lastSponsor wire.Sponsor
}

// link is one connection's state, at the peer's end.
type link struct {
	// queue lists the node's unanswered asks.
	queue   []wire.Ask
	sending bool
	// claimedMs is the urgency that the node last stated, and starvationMs is the part of it that ends with the next chunk.
	claimedMs, starvationMs int
	// heardLoad is the load that the node last stated in a Have.
	heardLoad float64

	// The remaining fields describe what the peer asks of the node.
	// wants lists the slices that the peer is fetching, in order.
	wants     []int
	class     wire.Class
	urgencyMs int
	sponsor   wire.Sponsor
	relay     bool
	elsewhere int64

	// prefetches lists the slices that the peer is prefetching beside its wants, in order.
	prefetches []int
	// ownUrgencyMs is the urgency of the peer's own chat, without what it repeats for a sponsor.
	ownUrgencyMs int

	pending  [modelSlices]manifest.ChunkSet
	got      [modelSlices]manifest.ChunkSet
	received uint64
}

func (n *node) addPeer(name string) *peer {
	number := len(n.peers) + 1
	p := &peer{n: n, name: name, manner: honest, uplink: pipe{chunksPerS: 20}, network: network(number)}
	p.Role = wire.Chatter
	p.Reach = wire.ReachDialable
	binary.BigEndian.PutUint32(p.ID[:], uint32(number))
	n.peers = append(n.peers, p)
	return p
}

func network(number int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(number >> 8), byte(number), 0}), 24)
}

func (p *peer) upBytesPerS() int64 { return int64(p.uplink.chunksPerS) * chunkBytes }

func (p *peer) source() wire.Source {
	return wire.Source{Peer: p.Peer, Whole: slices.Contains(p.has[:], true), UpBytesPerS: p.upBytesPerS(), Load: p.load}
}

func (p *peer) connect() {
	p.link = &link{}
	if !p.n.Connected(p.ID, p.network) {
		p.link = nil
		return
	}
	p.say(&wire.Greeting{Self: p.Peer, UpBytesPerS: p.upBytesPerS(), Load: p.load, Private: p.private})
}

// later does something after a while, if the connection lasts and the peer is alive.
func (p *peer) later(d time.Duration, do func()) {
	l := p.link
	p.n.after(d, func() {
		if l != nil && p.link == l && p.manner != dead {
			do()
		}
	})
}

func (p *peer) say(m wire.Message) { p.later(oneWay, func() { p.n.Receive(p.ID, m) }) }

func (p *peer) hear(m wire.Message) {
	switch m := m.(type) {
	case *wire.Ping:
		if !m.Reply {
			p.say(&wire.Ping{Reply: true})
		}
	case *wire.Follow:
		p.announce()
	case *wire.Have:
		p.told = p.told || len(m.Whole) > 0
		p.link.heardLoad = m.Load
	case *wire.Wish:
		p.grant(m)
	case *wire.Request:
		p.lastSponsor = m.Sponsor
		p.link.claimedMs = m.UrgencyMs
		p.link.starvationMs = m.StarvationMs
		p.enqueue(m)
		p.serve()
	case *wire.Refuse:
		p.refused(m)
	}
}

func (p *peer) announce() {
	have := &wire.Have{Model: model, UpBytesPerS: p.upBytesPerS(), Load: p.load}
	for index, held := range p.has {
		if held {
			have.Whole = append(have.Whole, uint32(index))
		}
	}
	p.say(have)
}

func (p *peer) grant(wish *wire.Wish) {
	p.wished = true
	p.askedToRelay = p.askedToRelay || len(wish.Needed) > 0
	if p.helps {
		p.later(time.Second/2, func() {
			for _, index := range wish.Needed {
				p.has[index] = true
			}
			p.announce()
		})
	}
}

func (p *peer) enqueue(r *wire.Request) {
	l := p.link
	for _, cancel := range r.Cancels {
		for i, a := range l.queue {
			if a.Ref == cancel.Ref {
				l.queue[i].Chunks = a.Chunks.Minus(cancel.Chunks)
			}
		}
	}
	for _, a := range r.Asks {
		p.asked = true
		p.toldSole = p.toldSole || (p.Role == wire.Seed && !a.Chunks.Empty() && a.ElsewhereBytesPerS == 0)
		switch {
		case a.Chunks.Empty():
			l.reclass(a)
		case p.manner == busy, p.manner == boastful, !p.has[a.Ref.Index]:
			p.say(&wire.Refuse{Ref: a.Ref, Chunks: a.Chunks, Busy: p.manner == busy})
		case p.manner == selective && a.Class == wire.ClassDemand:
			a.Chunks = a.Chunks.Minus(manifest.ChunkRange(0, 1))
			l.queue = append(l.queue, a)
		default:
			l.queue = append(l.queue, a)
		}
	}
	l.queue = slices.DeleteFunc(l.queue, func(a wire.Ask) bool { return a.Chunks.Empty() })
	slices.SortStableFunc(l.queue, func(a, b wire.Ask) int { return int(a.Class) - int(b.Class) })
}

func (l *link) reclass(to wire.Ask) {
	for i := range l.queue {
		if l.queue[i].Ref == to.Ref {
			l.queue[i].Class = to.Class
		}
	}
}

// serve sends the first chunk that has been asked for, and then goes on to the next.
func (p *peer) serve() {
	l := p.link
	outranked := p.manner == besieged && l.claimedMs < besiegedMs
	if l.sending || len(l.queue) == 0 || p.manner == silent || outranked {
		return
	}
	l.claimedMs -= l.starvationMs
	l.starvationMs = 0
	a := l.queue[0]
	a.Chunks = manifest.ChunkRange(a.Chunks.NextRun(0, 1))
	a.Hashes = a.Hashes && p.manner != hashless
	l.queue[0].Chunks = l.queue[0].Chunks.Minus(a.Chunks)
	if l.queue[0].Chunks.Empty() {
		l.queue = l.queue[1:]
	}
	l.sending = true
	p.later(p.uplink.carry(p.n.now, 1).Sub(p.n.now), func() {
		p.later(oneWay, func() {
			if p.manner == corrupt {
				p.n.Cheated(p.ID)
			} else {
				p.n.store(p, a)
			}
		})
		l.sending = false
		p.serve()
	})
}

// ask keeps the peer's first two unfinished slices asked for, and acknowledges what has come.
func (p *peer) ask() {
	l := p.link
	r := &wire.Request{Received: l.received, UrgencyMs: l.urgencyMs, UpBytesPerS: p.upBytesPerS(), Batch: 2, Sponsor: l.sponsor}
	r.OwnUrgencyMs = l.ownUrgencyMs
	if p.manner == ungrateful {
		r.Received = 0
	}
	l.wants = l.askFor(r, l.wants, l.class)
	l.prefetches = l.askFor(r, l.prefetches, wire.ClassPrefetch)
	p.say(r)
}

// askFor adds asks for the first two unfinished slices of a list to a Request, and returns all the unfinished ones.
func (l *link) askFor(r *wire.Request, list []int, class wire.Class) []int {
	list = slices.DeleteFunc(list, func(index int) bool { return l.got[index] == allChunks() })
	for _, index := range list[:min(len(list), 2)] {
		if chunks := allChunks().Minus(l.got[index]).Minus(l.pending[index]); !chunks.Empty() {
			r.Asks = append(r.Asks, wire.Ask{Ref: ref(index), Chunks: chunks, Class: class, Hashes: true, Relay: l.relay, ElsewhereBytesPerS: l.elsewhere})
			l.pending[index] = l.pending[index].Union(chunks)
		}
	}
	return list
}

// take receives chunks from the node.
func (p *peer) take(a wire.Ask) {
	l := p.link
	index := a.Ref.Index
	l.got[index] = l.got[index].Union(a.Chunks)
	l.pending[index] = l.pending[index].Minus(a.Chunks)
	p.took += a.Chunks.Len()
	p.batched = p.batched || a.Chunks.Len() > 1
	acknowledge := func() {
		l.received += uint64(a.Chunks.Len())
		p.ask()
	}
	if p.lateReceipts == 0 {
		acknowledge()
	} else {
		p.later(p.lateReceipts, acknowledge)
	}
}

// refused asks again after a while.
func (p *peer) refused(r *wire.Refuse) {
	p.lacked = p.lacked || !r.Busy
	for _, other := range r.Others {
		p.referredTo = append(p.referredTo, other.ID)
	}
	if r.Ref.Model == model && r.Ref.Index < modelSlices {
		p.later(time.Second/4, func() {
			p.link.pending[r.Ref.Index] = p.link.pending[r.Ref.Index].Minus(r.Chunks)
			p.ask()
		})
	}
}

// wish sends a Wish every second, until a time.
func (p *peer) wish(wish *wire.Wish, until time.Time) {
	if p.n.now.Before(until) {
		p.say(wish)
		p.later(time.Second, func() { p.wish(wish, until) })
	}
}
