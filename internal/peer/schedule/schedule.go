// Package schedule decides what one node asks of whom, what it sends to whom,
// and whom it stays connected to. It touches no socket, disk or clock: the
// caller reports events, calls Act, and carries out the Effects that Act orders.
// The same code therefore runs in a node and, by the thousand, in a simulation.
//
// Downloading is by standing asks. Each source is kept a fraction of a second
// of work ahead, and is given the most urgent chunks that it can deliver in
// time; a slow source is thus pushed towards slices that are not needed yet.
// Chunks that turn out late are moved to a source that would be quicker.
//
// Uploading keeps just enough in flight to fill the uplink, so that the queue
// forms here, where it can be ordered, and not in the network. The chat that
// the swarm has kept waiting longest goes first. That evens out the wait
// across the whole swarm without anyone coordinating.
//
// All amounts are in chunks and all rates in chunks a second. Nothing here
// knows how fast any link is, except by measuring.
package schedule

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Effects is the work that a Scheduler orders. No method may block, or call
// the Scheduler. Messages to one peer must be sent in order.
type Effects interface {
	// Send sends a message to a neighbour.
	Send(to wire.PeerID, m wire.Message)
	// Upload sends chunks, after the slice's chunk hashes if a.Hashes is set.
	// Chunks that cannot be read are reported to Unsent.
	Upload(to wire.PeerID, a wire.Ask, heldMs int)
	// Dial ends in a call of Connected or DialFailed.
	Dial(p wire.Peer, allowRelay bool)
	// HangUp closes a connection, of which nothing more may be reported.
	HangUp(id wire.PeerID)
	// Lookup asks a tracker for sources, and ends in a call of Found.
	Lookup(refs []manifest.Ref, class wire.Class)
	// Forget says that a slice is no longer wanted, whole or not.
	Forget(manifest.Ref)
	// Discover asks a tracker for up to n peers that have a model's popular
	// slices, and passes any answer to Discovered.
	Discover(model manifest.ModelID, n int)
}

// Facts is what a Scheduler may ask about its node. No method may block.
type Facts interface {
	// Self describes this node.
	Self() wire.Peer
	// Slices returns the number of slices in a model, or zero if it is unknown.
	Slices(manifest.ModelID) int
	// Slice describes a slice of a known model.
	Slice(manifest.Ref) manifest.Slice
	// Has reports whether a slice of a known model is here, whole.
	Has(manifest.Ref) bool
	// IsSeed reports whether the operator vouches for a peer as a seed.
	IsSeed(wire.PeerID) bool
	// Reaches reports whether there may be a path to a peer without a relay.
	Reaches(wire.Peer) bool
}

// Config sets a Scheduler up.
type Config struct {
	Effects Effects
	Facts   Facts
	Rand    *rand.Rand
	// SeedOnly makes the node act as the client or server of a plain
	// download: peers are ignored, and the seed turns nobody away.
	SeedOnly bool
	// DownCapBytesPerS is the owner's cap on downloads, or zero. The caller
	// enforces it by reading slowly, but whatever has been asked for crosses
	// the link regardless, into the system's buffers.
	DownCapBytesPerS float64
}

// How often chores are done. Each costs a wake-up, so the beat is quick only
// while a chat hangs on a few sources.
const (
	quickBeatS = 0.1
	beatS      = 0.3
	idleBeatS  = 5.0
)

// Scheduler is one node's policy. It is not safe for concurrent use.
type Scheduler struct {
	Config
	role  wire.Role
	epoch time.Time
	now   instant // of the event at hand
	beat  instant // when chores were last done

	models     map[manifest.ModelID]*model
	learned    []*model // the same, in a fixed order
	chunkBytes int      // typical of the model last wanted or sent

	neighbours []*neighbour
	byID       map[wire.PeerID]*neighbour
	dialling   map[wire.PeerID]bool
	dials      meter                   // begun
	shunned    map[wire.PeerID]instant // not to be dialled until then, save in need
	leastRTTS  float64                 // to any neighbour, ever
	seeds      []wire.Peer             // as last heard of

	wants     wantList
	plan      plan
	touched   []*neighbour // may have room for asks, or a Request to be sent
	down      downlink
	turn      turn
	own, lent int // chunks ever fetched for this node, and for rushes

	requesters []*neighbour // have asks queued here
	up         uplink
	subnets    map[netip.Prefix]*subnet
	servedS    float64 // the typical urgency of the chats served
	repairs    meter   // chunks sent for repair
	division   division
	ration     ration
}

// New returns a Scheduler with no neighbours and no wants.
func New(cfg Config, now time.Time) *Scheduler {
	role := cfg.Facts.Self().Role
	return &Scheduler{
		Config:    cfg,
		role:      role,
		epoch:     now.Add(-longAgo),
		now:       instant(longAgo.Seconds()),
		models:    map[manifest.ModelID]*model{},
		byID:      map[wire.PeerID]*neighbour{},
		dialling:  map[wire.PeerID]bool{},
		shunned:   map[wire.PeerID]instant{},
		leastRTTS: math.Inf(1),
		wants:     wantList{byRef: map[manifest.Ref]*want{}},
		plan:      plan{offset: cfg.Rand.Float64(), luck: cfg.Rand.Uint32() | 1},
		down:      downlink{aheadS: downAheadS},
		up:        newUplink(role),
		ration:    ration{},
		subnets:   map[netip.Prefix]*subnet{},
	}
}

// At sets the time of the events that follow.
func (s *Scheduler) At(t time.Time) {
	if now := instant(t.Sub(s.epoch).Seconds()); now > s.now {
		s.turn.pass(now.since(s.now), s.wants.awaited > 0)
		if s.now = now; s.wants.awaited > 0 {
			s.turn.waited = now
		}
	}
}

// Receive takes a message from a neighbour. Hashes and Chunks, which have to be
// verified, are reported through Opened, Arrived and Cheated instead.
func (s *Scheduler) Receive(from wire.PeerID, m wire.Message) {
	n := s.byID[from]
	if n == nil {
		return
	}
	n.heard = s.now
	switch m := m.(type) {
	case *wire.Greeting:
		s.greeted(n, m)
	case *wire.Ping:
		s.pinged(n, m)
	case *wire.Follow:
		s.followed(n, m)
	case *wire.Watch:
		s.watched(n, m)
	case *wire.Have:
		s.told(n, m)
	case *wire.Request:
		s.requested(n, m)
	case *wire.Lead:
		s.led(n, m)
	case *wire.Refuse:
		s.refused(n, m)
	}
}

// Act orders the work that the events so far call for. It returns when it must
// be called again if nothing else happens.
func (s *Scheduler) Act() time.Time {
	// A beat that is nearly due is not worth a wake-up of its own.
	if s.since(s.beat) > 0.9*min(s.nextBeatS(), beatS) {
		s.meterWindow(s.since(s.beat))
		s.beat, s.plan.stale = s.now, true
		s.tendNeighbours()
		s.forgetSubnets()
		s.expireAsks()
		s.expireRushes()
		s.gossip()
	}
	for i := 0; i < len(s.touched) && !s.plan.stale; i++ {
		s.fill(s.touched[i])
	}
	if s.plan.stale {
		s.replan()
	}
	s.serve()
	for _, n := range s.touched {
		s.sendRequest(n)
	}
	s.touched = s.touched[:0]
	return s.time(s.beat + instant(s.nextBeatS()))
}

func (s *Scheduler) nextBeatS() float64 {
	switch {
	case s.wants.awaited > 0 && s.wants.order[0].search.holders < enoughHolders, s.wants.awaited > 0 && !s.plan.bulk:
		return quickBeatS
	case len(s.wants.order) > 0 || len(s.requesters) > 0 || s.hasNews():
		return beatS
	default:
		return idleBeatS
	}
}
