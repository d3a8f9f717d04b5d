package schedule_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The node under test knows one model. Every peer is oneWay from it.
const (
	model       manifest.ModelID = 1
	modelSlices                  = 64
	layerSlices                  = 8
	sliceChunks                  = 40
	chunkBytes                   = manifest.DefaultChunkBytes

	tick        = 5 * time.Millisecond
	oneWay      = 20 * time.Millisecond
	dialTimeout = 4 * time.Second
)

func ref(index int) manifest.Ref { return manifest.Ref{Model: model, Index: uint32(index)} }

func allChunks() manifest.ChunkSet { return manifest.ChunkRange(0, sliceChunks) }

// node runs a Scheduler in virtual time, among made-up peers. It stands in for the exchange,
// the store and a tracker, and fails the test if the scheduler breaks the contract of its Effects.
type node struct {
	*schedule.Scheduler
	t    testing.TB
	self wire.Peer

	now, alarm time.Time
	agenda     map[time.Time][]func()
	uplink     pipe
	peers      []*peer
	// onLAN means that no governor knows the uplink's rate.
	onLAN     bool
	noTracker bool
	// relayIsFull means that the tracker declines spare circuits.
	relayIsFull bool
	// replaced means that the operator has replaced the model.
	replaced bool
	// noRoom means that the disk has no room for slices that are fetched for neighbours.
	noRoom   bool
	chatting bool

	chunks [modelSlices]manifest.ChunkSet
	// opened says for each slice whether its chunk hashes have arrived.
	opened [modelSlices]bool
	// whole says for each slice whether all of it is on the disk.
	whole [modelSlices]bool
	record
}

// record is what the node has done since a script last cleared it.
type record struct {
	// wasted and kept count the received chunks that were of no use, and those that were stored.
	wasted, kept int
	// released counts the chunks that were handed to the transport.
	released  int
	completed []int
	ran       time.Duration
}

// pipe carries chunks one after another.
type pipe struct {
	chunksPerS int
	free       time.Time
}

// carry queues more chunks in the pipe, and returns the time at which they will have passed through.
func (p *pipe) carry(now time.Time, chunks int) time.Time {
	if p.free.Before(now) {
		p.free = now
	}
	p.free = p.free.Add(time.Duration(chunks) * time.Second / time.Duration(p.chunksPerS))
	return p.free
}

func newNode(t testing.TB, self wire.Peer, seed uint64, noHelp bool) *node {
	n := &node{t: t, self: self, now: time.Unix(1e9, 0), agenda: map[time.Time][]func(){}, uplink: pipe{chunksPerS: 20}}
	n.Scheduler = schedule.New(schedule.Config{
		Effects: n, Facts: n, Transport: n, Rand: rand.New(rand.NewPCG(seed, 0)), Tuning: schedule.DefaultTuning(), NoHelp: noHelp,
	}, n.now)
	return n
}

func (n *node) after(d time.Duration, do func()) {
	at := n.now.Add(max(d.Round(tick), tick))
	n.agenda[at] = append(n.agenda[at], do)
}

// run lets the given time pass, or stops early when done returns true.
func (n *node) run(d time.Duration, done func() bool) {
	n.alarm = n.now // The scheduler acts at once, since the caller may have reported events.
	for end := n.now.Add(d); n.now.Before(end) && !done(); {
		n.now = n.now.Add(tick)
		n.ran = n.ran + tick
		due := n.agenda[n.now]
		delete(n.agenda, n.now)
		if len(due) == 0 && n.now.Before(n.alarm) {
			continue
		}
		n.At(n.now)
		for _, do := range due {
			do()
		}
		n.alarm = n.Act()
		if n.alarm.Before(n.now) || n.alarm.After(n.now.Add(time.Minute)) {
			n.t.Fatalf("Act asks to be called again in %v", n.alarm.Sub(n.now))
		}
	}
	n.At(n.now)
}

func never() bool { return false }

// overTheWire returns a message as its receiver would get it, which shows that it keeps the protocol's limits.
func (n *node) overTheWire(m wire.Message) wire.Message {
	r := wire.NewReader(bytes.NewReader(wire.Append(nil, m)))
	r.FieldLimit = wire.MaxPeerFieldBytes
	got, err := r.Read()
	if err != nil {
		n.t.Fatalf("%T %+v cannot be read: %v", m, m, err)
	}
	return got
}

// find returns the peer with an id, or nil.
func (n *node) find(id wire.PeerID) *peer {
	if i := slices.IndexFunc(n.peers, func(p *peer) bool { return p.ID == id }); i >= 0 {
		return n.peers[i]
	}
	return nil
}

func (n *node) neighbour(id wire.PeerID, effect string) *peer {
	p := n.find(id)
	if p == nil || p.link == nil {
		n.t.Fatalf("%s for a peer that is not connected", effect)
	}
	return p
}

// store takes chunks from a peer, as the exchange does.
func (n *node) store(from *peer, a wire.Ask) {
	i := int(a.Ref.Index)
	if !n.Owes(from.ID, a.Chunks.Len()) {
		n.t.Fatalf("%s was asked for chunks that the scheduler does not expect", from.name)
	}
	wanted, _ := n.Wanted(a.Ref)
	if wanted && a.Hashes && !n.opened[i] {
		n.opened[i] = true
		n.Opened(a.Ref, n.chunks[i])
	}
	kept := n.opened[i]
	fresh := 0
	if kept {
		fresh = a.Chunks.Minus(n.chunks[i]).Len()
		n.chunks[i] = n.chunks[i].Union(a.Chunks)
	}
	n.kept = n.kept + fresh
	n.wasted = n.wasted + a.Chunks.Len() - fresh
	from.gave = from.gave + fresh
	n.Arrived(from.ID, a.Ref, a.Chunks, 0, kept)
	if fresh > 0 && n.chunks[i] == allChunks() && !n.InTransit(a.Ref) {
		n.completed = append(n.completed, i)
		n.gain(i)
	}
}

func (n *node) gain(index int) {
	n.chunks[index] = allChunks()
	n.whole[index] = true
	n.Gained(ref(index))
}

// The methods that follow implement schedule.Effects.

func (n *node) Send(to wire.PeerID, m wire.Message) {
	p := n.neighbour(to, fmt.Sprintf("a %T", m))
	m = n.overTheWire(m)
	p.later(oneWay, func() { p.hear(m) })
}

func (n *node) Upload(to wire.PeerID, a wire.Ask, _ int) {
	p := n.neighbour(to, "an upload")
	if a.Ref.Model != model || a.Ref.Index >= modelSlices || a.Chunks.Empty() || !a.Chunks.Minus(n.chunks[a.Ref.Index]).Empty() {
		n.t.Fatalf("an upload of chunks that are not here: %+v", a)
	}
	n.released += a.Chunks.Len()
	if p.manner == blocked {
		return
	}
	takes := n.uplink.carry(n.now, a.Chunks.Len()).Sub(n.now)
	p.later(takes, func() { n.Written(to) })
	p.later(takes+oneWay, func() { p.take(a) })
}

func (n *node) Dial(to wire.Peer, allowRelay bool) {
	p := n.find(to.ID)
	if p != nil && (p.link != nil || p.ringing) {
		n.t.Fatalf("%s is dialled, although it is connected or being dialled", p.name)
	}
	if p == nil {
		n.after(dialTimeout, func() { n.DialFailed(to.ID) })
		return
	}
	p.dialled = true
	p.ringing = true
	wait := 4*oneWay + p.slowHandshake
	answers := p.manner != dead && (n.Reaches(p.Peer) || allowRelay)
	if !answers {
		wait = dialTimeout
	}
	n.after(wait, func() {
		p.ringing = false
		if answers && p.link == nil {
			p.connect()
			if p.link != nil && !n.Reaches(p.Peer) {
				schedule.MarkRelayed(n.Scheduler, p.ID)
			}
		} else {
			n.DialFailed(p.ID)
		}
	})
}

func (n *node) DialSpareCircuit(to wire.Peer) {
	if n.relayIsFull {
		n.after(2*oneWay, func() { schedule.SpareCircuitDeclined(n.Scheduler, to.ID) })
	} else {
		n.Dial(to, true)
	}
}

func (n *node) HangUp(id wire.PeerID) {
	p := n.neighbour(id, "a hang-up")
	p.link = nil
	p.dropped = true
}

// Lookup names the holders that are listed, in the order in which they were made, and then the seeds.
func (n *node) Lookup(refs []manifest.Ref, _ wire.Class) {
	refs = slices.Clone(refs)
	var lists [][]wire.Source
	for _, r := range refs {
		var holders, seeds []wire.Source
		for _, p := range n.peers {
			switch {
			case p.Role == wire.Seed:
				seeds = append(seeds, p.source())
			case p.has[r.Index] && !p.unlisted:
				holders = append(holders, p.source())
			}
		}
		if !n.noTracker {
			lists = append(lists, append(holders[:min(len(holders), wire.MaxSources-len(seeds))], seeds...))
		}
	}
	n.after(2*oneWay, func() { n.Found(refs, lists) })
}

func (n *node) Forget(r manifest.Ref) {
	n.opened[r.Index] = false
	if !n.whole[r.Index] {
		n.chunks[r.Index] = manifest.ChunkSet{}
	}
}

// Discover names the peers that hold nothing, so that it never does a lookup's work.
func (n *node) Discover(_ manifest.ModelID, most int) {
	var sources []wire.Source
	for _, p := range n.peers {
		if len(sources) < most && !n.noTracker && !p.unlisted && n.Reaches(p.Peer) && !slices.Contains(p.has[:], true) {
			sources = append(sources, p.source())
		}
	}
	n.after(2*oneWay, func() { n.Discovered(sources) })
}

// The methods that follow implement schedule.Facts.

func (n *node) Self() wire.Peer                  { return n.self }
func (n *node) Layer(r manifest.Ref) int         { return int(r.Index / layerSlices) }
func (n *node) Fits(int64) bool                  { return !n.noRoom }
func (n *node) NetworkOf(wire.Peer) netip.Prefix { return netip.Prefix{} }

func (n *node) Reaches(p wire.Peer) bool { return n.self.Reach.Meets(p.Reach) }

func (n *node) Rates() schedule.LinkRates {
	if n.onLAN {
		return schedule.LinkRates{}
	}
	rate := float64(n.uplink.chunksPerS * chunkBytes)
	return schedule.LinkRates{UpAllowedBytesPerS: rate, UpCapacityBytesPerS: rate}
}

func (n *node) Has(r manifest.Ref) bool {
	n.Slice(r)
	return n.whole[r.Index]
}

func (n *node) Slices(id manifest.ModelID) int {
	if id == model {
		return modelSlices
	}
	return 0
}

func (n *node) Slice(r manifest.Ref) manifest.Slice {
	if r.Model != model || r.Index >= modelSlices {
		n.t.Fatalf("the scheduler asks about slice %v, which does not exist", r)
	}
	return manifest.Slice{Bytes: sliceChunks * chunkBytes, ChunkBytes: chunkBytes}
}

func (n *node) IsReplaced(manifest.ModelID) bool { return n.replaced }

func (n *node) IsSeed(id wire.PeerID) bool {
	p := n.find(id)
	return p != nil && p.Role == wire.Seed
}

// The methods that follow implement schedule.Transport. Every peer can take all that the uplink carries.

func (n *node) RateTo(wire.PeerID) float64         { return n.Rates().UpAllowedBytesPerS }
func (*node) Order(wire.PeerID, float64)           {}
func (*node) Expect(wire.PeerID, float64, float64) {}
