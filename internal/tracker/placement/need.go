package placement

import (
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// A slice's level is its number of copies, made and on their way. Above the
// headroom it is scaled by demand, so that every slice is content at level
// Ample. Within a level, slices go in order of heat: one of this many grades of
// how often chats use them.
const heats = 4

// survey sorts the slices that want another copy by priority.
func (r *round) survey() {
	if len(r.needs) != heats*r.Policy.Ample {
		r.needs = make([][]*index.Slice, heats*r.Policy.Ample)
	}
	for i := range r.needs {
		r.needs[i] = r.needs[i][:0]
	}
	var diskBytes int64
	for _, m := range r.x.Models() {
		for i := range m.Slices {
			s := &m.Slices[i]
			if r.lostCopy(s) {
				s.AbandonExtras()
			}
			if r.pool.Copies(s) < r.floor && r.foreign.waitedTooLong(r.pool, s, r.now) {
				s.DistrustForeign()
			}
			r.surplus.mostCopies = max(r.surplus.mostCopies, r.pool.Copies(s))
			if priority, wanted := r.priority(s); wanted {
				r.needs[priority] = append(r.needs[priority], s)
			}
		}
	}
	for _, p := range r.x.Donors() {
		if r.pool.Has(p) {
			diskBytes += min(p.DiskBytes-reserveBytes(p), r.catalog.bytes)
		}
	}
	r.affordable = int(diskBytes / max(r.catalog.bytes, 1))
}

// priority returns how soon s should get another copy, if at all; 0 is soonest.
func (r *round) priority(s *index.Slice) (priority int, wanted bool) {
	copies := r.pool.Copies(s) + r.pool.Incoming(s)
	level := r.Policy.level(s, copies)
	switch {
	case r.lostCopy(s):
		wanted = level < r.floor // extra copies would share the holders with the repair
	case level >= r.Policy.Headroom && r.takers.anyDialable && !r.hasDialable(s):
		level = r.Policy.Headroom - 1
		wanted = copies <= r.Policy.Hot
	default:
		wanted = level < r.Policy.Ample
	}
	return heats*level + heats - 1 - heat(s), wanted && copies < r.takers.pooled
}

func (p Policy) level(s *index.Slice, copies int) int {
	if copies <= p.Headroom || p.Hot <= p.Ample || !s.Asked() {
		return copies
	}
	target := p.Ample + int(share(s)*float64(p.Hot-p.Ample))
	return p.Headroom + (copies-p.Headroom)*(p.Ample-p.Headroom)/max(target-p.Headroom, 1)
}

// share estimates the share of chats that use s. It leans toward zero while
// there have been few.
func share(s *index.Slice) float64 {
	const doubt = 4
	d := s.Demand()
	return float64(d.Asked) / float64(d.Of+doubt)
}

func heat(s *index.Slice) int {
	switch {
	case !s.Asked():
		return 0
	case share(s) < 1.0/16:
		return 1
	case share(s) < 1.0/4:
		return 2
	}
	return 3
}

// size is how much there is to keep, in all models together.
type size struct {
	slices int
	bytes  int64
}

func sizeOf(x *index.Index) (total size) {
	for _, m := range x.Models() {
		total.slices += len(m.Slices)
		total.bytes += m.Bytes
	}
	return total
}

// sliceBytes returns the size of the average slice.
func (s size) sliceBytes() int64 { return s.bytes / int64(max(s.slices, 1)) }
