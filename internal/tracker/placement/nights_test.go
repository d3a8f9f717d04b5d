package placement_test

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// With -nights, half of the donors in TestChurn go off without a word during each evening, and come back after a night.
// A slice counts as lost as soon as no donor that is on has a sound copy.
const (
	dusk    = 4 * time.Hour
	evening = 3 * time.Hour
	night   = 8 * time.Hour
)

// replace has a donor, on or off, die. An empty one that keeps the same hours takes its place.
func (s *sim) replace(i int) {
	var bedtime time.Duration
	if on := len(s.live); i < on {
		bedtime = s.live[i].bedtime
		s.kill(i)
	} else {
		bedtime = s.asleep[i-on].bedtime
		s.asleep = slices.Delete(s.asleep, i-on, i-on+1)
	}
	s.join()
	s.live[len(s.live)-1].bedtime = bedtime
}

func (s *sim) sleeps(d *simDonor) bool {
	sinceBedtime := s.now.Sub(time.Unix(0, 0))%(24*time.Hour) - d.bedtime
	return d.bedtime > 0 && sinceBedtime >= 0 && sinceBedtime < night
}

func (s *sim) keepHours() {
	for i, d := range slices.Backward(s.live) {
		if !s.sleeps(d) {
			continue
		}
		for slice := range d.peer.Holdings() {
			if !d.rotten[slice] {
				d.kept = append(d.kept, slice.Ref().Index)
			}
		}
		s.kill(i)
		s.asleep = append(s.asleep, d)
	}
	s.asleep = slices.DeleteFunc(s.asleep, func(d *simDonor) bool {
		if !s.sleeps(d) {
			s.wake(d)
		}
		return !s.sleeps(d)
	})
}

func (s *sim) wake(old *simDonor) {
	d := &simDonor{peer: s.x.Join(old.peer.Peer, old.peer.Network), vitals: old.vitals, rotten: make(map[*index.Slice]bool), bedtime: old.bedtime}
	d.vitals.FreeBytes = d.vitals.DiskBytes - int64(len(old.kept))*simSliceBytes
	s.x.Report(d.peer, &wire.Report{Vitals: d.vitals, News: []wire.News{{Model: s.model.Name, Held: old.kept}}}, s.now)
	for slice := range d.peer.Holdings() {
		s.count(slice, +1)
	}
	s.live = append(s.live, d)
	s.donors[d.peer] = d
}
