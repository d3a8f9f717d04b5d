package index

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Copies that share a network may well fail together, or be one machine under
// many names. So where donors span SpreadNetworks or more, only PerNetwork
// copies in each are counted.
const (
	SpreadNetworks = 3
	PerNetwork     = 2
)

// Slice is what the index knows of one slice: who holds it, who is fetching it, and how often chats use it.
type Slice struct {
	sums [pools]sums
	// trials counts the donors on probation that are fetching the slice and are not overdue.
	trials int32
	// asked sums the votes of the chatters that have used the slice. Each network has one vote, which its
	// chatters share.
	asked votes
	// layer is the slice's position in Model.reached.
	layer int32
	index uint32
	bytes int64
	model *Model
	// twins is nil unless the models list the same bytes elsewhere too.
	twins *twins

	// donors lists every donor that holds the slice, whether or not its copy counts.
	donors []*Peer
	// tasks lists the orders for the slice that are not yet overdue.
	tasks []*Task

	// chatters lists the chatters that hold the slice, by their numbers in the chatterTable. A popular
	// slice has thousands, so those that have left are removed in batches.
	chatters []uint32
	departed int

	fetchers []fetcher
}

// twins is shared by the slices that have one hash. A donor stores those once, so a copy of one is a copy of all.
type twins struct {
	// models lists the models that have the slices.
	models []*Model
	// ordered is the one that this tracker last told a donor of each pool to fetch.
	ordered [pools]*Slice
}

// Ref returns the slice's name on the wire.
func (s *Slice) Ref() manifest.Ref { return manifest.Ref{Model: s.model.id, Index: s.index} }

// Manifest returns what the manifest says of the slice.
func (s *Slice) Manifest() manifest.Slice { return s.model.Layout.Slice(int(s.index)) }

// Hash returns the slice's hash.
func (s *Slice) Hash() manifest.Hash { return s.Manifest().Hash }

// HasTwin reports whether the models list the slice's bytes elsewhere too.
func (s *Slice) HasTwin() bool { return s.twins != nil }

// Bytes returns the slice's size.
func (s *Slice) Bytes() int64 { return s.bytes }

// Donors returns the live donors that have reported s, counted or not. The
// caller must not change the list.
func (s *Slice) Donors() []*Peer { return s.donors }

// Trials returns the number of donors on probation that are fetching s.
func (s *Slice) Trials() int { return int(s.trials) }

// Copies returns the number of copies of s that count toward the three that each slice is promised.
func (x *Index) Copies(s *Slice) int { return x.counted.Copies(s) }

// HasSource reports whether a connected peer or a web server has s.
func (x *Index) HasSource(s *Slice) bool { return s.Volunteers(1) > 0 || x.Seeded(s) }

// Volunteers returns how many donors and chatters could send s. It stops counting at limit.
func (s *Slice) Volunteers(limit int) (n int) {
	for _, holders := range [...]peerList{{peers: s.donors}, s.chatterList()} {
		for i := range holders.len() {
			if n == limit {
				return n
			}
			if holders.at(i).serves() {
				n++
			}
		}
	}
	return n
}

func (s *Slice) addHolder(p *Peer) {
	s.noteWhole(p, true)
	if p.Role == wire.Chatter {
		s.chatters = append(s.chatters, s.model.chatterTable.hold(p))
	}
	if p.Role == wire.Donor {
		s.donors = append(s.donors, p)
	}
	if p.Established() {
		s.count(p, 1)
	}
}

func (s *Slice) removeHolder(p *Peer) {
	s.noteWhole(p, false)
	if p.Established() {
		s.count(p, -1)
	}
	switch {
	case p.Role == wire.Donor:
		s.donors = swapRemove(s.donors, p)
	case p.Role == wire.Chatter && !p.gone:
		s.chatters = swapRemove(s.chatters, p.number)
		s.model.chatterTable.release(p.number)
	case p.Role == wire.Chatter:
		s.departed++
		if 4*s.departed > len(s.chatters) {
			s.sweep()
		}
	}
}

// sweep takes the chatters that have left out of the list.
func (s *Slice) sweep() {
	chatterTable := s.model.chatterTable
	kept := s.chatters[:0]
	for _, number := range s.chatters {
		if chatterTable.peers[number].gone {
			chatterTable.release(number)
		} else {
			kept = append(kept, number)
		}
	}
	s.chatters = kept
	s.departed = 0
}
