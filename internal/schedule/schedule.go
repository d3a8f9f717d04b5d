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
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Effects is the work that a Scheduler orders. No method may block, or call
// the Scheduler. Messages to one peer must be sent in order.
type Effects interface {
	// Send sends a message to a neighbour.
	Send(to wire.PeerID, m wire.Message)
	// Upload sends chunks, after the slice's chunk hashes if a.Hashes is set.
	// Chunks that cannot be read are reported to Unsent.
	Upload(to wire.PeerID, a wire.Ask)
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
	Effects       Effects
	Facts         Facts
	Rand          *rand.Rand
	MaxNeighbours int
	// SeedOnly makes the node act as the client or server of a plain
	// download: peers are ignored, and the seed turns nobody away.
	SeedOnly bool
}

// How often chores are done. Timers cost a wake-up each, so an idle node keeps
// a slower beat.
const (
	busyBeat = 100 * time.Millisecond
	idleBeat = 5 * time.Second
)

// Scheduler is one node's policy. It is not safe for concurrent use.
type Scheduler struct {
	Config
	now  time.Time // of the event at hand
	beat time.Time // when chores were last done

	neighbours []*neighbour
	byID       map[wire.PeerID]*neighbour
	touched    []*neighbour // have room for asks, or a Request to be sent
	dialling   map[wire.PeerID]bool
	shunned    map[wire.PeerID]time.Time // not to be dialled or asked until then

	models map[manifest.ModelID]*model
	wants  wantList
	replan bool // wants or sources have changed since the last plan
	// offset is how far into a slice this node starts. It is drawn at random, so
	// that peers who want the same slice get different chunks to trade.
	offset float64
	down   downlink
	turn   turn

	requesters []*neighbour // have asks queued here
	up         uplink
	repairs    meter // chunks sent for repair
	ration     ration
}

// New returns a Scheduler with no neighbours and no wants.
func New(cfg Config, now time.Time) *Scheduler {
	return &Scheduler{
		Config:   cfg,
		now:      now,
		beat:     now,
		byID:     map[wire.PeerID]*neighbour{},
		dialling: map[wire.PeerID]bool{},
		shunned:  map[wire.PeerID]time.Time{},
		models:   map[manifest.ModelID]*model{},
		wants:    wantList{byRef: map[manifest.Ref]*want{}},
		offset:   cfg.Rand.Float64(),
		up:       uplink{window: firstWindow},
		ration:   ration{},
	}
}

// At sets the time of the events that follow.
func (s *Scheduler) At(now time.Time) {
	if now.After(s.now) {
		s.turn.pass(now.Sub(s.now), s.wants.awaited > 0)
		s.now = now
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
	case *wire.Refuse:
		s.refused(n, m)
	}
}

// Act orders the work that the events so far call for. It returns when it must
// be called again if nothing else happens.
func (s *Scheduler) Act() time.Time {
	if s.now.Sub(s.beat) >= busyBeat {
		s.beat = s.now
		s.tendNeighbours()
		s.expireAsks()
		s.gossip()
		s.replan = true
	}
	if s.replan {
		s.replan = false
		s.plan()
	}
	for _, n := range s.touched {
		s.fill(n)
	}
	s.serve()
	for _, n := range s.touched {
		s.sendRequest(n)
	}
	s.touched = s.touched[:0]

	if len(s.wants.order) > 0 || len(s.requesters) > 0 || s.hasNews() {
		return s.beat.Add(busyBeat)
	}
	return s.beat.Add(idleBeat)
}

func (s *Scheduler) since(t time.Time) float64 { return s.now.Sub(t).Seconds() }

func (s *Scheduler) after(seconds float64) time.Time {
	return s.now.Add(time.Duration(seconds * float64(time.Second)))
}
