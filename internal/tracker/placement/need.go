package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// heats is the number of popularity grades. Slices get copies in order of level, and within a level the most
// popular go first. A slice's level is its number of copies, made or on order. Above Policy.Headroom it is scaled
// down for popular slices, so that every slice has enough at level Policy.Ample.
const heats = 4

// usedHeat is the lowest grade of the slices that one chat in sixteen uses. The others are called cold.
const usedHeat = 2

// survey sorts the slices that need another copy into lists by priority.
func (r *round) survey() {
	if len(r.needs) != heats*r.Policy.Ample {
		r.needs = make([][]*index.Slice, heats*r.Policy.Ample)
	}
	for i := range r.needs {
		r.needs[i] = r.needs[i][:0]
	}
	var diskBytes, floorBytes int64
	r.anyInUse = slices.ContainsFunc(r.x.Models(), func(m *index.Model) bool { return len(m.Slices) > 0 && m.Slices[0].InUse(r.now) })
	r.surveyReleased()
	for _, m := range r.x.Models() {
		inScope := r.scope.has(m.Layout.ID())
		missingBefore := r.missingBytes
		for i := range m.Slices {
			s := &m.Slices[i]
			r.noteSurplus(s)
			if !inScope {
				continue
			}
			if r.lostCopy(s) {
				s.AbandonExtras()
				r.noteBare(s)
				r.unorderedBytes += int64(max(r.floor-r.pool.Copies(s)-r.pool.Incoming(s), 0)) * s.Bytes()
			}
			if r.pool.Copies(s) < r.floor && r.foreign.waitedTooLong(r.pool, s, r.now) {
				s.DistrustForeign()
			}
			r.noteMissing(s)
			r.noteNew(s)
			if priority, wanted := r.priority(s); wanted {
				r.needs[priority] = append(r.needs[priority], s)
			}
		}
		if r.missingBytes > missingBefore {
			r.belowFloor[m.Layout.ID()] = true
		}
	}
	for _, p := range r.x.Donors() {
		if r.pool.Has(p) && r.scope.admits(p) {
			if !r.scope.choosy(p) {
				diskBytes += min(p.DiskBytes-max(reserveBytes(p), p.ObsoleteBytes), r.catalog.distinctBytes)
			}
			floorBytes += min(p.DiskBytes-reserveBytes(p), r.catalog.distinctBytes)
		}
	}
	// A retired model makes way for the copies up to the floor, but for no others.
	modelBytes := max(r.catalog.distinctBytes, 1)
	r.affordable = max(int(diskBytes/modelBytes), min(int(floorBytes/modelBytes), r.floor))
}

// measureSurplus finds out how many copies the best supplied slice has, for a round that makes no survey.
func (r *round) measureSurplus() {
	for _, m := range r.x.Models() {
		for i := range m.Slices {
			r.noteSurplus(&m.Slices[i])
		}
	}
}

func (r *round) noteMissing(s *index.Slice) {
	if missing := r.floor - r.pool.Copies(s); missing > 0 {
		r.missingBytes += int64(missing) * s.Bytes()
		r.largestMissingBytes = max(r.largestMissingBytes, s.Bytes())
		r.smallestMissingBytes = min(cmp.Or(r.smallestMissingBytes, s.Bytes()), s.Bytes())
	}
}

func (r *round) noteSurplus(s *index.Slice) {
	r.surplus.maxCopies = max(r.surplus.maxCopies, r.pool.Copies(s))
	r.surplus.maxFiles = max(r.surplus.maxFiles, r.pool.Files(s))
	r.surplus.bytes += int64(max(r.pool.Files(s)-r.floor, 0)) * s.Bytes()
}

// priority reports whether s needs another copy, and how urgently. Priority 0 is the most urgent.
func (r *round) priority(s *index.Slice) (priority int, wanted bool) {
	copies := r.pool.Copies(s) + r.pool.Incoming(s)
	level := r.Policy.level(s, copies)
	// Copies beyond the headroom are paced anyway, and chats need their uplinks now.
	mayWait := copies >= r.floor && (copies < r.Policy.Headroom || !r.anyInUse) && !r.needsSpareNow(copies)
	if absent := r.pool.Absent(s); absent > 0 && mayWait {
		level = r.Policy.level(s, copies+absent)
		r.waiting = true
	}
	lacksDialable := func() bool { return r.takers.anyDialable && !r.hasDialable(s) }
	switch {
	case s.Staged() && r.stagedWaits:
	case r.lostCopy(s):
		// While s is being repaired, extra copies would compete with the repair for its holders' uplinks.
		wanted = copies < r.floor
	case level >= r.Policy.Headroom && lacksDialable():
		level = r.Policy.Headroom - 1
		wanted = copies <= r.Policy.Hot
	default:
		wanted = level < r.Policy.Ample
	}
	grade := heat(s)
	if level == 0 && r.lostCopy(s) {
		grade = heats - 1 // A slice that has lost all its copies must not queue for the seed behind a whole new model.
	}
	return heats*level + heats - 1 - grade, wanted && anyCouldTake(r, s)
}

func (p Policy) level(s *index.Slice, copies int) int {
	demandMatters := copies > p.Headroom && p.Hot > p.Ample && s.Asked()
	if !demandMatters {
		return copies
	}
	target := p.Ample + int(share(s)*float64(p.Hot-p.Ample))
	return p.Headroom + (copies-p.Headroom)*(p.Ample-p.Headroom)/max(target-p.Headroom, 1)
}

// share estimates the fraction of chats that use s. The estimate is biased toward zero while there have been few chats.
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

// size is the number of slices and bytes in all the models together.
type size struct {
	slices int
	bytes  int64
	// distinctBytes counts each slice once, however often the models list it.
	distinctBytes int64
}

func sizeOf(x *index.Index) (total size) {
	for _, m := range x.Models() {
		total.slices += len(m.Slices)
		total.bytes += m.Bytes
	}
	total.distinctBytes = total.bytes - x.RepeatedBytes()
	return total
}

// sliceBytes returns the size of the average slice.
func (s size) sliceBytes() int64 { return s.bytes / int64(max(s.slices, 1)) }

// belowFloor lists the slices that lack a promised copy. Of those that share a hash, which donors store once, it lists the first.
func belowFloor(x *index.Index) (short []*index.Slice) {
	listed := make(map[manifest.Hash]bool)
	for _, m := range x.Models() {
		for i := range m.Slices {
			switch s := &m.Slices[i]; {
			case x.Copies(s) >= wire.Floor:
			case !s.HasTwin():
				short = append(short, s)
			case !listed[s.Hash()]:
				listed[s.Hash()] = true
				short = append(short, s)
			}
		}
	}
	return short
}
