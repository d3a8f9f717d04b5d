package trackerclient

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A thousand chats use a model one after another. Halfway, their tastes change, so slices enter and leave the list.
func TestPollersKeepTheTrackersListAndAreSentLittle(t *testing.T) {
	const chats = 1000
	rng := rand.New(rand.NewPCG(1, 2))
	model := indextest.Model{Name: 1, Slices: 200, SliceBytes: 1}
	x := index.New(rng)
	x.SetModels(model)
	now := time.Now()
	lists := map[int]demandList{1: {}, 7: {}, 300: {}} // by how many chats pass between two polls
	sent := 0
	for n := range chats {
		news := wire.News{Model: model.Name}
		for _, i := range model.All() {
			if (rng.IntN(model.Slices) < int(i)) == (n < chats/2) {
				news.Used = append(news.Used, i)
			}
		}
		if n >= chats/2 {
			news.Used = news.Used[:len(news.Used)/4]
		}
		now = now.Add(time.Second)
		x.Report(x.Join(indextest.Peer(n, wire.Chatter, wire.ReachDialable), indextest.Network(n)), &wire.Report{News: []wire.News{news}}, now)
		for every, list := range lists {
			if n%every != 0 {
				continue
			}
			m, _ := wire.Decode(wire.Append(nil, x.DemandSince(&wire.GetDemand{Model: model.Name, Known: list.digest}, now)))
			answer := m.(*wire.Demands)
			if every == 1 && n >= 100 {
				sent += len(answer.Slices)
			}
			lists[every] = list.updated(answer, model.Slices)
			if got, want := lists[every].slices, x.Demand(model.Name, now); !slices.Equal(got, want) {
				t.Fatalf("after %d chats, polling at every %d gives\n%v, want\n%v", n, every, got, want)
			}
		}
		for _, d := range lists[1].slices {
			exact := x.Slice(model.Ref(int(d.Index))).Demand()
			if math.Abs(float64(d.Asked)/float64(d.Of)-float64(exact.Asked)/float64(exact.Of)) > 0.04 {
				t.Fatalf("after %d chats, %v is listed as %v", n, exact, d)
			}
		}
	}
	if whole := chats * len(lists[1].slices); sent > whole/20 {
		t.Errorf("%d entries were sent, where whole lists have %d", sent, whole)
	}
}

func TestAUseIsReportedEarlyOnlyIfItMayBeNews(t *testing.T) {
	for slice, early := range []bool{false, true, true} {
		c := new(Client)
		heartbeat := time.Now().Add(time.Hour)
		s := &session{client: c, due: heartbeat, timer: time.NewTimer(time.Hour)}
		c.trackers.links = []*link{{session: s}}
		c.demand.set(askedModel, demandList{slices: []wire.Demand{{Index: 0, Asked: 500, Of: 1000}, {Index: 1, Asked: 5, Of: 10}}})
		c.Used(indextest.Model{Name: askedModel}.Ref(slice))
		if got := s.due.Before(heartbeat); got != early {
			t.Errorf("slice %d is reported before the heartbeat: %v", slice, got)
		}
	}
}

func TestNonsenseInAPatchIsLeftOut(t *testing.T) {
	old := demandList{1, []wire.Demand{{Index: 1, Asked: 1, Of: 1}, {Index: 5, Asked: 1, Of: 1}}}
	patch := &wire.Demands{Patch: true, Slices: []wire.Demand{{Index: 10, Asked: 1, Of: 1}, {Index: 3, Asked: 2, Of: 1}, {Index: 2, Asked: 1, Of: 2}, {Index: 1}}}
	if got, want := old.updated(patch, 10).slices, []wire.Demand{{Index: 2, Asked: 1, Of: 2}, {Index: 5, Asked: 1, Of: 1}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
