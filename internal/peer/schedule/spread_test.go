package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// rush tells the node of a rush for slices 10 to 39, which peer 1 has and sends at
// once, and returns how many chunks the node takes in the next five seconds.
func (b *bench) rush() (taken int) {
	var indexes []uint32
	for i := 10; i < benchSlices; i++ {
		indexes = append(indexes, uint32(i))
	}
	b.Rush(benchModel, indexes)
	b.say(1, &wire.Have{Model: benchModel, Whole: indexes})
	for range 50 {
		for _, i := range indexes {
			taken += b.deliver(1, int(i)).Len()
		}
		b.wait(100 * time.Millisecond)
	}
	return taken
}

func TestHowMuchIsFetchedForARush(t *testing.T) {
	const slack = 3 * benchChunks // slices that were begun are finished
	for _, c := range []struct {
		name        string
		role        wire.Role
		own         int
		waits       bool
		least, most int
	}{
		{"a donor: its first stake", wire.Donor, 0, false, firstStake, firstStake + slack},
		{"a chatter: as much", wire.Chatter, 10_000, false, firstStake, firstStake + slack},
		{"but only a share of what it fetched for itself", wire.Chatter, 80, false, 20, 20 + slack},
		{"so nothing, if it has never chatted", wire.Chatter, 0, false, 0, 0},
		{"and nothing while its own chat waits", wire.Chatter, 10_000, true, 0, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBench(t, c.role)
			b.connect(1)
			if b.own = c.own; c.waits {
				b.want(0)
				b.wait(time.Second)
			}
			if taken := b.rush(); taken < c.least || taken > c.most {
				t.Errorf("it took %d chunks, want %d to %d", taken, c.least, c.most)
			}
		})
	}
}

func TestARushLapsesAndNeverReplacesAChatsOwnList(t *testing.T) {
	b := newBench(t, wire.Donor)
	b.Rush(benchModel, []uint32{1})
	if b.wait(wire.RushLife - time.Second); len(b.wants.order) != 1 {
		t.Fatal("the rush is not followed")
	}
	if b.wait(2 * time.Second); len(b.wants.order) != 0 {
		t.Fatal("the rush has not lapsed")
	}
	b.Prefetch(benchModel, []uint32{2})
	b.Rush(benchModel, nil)
	if wanted, _ := b.Wanted(ref(2)); !wanted {
		t.Error("the end of a rush ended a chat's prefetching")
	}
}

func TestAStakeIsReleasedAsTheFrontMoves(t *testing.T) {
	const uplink = 100
	b := newBench(t, wire.Donor)
	b.Rush(benchModel, []uint32{benchSlices / 4})
	st := b.models[benchModel].stake
	b.up.peak, b.up.blocked = uplink, b.now
	st.earned, st.spent = 1e6, firstStake+paybackS*uplink/2
	if b.mayStake(st) {
		t.Error("half of the stake may go on a quarter of the model")
	}
	if b.Rush(benchModel, []uint32{benchSlices - 1}); !b.mayStake(st) {
		t.Error("nothing may go on the last layer")
	}
}
