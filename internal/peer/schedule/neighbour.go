package schedule

import (
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// volunteerNeighbours leaves room, within a volunteer's 100 connections,
	// for trackers, audits and dials.
	volunteerNeighbours = 84
	seedNeighbours      = 8000
	// trafficSpanS is how long a neighbour is valued for what it sent or took.
	trafficSpanS = 30.0
	copyingWorth = 0.001
	// graceS is how long a new neighbour has to prove useful.
	graceS = 3.0
	// A neighbour that is silent for this long is pinged, and dropped if it
	// stays so. Peers die without a word, and routers forget quiet flows.
	quietOwingS = 10.0
	quietIdleS  = 120.0
	pongS       = 25.0
	// unusedS without a chunk either way ends a connection.
	unusedS = 300.0
	// How long a peer is left alone after a hang-up, a failed dial, a run of
	// refusals and a lie.
	partedS      = 1.0
	unreachableS = 5.0
	uselessS     = 120.0
	liarS        = 3600.0
	// unknownRTTS is assumed until a ping comes back.
	unknownRTTS = 0.06
)

// neighbour is a peer that this node has an exchange stream with.
type neighbour struct {
	private bool // as in wire.Greeting

	peer    wire.Peer
	subnet  *subnet
	seed    bool
	joined  instant
	heard   instant
	pinged  instant // zero unless a reply is due
	rttS    float64
	timed   bool // rttS is measured
	traffic meter
	views   []*view
	doubted bool // its claims to have slices are ignored, save in need
	touched bool
	gone    bool

	upBytesPerS, downBytesPerS int64 // by its own word

	source
	requester
}

// carried values a neighbour for chunks that went either way. Copying is in no
// hurry and can dial again, so it hardly counts against a chat's warm connection.
func (n *neighbour) carried(now instant, chunks int, copying bool) {
	worth := float64(chunks)
	if copying {
		worth *= copyingWorth
	}
	n.traffic.add(now, trafficSpanS, worth)
}

// dial starts to connect to a peer if it may, and reports whether it did. In
// need, even a relayed path or a shunned peer is better than nothing.
func (s *Scheduler) dial(p wire.Peer, inNeed bool) bool {
	if s.byID[p.ID] != nil || s.dialling[p.ID] || p.ID == s.Facts.Self().ID {
		return false
	}
	if len(s.dialling) >= maxDials && !s.Facts.IsSeed(p.ID) {
		return false
	}
	if !inNeed && !s.promising(p) {
		return false
	}
	s.dialling[p.ID] = true
	s.dials.add(s.now, dialSpanS, 1)
	s.Effects.Dial(p, inNeed)
	return true
}

// promising reports whether nothing is known against a peer.
func (s *Scheduler) promising(p wire.Peer) bool {
	if n := s.byID[p.ID]; n != nil {
		return n.letDowns == 0 && !n.doubted
	}
	return s.now >= s.shunned[p.ID] && s.Facts.Reaches(p)
}

// DialFailed reports that a Dial came to nothing.
func (s *Scheduler) DialFailed(id wire.PeerID) {
	delete(s.dialling, id)
	s.shun(id, unreachableS)
	for _, w := range s.wants.order {
		w.search.takeProspect(id)
	}
	s.stir()
}

// Connected reports a new connection, dialled by either end, to a peer that is
// not a neighbour. It returns false if the connection is to be closed.
func (s *Scheduler) Connected(id wire.PeerID) bool {
	wanted := s.dialling[id]
	delete(s.dialling, id)
	if !s.makeRoom(wanted) {
		return false
	}
	n := &neighbour{
		peer: wire.Peer{ID: id}, subnet: &subnet{members: 1}, seed: s.Facts.IsSeed(id),
		joined: s.now, heard: s.now, rttS: unknownRTTS, source: source{promised: unknownRate},
	}
	n.doubted = s.shunned[id] > s.after(unreachableS)
	if n.seed {
		n.promised = s.down.capacity()
	}
	s.neighbours = append(s.neighbours, n)
	s.byID[id] = n
	upBytesPerS, _ := s.Load()
	s.Effects.Send(id, &wire.Greeting{Self: s.Facts.Self(), UpBytesPerS: upBytesPerS})
	s.ping(n)
	s.adopt(n)
	s.stir()
	for _, m := range s.learned {
		s.follow(n, m)
	}
	return true
}

// makeRoom drops the least useful neighbour if there are too many. A stranger
// is not worth one that is in the middle of a transfer.
func (s *Scheduler) makeRoom(wanted bool) bool {
	most := volunteerNeighbours
	if s.role == wire.Seed {
		most = seedNeighbours
	}
	if len(s.neighbours) < most {
		return true
	}
	var least *neighbour
	var leastWorth float64
	for _, n := range s.neighbours {
		worth := n.traffic.rate(s.now, trafficSpanS)
		if n.seed || n.pipeline > 0 || len(n.flights) > 0 || s.since(n.joined) < graceS {
			if !wanted {
				continue
			}
			worth += maxPipeline
		}
		if least == nil || worth < leastWorth {
			least, leastWorth = n, worth
		}
	}
	if least != nil {
		s.hangUp(least)
	}
	return least != nil
}

// Disconnected reports that a connection has ended.
func (s *Scheduler) Disconnected(id wire.PeerID) {
	n := s.byID[id]
	if n == nil {
		return
	}
	for len(n.asks) > 0 {
		w := n.asks[0].want
		s.settle(n, w, w.all)
		w.retried, s.plan.stale = true, true
	}
	n.disbelieve()
	s.up.forget(s.now, n)
	n.subnet.members--
	n.gone = true
	delete(s.byID, id)
	s.neighbours = without(s.neighbours, n)
	s.requesters = without(s.requesters, n)
	s.shun(id, partedS)
}

// Cheated reports that a neighbour sent what no honest peer would. Only this
// node's own experience ever leads here, never another's word. It is asked for
// nothing more save in need, but may come back and be served: bad memory is no crime.
func (s *Scheduler) Cheated(id wire.PeerID) {
	if n := s.byID[id]; n != nil {
		s.hangUp(n)
	}
	s.shun(id, liarS)
}

func (s *Scheduler) hangUp(n *neighbour) {
	s.Disconnected(n.peer.ID)
	s.Effects.HangUp(n.peer.ID)
}

func (s *Scheduler) shun(id wire.PeerID, seconds float64) {
	if until := s.after(seconds); until > s.shunned[id] {
		s.shunned[id] = until
	}
}

func (s *Scheduler) greeted(n *neighbour, m *wire.Greeting) {
	if m.Self.ID == n.peer.ID {
		n.peer, n.private = m.Self, m.Private
	}
	if n.upBytesPerS = m.UpBytesPerS; m.UpBytesPerS > 0 && n.promised == unknownRate {
		n.promised = s.promise(m.UpBytesPerS, 0.5)
	}
}

func (s *Scheduler) ping(n *neighbour) {
	n.pinged = s.now
	s.Effects.Send(n.peer.ID, &wire.Ping{})
}

func (s *Scheduler) pinged(n *neighbour, m *wire.Ping) {
	switch {
	case !m.Reply:
		s.Effects.Send(n.peer.ID, &wire.Ping{Reply: true})
	case n.pinged != 0:
		if rttS := s.since(n.pinged); !n.timed || rttS < n.rttS {
			n.rttS, n.timed = rttS, true
		}
		n.pinged, s.leastRTTS = 0, min(s.leastRTTS, n.rttS)
	}
}

// surelyS returns a time that a round trip to a neighbour cannot beat. Its own may have been timed
// under load, and believing that would make the downlink seem faster than it is.
func (s *Scheduler) surelyS(n *neighbour) float64 { return 0.75 * min(n.rttS, 2*s.leastRTTS) }

// tendNeighbours drops the dead and the unused.
func (s *Scheduler) tendNeighbours() {
	for _, n := range slices.Backward(s.neighbours) {
		quietS, limitS := s.since(n.heard), quietIdleS
		if n.pipeline > 0 {
			limitS = quietOwingS
		}
		switch {
		case quietS < quietOwingS:
		case n.pinged != 0:
			if min(quietS, s.since(n.pinged)) > pongS {
				s.hangUp(n)
			}
		case n.pipeline == 0 && min(s.since(n.joined), s.since(n.traffic.at)) > unusedS:
			s.hangUp(n)
		case quietS > limitS:
			s.ping(n)
		}
	}
	maps.DeleteFunc(s.shunned, func(_ wire.PeerID, until instant) bool { return s.now > until })
}
