//go:build unix

package test

import (
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Another chatter has had the usual chat, so the swarm's counts say that all of its slices are likely.
func TestAChosenModelIsFetchedBeforeTheFirstMessage(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	earlier := s.volunteer()
	earlier.daemon("serve", "--no-idle-fetch")
	earlier.beginChat().wantReply(s.want)
	used := len(earlier.files(wire.Chatter))

	eager, halted := s.insider(node.Config{}), s.insider(node.Config{})
	halted.SetLimits(node.Limits{IdleHalted: "it is turned off"})
	for _, n := range []*node.Chatter{eager, halted} {
		_, err := n.FetchWhenIdle(t.Context(), model, inventory.GoalLikely)
		check(t, err)
	}
	watchUntil(t, "it has what the other chat used", func() bool { return len(eager.Store().List()) >= used }, func() {
		if got := len(eager.Store().List()); got > used {
			t.Fatalf("it fetched %d slices, of which chats have used %d", got, used)
		}
		if got := len(halted.Store().List()); got > 0 {
			t.Fatalf("one that was halted fetched %d slices", got)
		}
	})
}

func TestLikelySlicesAreFetchedAfterTheClientHasGone(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.daemon("serve", "--no-relay") // so that whatever it fetches is for itself
	m.run("run", "--max-tokens", strconv.Itoa(tokens), model, "what do they eat in winter")
	wantWords(t, m.run("list"), "likely to need")
	had := len(m.files(wire.Chatter))

	// Only now do others' chats make more slices likely.
	for range 3 {
		other := s.volunteer()
		other.daemon("serve", "--no-idle-fetch")
		other.beginChat().wantReply(s.want)
	}
	eventually(t, "it fetches more", func() bool { return len(m.slices(wire.Chatter)) > had+8 })
}

func TestAModelIsFinishedInTheBackgroundAcrossARestart(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string][]string{"serve": {"serve"}, "donate": {"donate", "--disk", "50kB"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newReadySwarm(t)
			m := s.volunteer()
			m.run("pull", "--background", model)
			wantWords(t, m.run("list"), "waiting to fetch the rest", "kestrel serve")

			slow := m.daemon("serve", "--max-download", "100kB")
			eventually(t, "it has begun", func() bool { return len(m.slices(wire.Chatter)) > 0 })
			wantWords(t, m.run("list"), "fetching the rest")
			slow.kill()

			m.daemon(restart...)
			eventually(t, "it has the whole model", func() bool { return len(m.slices(wire.Chatter)) == experts+2 })
			s.seed.kill()
			m.beginChat().wantReply(s.want)
		})
	}
}

func TestBackgroundFetchingStopsWhenTold(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string][]string{
		"cancel":     {"pull", "--cancel", model},
		"rm":         {"rm", model},
		"turned off": {"config", "no-idle-fetch", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newSwarm(t).volunteer()
			m.daemon("serve", "--max-download", "50kB")
			m.run("pull", "--background", model)
			eventually(t, "it has begun", func() bool { return len(m.slices(wire.Chatter)) > 0 })
			m.run(stop...)
			m.wantNoMoreSlices()
		})
	}
}

func TestBackgroundFetchingLeavesTheLastOfTheMonthlyCapToChats(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	m.daemon("serve", "--max-download", "30kB", "--monthly-cap", "400kB")
	m.run("pull", "--background", model)
	eventually(t, "it stops for the cap", func() bool {
		var list struct{ Models []inventory.Model }
		m.query(&list, "list")
		return list.Models[0].IdleHalted != ""
	})
	wantWords(t, m.run("list"), "kept for chats")
	m.wantNoMoreSlices()
}

func TestAModelThatDoesNotFitIsNotFinishedInTheBackground(t *testing.T) {
	t.Parallel()
	newSwarm(t).volunteer().begin("pull", "--background", "--cache", strconv.Itoa(modelBytes/2), model).fail("has no room for that")
}

// wantNoMoreSlices allows for one that was being written. It asks the node, because a whole slice gets its final name only
// after a sync, which can take seconds on a busy disk.
func (m *machine) wantNoMoreSlices() {
	m.t.Helper()
	whole := func() int {
		var list struct{ Models []inventory.Model }
		m.query(&list, "list")
		return list.Models[0].LocalSlices
	}
	time.Sleep(time.Second) // What was already asked for may still arrive.
	had := whole()
	time.Sleep(3 * time.Second)
	if has := whole(); has > had+1 {
		m.t.Errorf("it went on from %d slices to %d", had, has)
	}
}

func TestTheRestOfAModelIsFetchedOnlyIfChatsNeedMostOfIt(t *testing.T) {
	t.Parallel()
	skewed := []string{"--hot-share", "0.9999"}
	for name, c := range map[string]struct {
		shape, settings []string
		filled          bool
	}{
		"flat":       {filled: true},
		"skewed":     {shape: skewed},
		"turned off": {settings: []string{"--no-fill"}},
		"private":    {settings: []string{"--private"}},
		"halted":     {settings: []string{"--no-idle-fetch"}},
		"no room":    {settings: []string{"--cache", strconv.Itoa(modelBytes * 9 / 10)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarmOf(t, generate(t, 1, c.shape...))
			m := s.volunteer()
			m.daemon(append([]string{"serve", "--no-fill=false", "--max-download", "200kB"}, c.settings...)...)
			m.beginChat().wantReply(s.want)
			if !c.filled {
				m.wantNoMoreSlices()
				if has := len(m.slices(wire.Chatter)); has > experts*2/3 {
					t.Errorf("it has %d slices of %d", has, experts)
				}
				return
			}
			wantWords(t, m.run("list"), "your chats need most of the model")
			s.seed.kill()
			s.startSeed()
			eventually(t, "it has the whole model", func() bool { return len(m.slices(wire.Chatter)) == experts+2 })
		})
	}
}
