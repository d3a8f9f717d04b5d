package index_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAnUncheckedFileIsASourceButNoCopy(t *testing.T) {
	w := newWorld(3)
	asker := w.add(wire.Chatter, wire.ReachDialable)
	donor := w.add(wire.Donor, wire.ReachDialable)
	expect := func(when string, sources, copies [3]int) {
		t.Helper()
		for i := range 3 {
			s := w.Slice(w.model.Ref(i))
			named := names(w.Sources(asker, s.Ref(), w.now), donor)
			if s.Volunteers(9) != sources[i] || named != (sources[i] > 0 && donor.Active()) || w.Copies(s) != copies[i] {
				t.Errorf("%s, slice %d has %d sources and %d copies, and named is %v", when, i, s.Volunteers(9), w.Copies(s), named)
			}
		}
	}
	w.tell(donor, donor.Vitals, wire.News{Unchecked: []uint32{0, 1, 1, 2}})
	expect("before the check", [3]int{1, 1, 1}, [3]int{})
	w.tell(donor, donor.Vitals, wire.News{Held: []uint32{0}, Dropped: []uint32{1}})
	w.tell(donor, donor.Vitals, wire.News{Unchecked: []uint32{0}})
	expect("during it", [3]int{1, 0, 1}, [3]int{1})
	w.Leave(donor)
	w.add(wire.Chatter, wire.ReachDialable, 0) // It takes over the donor's number.
	expect("after the donor has gone", [3]int{1}, [3]int{})
}
