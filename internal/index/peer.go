package index

import (
	"iter"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Peer is a live peer. Its exported fields are for reading only.
type Peer struct {
	wire.Peer
	wire.Vitals
	Network netip.Prefix // as the tracker observed it

	counted bool // a donor whose copies count
	suspect bool
	quiet   bool
	gone    bool
	drawn   uint64  // the last draw that it was a candidate in
	lot     float64 // its place in the queue to join a rush, from 0 to 1
	named   int     // answers that it has been in

	shelves []*shelf

	tasks    []*Task
	pace     meter // of finished tasks
	failedAt time.Time
}

// shelf is what a peer has to do with one model.
type shelf struct {
	model   *Model
	held    bitset
	count   int // of held
	used    bitset
	reached bitset // layers
}

func (p *Peer) shelf(m *Model) *shelf {
	for _, sh := range p.shelves {
		if sh.model == m {
			return sh
		}
	}
	return nil
}

// Counted reports whether p is a donor whose copies count toward the promise.
func (p *Peer) Counted() bool { return p.counted }

// Suspect reports whether p has failed an audit and not yet made up for it.
func (p *Peer) Suspect() bool { return p.suspect }

// Holds reports whether p has reported s.
func (p *Peer) Holds(s *Slice) bool {
	sh := p.shelf(s.model)
	return sh != nil && sh.held.has(s.index)
}

// Claims returns how many slices p has reported.
func (p *Peer) Claims() (n int) {
	for _, sh := range p.shelves {
		n += sh.count
	}
	return n
}

// Holdings yields the slices that p has reported.
func (p *Peer) Holdings() iter.Seq[*Slice] {
	return func(yield func(*Slice) bool) {
		for _, sh := range p.shelves {
			for i := range sh.held.all() {
				if !yield(&sh.model.Slices[i]) {
					return
				}
			}
		}
	}
}

// Peers yields the live peers, in no order.
func (x *Index) Peers() iter.Seq[*Peer] { return maps.Values(x.peers) }

// Donors returns the live donors, counted or not. The caller must not change
// the list.
func (x *Index) Donors() []*Peer { return x.donors }

// Networks returns the number of networks that have a counted donor.
func (x *Index) Networks() int { return len(x.networks) }

// Join adds a peer that holds nothing, in place of any with the same id.
func (x *Index) Join(self wire.Peer, network netip.Prefix) *Peer {
	if old := x.peers[self.ID]; old != nil {
		x.Leave(old)
	}
	p := &Peer{Peer: self, Network: network, lot: x.rng.Float64()}
	x.peers[p.ID] = p
	if p.Role == wire.Donor {
		x.donors = append(x.donors, p)
	}
	if p.Role == wire.Seed {
		x.seeds = append(x.seeds, p)
	}
	return p
}

// Leave forgets p and all that it reported. Later calls about p do nothing.
func (x *Index) Leave(p *Peer) {
	if p.gone {
		return
	}
	p.gone = true
	x.recount(p)
	x.endTasks(p, func(*Task) bool { return true })
	for s := range p.Holdings() {
		s.removeHolder(p)
	}
	p.shelves = nil
	x.uplinks.change(p.UpBytesPerS, 0)
	delete(x.peers, p.ID)
	if p.Role == wire.Donor {
		x.donors = unordered(x.donors, p)
	}
	if p.Role == wire.Seed {
		x.seeds = unordered(x.seeds, p)
	}
}

// Move records that p is now reached in another way.
func (x *Index) Move(p *Peer, reach wire.Reach, addrs []string) {
	p.Addrs = addrs
	if p.Reach != reach {
		x.setCounted(p, false)
		p.Reach = reach
		x.recount(p)
	}
}

// SetSuspect stops, or resumes, counting p's copies and naming it as a source.
func (x *Index) SetSuspect(p *Peer, suspect bool) {
	p.suspect = suspect
	x.recount(p)
}

// SetQuiet says that p is late with its heartbeat. Until its next report its
// copies do not count, and it is not named as a source.
func (x *Index) SetQuiet(p *Peer) {
	p.quiet = true
	x.recount(p)
}

// Report applies what p has said. News of unknown slices is ignored.
func (x *Index) Report(p *Peer, r *wire.Report, now time.Time) {
	if p.gone {
		return
	}
	x.uplinks.change(p.UpBytesPerS, r.UpBytesPerS)
	p.Vitals, p.quiet = r.Vitals, false
	x.recount(p)
	for _, m := range x.models {
		if i := slices.IndexFunc(r.News, func(n wire.News) bool { return n.Model == m.id }); i >= 0 {
			x.hear(p, m, &r.News[i], now)
		}
	}
}

func (x *Index) hear(p *Peer, m *Model, news *wire.News, now time.Time) {
	sh := p.shelf(m)
	if sh == nil {
		sh = &shelf{model: m}
		p.shelves = append(p.shelves, sh)
	}
	for s := range m.each(news.Taken) {
		if p.counted && !p.Holds(s) && p.Task(s) == nil && len(p.tasks) < wire.MaxOrders {
			x.Begin(Task{Donor: p, Slice: s, Class: wire.ClassExtra, Foreign: true}, now)
		}
	}
	for s := range m.each(news.Held) {
		if sh.held.add(s.index, len(m.Slices)) {
			sh.count++
			s.addHolder(p)
			x.finish(p, s, now)
		}
	}
	for s := range m.each(news.Dropped) {
		if sh.held.remove(s.index) {
			sh.count--
			s.removeHolder(p)
			x.finish(p, s, now)
		}
	}
	for s := range m.each(news.Failed) {
		if t := p.Task(s); t != nil {
			x.end(t)
			p.failedAt = now
		}
	}
	for s := range m.each(news.Used) {
		sh.use(s)
		m.usedAt = now
	}
}

// each yields the slices of m that indexes name. No honest list names one more
// than twice, so a longer one is cut short.
func (m *Model) each(indexes []uint32) iter.Seq[*Slice] {
	return func(yield func(*Slice) bool) {
		for _, i := range indexes[:min(len(indexes), 2*len(m.Slices))] {
			if s := m.slice(i); s != nil && !yield(s) {
				return
			}
		}
	}
}

func (x *Index) recount(p *Peer) {
	x.setCounted(p, p.Role == wire.Donor && p.Standing == wire.Keeping && p.serves())
}

func (x *Index) setCounted(p *Peer, counted bool) {
	if p.counted == counted {
		return
	}
	p.counted = counted
	change := int32(1)
	if !counted {
		change = -1
		x.endTasks(p, func(*Task) bool { return true })
	}
	for s := range p.Holdings() {
		s.count(p, change)
	}
	if x.networks[p.Network] += int(change); x.networks[p.Network] == 0 {
		delete(x.networks, p.Network)
	}
}

// Seeds yields the operator's live seeds.
func (x *Index) Seeds() iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		for _, p := range x.seeds {
			named := len(x.operatorSeeds) == 0 || slices.Contains(x.operatorSeeds, p.ID)
			if named && !yield(p) {
				return
			}
		}
	}
}

// seedsOf yields those of them that have s.
func (x *Index) seedsOf(s *Slice) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		for p := range x.Seeds() {
			if p.Holds(s) && !yield(p) {
				return
			}
		}
	}
}
