package trackerclient_test

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker assumes that a donor which follows it lacks every slice that it has not reported, and may order it to fetch those.
func TestDonorFollowsOnlyOnceItHasListedItsDisk(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)

	one := []manifest.ModelID{m.ID()}
	two := []manifest.ModelID{m.ID(), m.ID() + 1}
	for _, c := range []struct {
		name        string
		begun, made []manifest.ModelID
		following   bool
		held        int
	}{
		{name: "it knows the tracker's models", begun: one, made: one, following: true, held: m.Len()},
		{name: "the tracker's list arrives in mid-report", made: one},
		{name: "it lacks a manifest", begun: two, made: two, held: m.Len()},
	} {
		returned := trackerclient.New(trackerclient.Config{Host: donor.Host, Metadata: donor.Metadata, Holdings: donor.Store})
		report := returned.FirstReport(c.begun, c.made)
		held := 0
		for _, news := range report.News {
			held += len(news.Held)
		}
		if report.Following != c.following || held != c.held {
			t.Errorf("%s: following is %v with %d slices listed; want %v with %d", c.name, report.Following, held, c.following, c.held)
		}
	}
}

// A tracker forgets who holds a model that is withdrawn, however soon it is published again.
func TestAModelThatComesBackIsListedAgain(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)

	say := trackerclient.New(trackerclient.Config{Host: donor.Host, Metadata: donor.Metadata, Holdings: donor.Store}).PretendTracker()
	with := []manifest.ModelID{m.ID()}
	another := []manifest.ModelID{m.ID(), m.ID() + 1}
	for _, step := range []struct {
		name   string
		states [][]manifest.ModelID
		held   int
	}{
		{"the tracker greets", [][]manifest.ModelID{with}, m.Len()},
		{"another model comes and goes", [][]manifest.ModelID{another, with}, 0},
		{"the model goes and comes between two reports", [][]manifest.ModelID{nil, with}, m.Len()},
		{"nothing changes", nil, 0},
	} {
		held := 0
		for _, message := range say(step.states...) {
			if report, ok := message.(*wire.Report); ok && len(report.News) > 0 {
				held += len(report.News[0].Held)
			}
		}
		if held != step.held {
			t.Errorf("when %s, %d slices are listed; want %d", step.name, held, step.held)
		}
	}
}

// The tracker would wait ten minutes for an order that it has heard no more of, and give that donor no other for the slice.
func TestAnOrderThatCameBeforeItsManifestIsReportedAsFailed(t *testing.T) {
	t.Parallel()
	donor := trackertest.New(t, 1).Donors(1, 50)[0]
	client := trackerclient.New(trackerclient.Config{Host: donor.Host, Metadata: donor.Metadata, Holdings: donor.Store})
	say := client.PretendTracker()
	const listed, unlisted manifest.ModelID = 1, 2
	say([]manifest.ModelID{listed})

	client.Done(manifest.Ref{Model: listed, Index: 7}, false)
	client.Done(manifest.Ref{Model: unlisted, Index: 8}, false)
	var news []wire.News
	for _, message := range say() {
		if report, ok := message.(*wire.Report); ok {
			news = append(news, report.News...)
		}
	}
	if want := []wire.News{{Model: listed, Failed: []uint32{7}}}; !reflect.DeepEqual(news, want) {
		t.Errorf("it reports %+v, want %+v", news, want)
	}
}

func TestOnlyAnIdleChatterSkipsHeartbeatsAndNeverTwoInARow(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	nodes := map[wire.Role]*trackertest.Node{wire.Seed: s.Seed}
	for _, role := range []wire.Role{wire.Chatter, wire.Donor} {
		nodes[role] = s.Add(role, 1).Start()
	}
	for _, c := range []struct {
		name                  string
		role                  wire.Role
		uploads, asks, pushes bool
		// want has the number of reports at each heartbeat.
		want []int
	}{
		{name: "an idle chatter", role: wire.Chatter, want: []int{0, 1, 0, 1}},
		{name: "one whose tracker speaks unasked", role: wire.Chatter, pushes: true, want: []int{0, 1, 0, 1}},
		{name: "one whose load changes", role: wire.Chatter, uploads: true, want: []int{1, 1, 1, 1}},
		{name: "one that wants to hear from its tracker", role: wire.Chatter, asks: true, want: []int{1, 1, 1, 1}},
		{name: "a donor", role: wire.Donor, want: []int{1, 1, 1, 1}},
		{name: "a seed", role: wire.Seed, want: []int{1, 1, 1, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := nodes[c.role]
			client := trackerclient.New(trackerclient.Config{Host: n.Host, Metadata: n.Metadata, Holdings: n.Holdings})
			var load float64
			client.SetLoad(func() (int64, float64) { return 0, load })
			reports := client.PretendSession(c.pushes)
			var got []int
			for range c.want {
				time.Sleep(wire.Heartbeat)
				if c.uploads {
					load += 0.1
				}
				if c.asks {
					client.PingTrackers()
				}
				got = append(got, len(reports()))
			}
			if !reflect.DeepEqual(got, c.want) {
				t.Errorf("%s sent %v reports at its heartbeats; want %v", c.name, got, c.want)
			}
		})
	}
}

// A tracker that was paused sees only the newest catalogue, and so keeps all that it knew of a model that went and came back.
func TestSlicesDeletedWhileTheirModelWasWithdrawnAreReported(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	donor.Stop()
	donor.Gate = make(chan struct{})
	donor.Start()
	client := trackerclient.New(trackerclient.Config{Host: donor.Host, Metadata: donor.Metadata, Holdings: donor.Store})
	say := client.PretendTracker()
	say([]manifest.ModelID{m.ID()})
	dropped := func() (indexes []uint32) {
		for _, message := range say() {
			if report, ok := message.(*wire.Report); ok && len(report.News) > 0 {
				indexes = append(indexes, report.News[0].Dropped...)
			}
		}
		return indexes
	}

	if err := s.Folder.Withdraw("m"); err != nil {
		t.Fatal(err)
	}
	s.Await("the donor has heard of the withdrawal", func() bool { return len(donor.Metadata.Models()) == 0 })
	storetest.Lose(donor.Store, m.Slice(3).Hash)
	client.NoteEvent(store.Event{Hash: m.Slice(3).Hash, Kind: store.Dropped})
	s.Publish("m", 5)
	s.Await("the donor has heard that the model is back", func() bool { return len(donor.Metadata.Models()) == 1 })
	if got := dropped(); !slices.Equal(got, []uint32{3}) {
		t.Errorf("it reports the loss of slices %v, want 3", got)
	}

	storetest.Lose(donor.Store, m.Slice(4).Hash)
	client.Order(&wire.Orders{Recheck: true})
	if got := dropped(); !slices.Equal(got, []uint32{3, 4}) {
		t.Errorf("after a failed audit it says that it lacks slices %v, want 3 and 4", got)
	}
}

func TestADonorTakesOnlyRepairsFromATrackerThatItDoesNotFollow(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.Await("the donor has the manifest", func() bool { return len(donor.Metadata.Models()) == 1 })
	client := trackerclient.New(trackerclient.Config{Host: donor.Host, Metadata: donor.Metadata, Holdings: donor.Store})
	// There is room for one slice, and for more in place of a withdrawn model.
	client.SetSpace(func() store.Space {
		return store.Space{ObsoleteBytes: 9 * trackertest.SliceBytes, LimitBytes: 10 * trackertest.SliceBytes}
	})
	client.PretendTracker()(nil)
	repair := wire.Assignment{Ref: m.Ref(3), Class: wire.ClassRepair}
	displacing := wire.Assignment{Ref: m.Ref(4), Class: wire.ClassRepair}
	client.Order(&wire.Orders{Fetch: []wire.Assignment{{Class: wire.ClassExtra}, repair, displacing}, Evict: []wire.Eviction{{}}, Release: true})
	select {
	case got := <-client.Orders():
		if want := (&wire.Orders{Fetch: []wire.Assignment{repair}}); !reflect.DeepEqual(got, want) {
			t.Errorf("it takes %+v, want %+v", got, want)
		}
	default:
		t.Error("it takes no order")
	}
}
