package placement_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// churnedWorld returns a swarm in which a donor has been replaced every two minutes for some hours, while chats used the model's first
// slice. It also returns how many copies were made in the last six hours.
func churnedWorld(t *testing.T, hours int) (w *world, donors []*index.Peer, lately int) {
	w = newWorld(t, 1)
	rng := rand.New(rand.NewPCG(1, 3))
	donors = w.donors(40, 400, dialable)
	m := w.publish(70)
	w.planner.Policy.Unpaced = true
	w.settle()
	w.planner.Policy.Unpaced = false
	for left := time.Duration(hours) * time.Hour; left > 0; left -= 10 * time.Second {
		if left%(2*time.Minute) == 0 {
			i := rng.IntN(len(donors))
			w.Leave(donors[i])
			donors[i] = w.donors(1, 400, dialable)[0]
		}
		chatter := w.join(wire.Chatter, dialable, w.peers)
		w.tell(chatter, wire.News{Model: m.Name, Used: m.All()[:1]})
		w.Leave(chatter)
		orders := w.plan()
		if left <= 6*time.Hour {
			lately += len(orders)
		}
		w.obey(orders)
		w.pass(10 * time.Second)
	}
	return w, donors, lately
}

func TestLastingChurnCostsNoMoreThanTheUpkeep(t *testing.T) {
	t.Parallel()
	w, donors, lately := churnedWorld(t, 27)
	const slicesAnHour = 180 // This is what an uplink that has not been measured is taken to send.
	if allowed := w.planner.Policy.UpkeepShare * slicesAnHour * 6 * float64(len(donors)); float64(lately) > 1.1*allowed {
		t.Errorf("%d copies were made in six hours, and the upkeep allows %.0f", lately, allowed)
	}
	if hot := w.Copies(&w.Models()[0].Slices[0]); hot <= w.planner.Policy.Ample || w.status(0).MinCopies <= wire.Floor {
		t.Errorf("the popular slice has %d copies, and the slices by their copies are %v", hot, w.status(0).ByCopies)
	}

	w.Leave(donors[0])
	w.copiesMadeIn(20 * time.Second)
	if status := w.status(0); status.MinCopies <= wire.Floor {
		t.Errorf("20 s after a donor went, the slices by their copies are %v", status.ByCopies)
	}

	w.Leave(w.seed)
	w.copiesMadeIn(3 * time.Minute)
	if status := w.status(0); status.MinCopies < w.planner.Policy.Headroom {
		t.Errorf("with no seed, the slices by their copies are %v", status.ByCopies)
	}
}

func TestAnEveningOfChurnLeavesTheHeadroomAlone(t *testing.T) {
	t.Parallel()
	w, donors, _ := churnedWorld(t, 6)
	for _, p := range donors[:len(donors)/2] {
		w.Leave(p)
	}
	w.copiesMadeIn(17 * time.Minute)
	if status := w.status(0); status.MinCopies < w.planner.Policy.Headroom {
		t.Errorf("after an outage's grace, the slices by their copies are %v", status.ByCopies)
	}
}
