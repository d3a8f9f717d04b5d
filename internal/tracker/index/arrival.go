package index

import (
	"encoding/binary"
	"slices"
)

// A slice remembers the order in which donors first reported it, across their sessions. A copy may be deleted on the word of donors
// that had the slice before it, even if nobody is trusted: that only undoes a copy which their claims could have prevented.

// maxArrivals bounds the donors that a slice remembers. A further one can neither give up its copy nor be a witness in that way.
const maxArrivals = 16

type arrival struct {
	// donor is the start of the donor's id, which is too long to forge.
	donor uint64
	// ordered means that the tracker saw the copy being made. Any other copy may be older than all the rest.
	ordered bool
	// away means that the donor's session has ended.
	away bool
}

func (p *Peer) shortID() uint64 { return binary.BigEndian.Uint64(p.ID[:]) }

func (s *Slice) arrivalOf(p *Peer) int {
	return slices.IndexFunc(s.arrivals, func(a arrival) bool { return a.donor == p.shortID() })
}

func (s *Slice) noteArrival(p *Peer) {
	if i := s.arrivalOf(p); i >= 0 {
		s.arrivals[i].away = false
		return
	}
	if len(s.arrivals) == maxArrivals {
		i := slices.IndexFunc(s.arrivals, func(a arrival) bool { return a.away })
		if i < 0 {
			return
		}
		s.arrivals = slices.Delete(s.arrivals, i, i+1)
	}
	s.arrivals = append(s.arrivals, arrival{donor: p.shortID(), ordered: p.Task(s) != nil})
}

func (s *Slice) noteDeparture(p *Peer) {
	switch i := s.arrivalOf(p); {
	case i < 0:
	case p.gone:
		s.arrivals[i].away = true
	default:
		s.arrivals = slices.Delete(s.arrivals, i, i+1)
	}
}

// Seniors returns the live donors that are known to have reported s before p fetched it.
func (s *Slice) Seniors(p *Peer) (seniors []*Peer) {
	own := s.arrivalOf(p)
	if own < 0 || !s.arrivals[own].ordered {
		return nil
	}
	for _, other := range s.donors {
		if i := s.arrivalOf(other); i >= 0 && i < own {
			seniors = append(seniors, other)
		}
	}
	return seniors
}
