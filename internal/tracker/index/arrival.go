package index

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A slice remembers the order in which donors first reported it, across their sessions. A copy may be deleted on the word of donors
// that had the slice before it, even if nobody is trusted, when a promised copy needs the room.

// maxArrivals bounds the donors that a slice remembers. A further one can neither give up its copy nor be a witness in that way.
const maxArrivals = 16

type arrival struct {
	// donor is the start of the donor's id, which is too long to forge.
	donor uint64
	// ordered means that the tracker saw the copy being made, beside at least two others. Any other copy may be older than all the rest.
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
	// A copy that was made with fewer than two others in sight is never undone, whoever comes back.
	undoable := p.Established() && p.Task(s) != nil && p.pool.Copies(s) >= wire.Floor-1
	if p.Task(s) != nil && !undoable && p.Established() {
		// The slice is being copied afresh, so the donors that are away lose their seniority.
		s.arrivals = slices.DeleteFunc(s.arrivals, func(a arrival) bool { return a.away })
	}
	s.arrivals = append(s.arrivals, arrival{donor: p.shortID(), ordered: undoable})
	s.model.arrivalsChanged = true
}

func (s *Slice) noteDeparture(p *Peer) {
	switch i := s.arrivalOf(p); {
	case i < 0:
	case p.gone:
		s.arrivals[i].away = true
	default:
		s.arrivals = slices.Delete(s.arrivals, i, i+1)
		s.model.arrivalsChanged = true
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

// arrivalBytes is the size of one saved arrival: the donor, and whether its copy was ordered.
const arrivalBytes = 9

// SaveArrivals returns the order of arrival of every slice's donors, or nil if that has not changed since the last call.
// Each model's part is its id, its length, and then for each slice a count and that many arrivals.
func (x *Index) SaveArrivals() (saved []byte) {
	if !slices.ContainsFunc(x.models, func(m *Model) bool { return m.arrivalsChanged }) {
		return nil
	}
	for _, m := range x.models {
		m.arrivalsChanged = false
		var part []byte
		for i := range m.Slices {
			part = append(part, byte(len(m.Slices[i].arrivals)))
			for _, a := range m.Slices[i].arrivals {
				part = append(binary.BigEndian.AppendUint64(part, a.donor), 0)
				if a.ordered {
					part[len(part)-1] = 1
				}
			}
		}
		saved = binary.BigEndian.AppendUint64(saved, uint64(m.id))
		saved = binary.BigEndian.AppendUint64(saved, uint64(len(part)))
		saved = append(saved, part...)
	}
	return saved
}

// RestoreArrivals takes what SaveArrivals returned in an earlier run, for the models that are indexed from now on. An old
// record is safe, since a copy that it lacks is never deleted for being junior.
func (x *Index) RestoreArrivals(saved []byte) {
	const headBytes = 16
	x.savedArrivals = make(map[manifest.ModelID][]byte)
	for len(saved) >= headBytes {
		id := manifest.ModelID(binary.BigEndian.Uint64(saved))
		length := min(binary.BigEndian.Uint64(saved[8:]), uint64(len(saved)-headBytes))
		x.savedArrivals[id] = saved[headBytes:][:length]
		saved = saved[headBytes:][length:]
	}
}

func (m *Model) restoreArrivals(part []byte) {
	for i := 0; i < len(m.Slices) && len(part) > 0; i++ {
		count := int(part[0])
		part = part[1:]
		if count > maxArrivals || count*arrivalBytes > len(part) {
			return
		}
		for item := range slices.Chunk(part[:count*arrivalBytes], arrivalBytes) {
			a := arrival{donor: binary.BigEndian.Uint64(item), ordered: item[arrivalBytes-1] == 1, away: true}
			m.Slices[i].arrivals = append(m.Slices[i].arrivals, a)
		}
		part = part[count*arrivalBytes:]
	}
}
