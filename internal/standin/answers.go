package standin

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// This file has a stand-in's answers to the queries of the peers that are attached to it. The Server's lock
// is held throughout.

// maxCandidates is the most donors that one stand-in suggests as other stand-ins.
const maxCandidates = 16

// lookup answers a peer's question of who has some slices. It names the attached peers that have or are
// fetching each one, and the stand-in itself if it has the slice.
func (s *Server) lookup(m *member, query *wire.Lookup, now time.Time) *wire.Sources {
	self := wire.Source{Peer: s.self, Whole: true}
	self.UpBytesPerS, self.Load = s.cfg.Load()
	find := s.index.Lookup
	if query.Unlisted {
		find = s.index.Sources
	}
	answer := &wire.Sources{Lists: make([][]wire.Source, len(query.Refs))}
	for i, ref := range query.Refs {
		sources := merge(s.cfg.countedHolders(ref), find(m.peer, ref, now))
		sources = sources[:min(len(sources), wire.MaxSources)]
		if slice, ok := s.cfg.Metadata.Slice(ref); ok && s.cfg.Holdings.Durable(slice.Hash) {
			sources = append(sources[:min(len(sources), wire.MaxSources-1)], self)
		}
		answer.Lists[i] = sources
	}
	return answer
}

func (s *Server) neighbours(m *member, query *wire.FindNeighbours, now time.Time) *wire.Sources {
	if query.Model == 0 {
		return &wire.Sources{Lists: [][]wire.Source{s.otherStandIns(m)}}
	}
	return &wire.Sources{Lists: [][]wire.Source{s.index.Neighbours(m.peer, query.Model, query.Count, now)}}
}

// otherStandIns picks donors that can be dialled and so could stand in too: from those that it has counted, or else
// from its members and those that trackers have named.
func (s *Server) otherStandIns(asker *member) (found []wire.Source) {
	if counted := s.cfg.countedDonors(); len(counted) > 0 {
		return counted[:min(len(counted), maxCandidates)]
	}
	donors := s.index.Donors()
	for _, i := range rand.Perm(len(donors)) {
		if p := donors[i]; p != asker.peer && canStandIn(p.Peer) {
			found = append(found, wire.Source{Peer: p.Peer})
		}
	}
	for _, source := range s.cfg.Trackers.Remembered() {
		if s.members[source.ID] == nil && canStandIn(source.Peer) {
			found = append(found, source)
		}
	}
	return found[:min(len(found), maxCandidates)]
}

func (s *Server) manifest(key string) *wire.Manifest {
	if m, ok := s.cfg.Metadata.Offered(key); ok {
		return s.cfg.Metadata.Profiles.Message(m)
	}
	return new(wire.Manifest)
}

// passCall forwards one peer's request for a connection to the attached peer that it is for, and adds the
// caller's address as the stand-in has seen it.
func (s *Server) passCall(from *member, call *wire.Call) {
	to := s.members[call.Peer]
	passed := &wire.Call{Token: call.Token, Peer: from.conn.Remote(), Way: call.Way, IPv6: call.IPv6}
	switch {
	case to == nil || to == from:
	case call.Way == wire.WayReverse:
		passed.Addr = from.dialAddr()
	// A hole punch needs both NATs' UDP ports, which are known only if both peers are connected over UDP.
	case from.conn.OverUDP() && to.conn.OverUDP():
		passed.Addr = from.conn.Observed()
	}
	if !passed.Addr.IsValid() {
		from.signal(&wire.Reply{Token: call.Token, Peer: call.Peer})
		return
	}
	to.signal(passed)
}

func (s *Server) passReply(from *member, reply *wire.Reply) {
	if to := s.members[reply.Peer]; to != nil {
		to.signal(&wire.Reply{Token: reply.Token, Peer: from.conn.Remote(), Accepted: reply.Accepted, Addr: from.conn.Observed(), IPv6: reply.IPv6})
	}
}
