package index_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestEveryHolderOfAWithdrawnModelCanBeNamedAsAWitness(t *testing.T) {
	for _, remembered := range []bool{true, false} {
		w := newWorld(1)
		if !remembered {
			w.SetModels()
		}
		var donors []*index.Peer
		for i := range 7 {
			p := w.Join(indextest.Peer(i+1, wire.Donor, wire.ReachDialable), indextest.Network(i))
			news := []wire.News{{Model: w.model.Name, Held: w.model.All()}}
			w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: news}, w.now)
			donors = append(donors, p)
		}
		w.SetModels()
		for _, p := range donors[:5] {
			w.Leave(p)
		}
		if keepers := w.Keepers(donors[5], w.model.Ref(0), w.now); len(keepers) != 1 || keepers[0].ID != donors[6].ID {
			t.Errorf("when the holders are remembered: %v, it names %v", remembered, keepers)
		}
	}
}

func TestADonorThatWasAwayAtAWithdrawalCanBeNamedAsAWitness(t *testing.T) {
	w := newWorld(1)
	join := func(i int, held []uint32) *index.Peer {
		p := w.Join(indextest.Peer(i+1, wire.Donor, wire.ReachDialable), indextest.Network(i))
		w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{{Model: w.model.Name, Held: held}}}, w.now)
		return p
	}
	asker, known := join(0, w.model.All()), join(1, w.model.All())
	w.SetModels()
	away := join(2, nil)
	keepers := w.Keepers(asker, w.model.Ref(0), w.now)
	if len(keepers) != 2 || keepers[0].ID != known.ID || !keepers[0].Whole || keepers[1].ID != away.ID || keepers[1].Whole {
		t.Errorf("it names %v", keepers)
	}
}

func TestLookupsOfAReplacedVersionComeToEveryDonorThatHadIt(t *testing.T) {
	w := newWorld(1)
	const donors = 36
	for i := range donors {
		p := w.Join(indextest.Peer(i+1, wire.Donor, wire.ReachDialable), indextest.Network(i))
		news := []wire.News{{Model: w.model.Name, Held: w.model.All()}}
		w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: news}, w.now)
	}
	chatter := w.Join(indextest.Peer(donors+1, wire.Chatter, wire.ReachDialable), indextest.Network(donors))
	w.SetModels()
	named := make(map[wire.PeerID]bool)
	for range 20 {
		for _, s := range w.Sources(chatter, w.model.Ref(0), w.now) {
			named[s.ID] = true
		}
	}
	if len(named) != donors {
		t.Errorf("it named %d of the %d donors", len(named), donors)
	}
}

func TestAChatIsNotToldThatAFormerHolderStillHasASlice(t *testing.T) {
	w := newWorld(1)
	p := w.Join(indextest.Peer(1, wire.Donor, wire.ReachDialable), indextest.Network(0))
	news := []wire.News{{Model: w.model.Name, Held: w.model.All()}}
	w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: news}, w.now)
	chatter := w.Join(indextest.Peer(2, wire.Chatter, wire.ReachDialable), indextest.Network(1))
	w.SetModels()
	if sources := w.Sources(chatter, w.model.Ref(0), w.now); len(sources) != 1 || sources[0].Whole {
		t.Errorf("it names %v", sources)
	}
}
