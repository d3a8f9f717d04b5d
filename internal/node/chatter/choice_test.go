package chatter_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// startChat begins a chat. The function that it returns waits for its end, and says which version answered.
func (u *user) startChat(model string) (end func() (version string, _ error)) {
	var version string
	done := make(chan error, 1)
	go func() {
		_, err := u.Chat(u.t.Context(), model, engine.Request{Messages: talk("hello"), MaxTokens: 4}, chatter.Callbacks{
			Piece:   func(engine.Piece) error { return nil },
			Version: func(v chatter.Version) { version += v.Ref },
		})
		done <- err
	}()
	return func() (string, error) {
		err := <-done
		return version, err
	}
}

// awaitChatWith waits until a chat has chosen a version.
func (u *user) awaitChatWith(m *manifest.Manifest) {
	u.swarm.Await("a chat with "+inventory.FullName(m), func() bool {
		shown, err := u.Show(u.t.Context(), inventory.FullName(m))
		return err == nil && shown.Running.Chats > 0
	})
}

// newCrampedUser returns a user whose chat with the model "wanted" waits for any chat with the swarm's first model to end.
func newCrampedUser(t *testing.T) (u *user, wanted *manifest.Manifest) {
	u = newUser(t, nodetest.New(t), node.Config{DiskBytes: 2*4000 + 2000})
	wanted, _ = u.publishOther("wanted", 1)
	must(u.Show(t.Context(), "wanted"))(t)
	return u, wanted
}

func TestANewConversationThatWaitsGetsTheReplacement(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ask      func(ref string) string
		switches bool
	}{
		"a new conversation": {func(string) string { return "wanted" }, true},
		"a named version":    {func(ref string) string { return ref }, false},
		"a continued one":    {chatter.Continuing, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, want := newCrampedUser(t)
			var end func() (string, error)
			must(0, u.duringReply(func() error {
				end = u.startChat(c.ask(inventory.FullName(want)))
				u.awaitChatWith(want)
				if next, _ := u.publishOther("wanted", 2); c.switches {
					want = next
				}
				return nil
			}))(t)
			if got, err := end(); got != inventory.FullName(want) || err != nil {
				t.Errorf("%q answered, with the error %v; want %s", got, err, inventory.FullName(want))
			}
		})
	}
}

func TestAReplacedVersionIsALastResortOnlyUntilATrackerIsBack(t *testing.T) {
	t.Parallel()
	u, old := newCrampedUser(t)
	must(u.Pull(t.Context(), "wanted", false))(t)
	unpin := u.Store().Cache.Hold(retain.Pin, old.HashesOf(old.DenseSlices())...)
	next, _ := u.publishOther("wanted", 2)
	var end func() (string, error)
	must(0, u.duringReply(func() error {
		u.SetPaused("offline")
		u.swarm.Await("the outage", func() bool { return !u.TrackerClient().InTouch() && u.StandIns() == 0 })
		end = u.startChat("wanted")
		u.awaitChatWith(old)
		unpin()
		u.SetPaused("")
		u.swarm.Await("the tracker", u.TrackerClient().InTouch)
		return nil
	}))(t)
	if got, err := end(); got != inventory.FullName(next) || err != nil {
		t.Errorf("%q answered, with the error %v; want %s", got, err, inventory.FullName(next))
	}
}

func TestOnlyAConfirmedCatalogueDeniesAVersion(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	stale := newUser(t, s, node.Config{})
	must(stale.Show(t.Context(), stale.model))(t)
	stale.Close()
	next, _ := newUser(t, s, node.Config{}).publishOther(stale.model, 1)
	s.Seed.Close()
	s.Tracker.Close()
	stale.cfg.Patience = time.Second
	stale.restart()
	wiped := newUser(t, s, node.Config{Patience: time.Second})
	for _, u := range []*user{stale, wiped} {
		for _, name := range []string{inventory.FullName(next), chatter.Continuing(inventory.FullName(next))} {
			if err := u.chat(name, "hello"); err == nil || errors.Is(err, trackerclient.ErrUnknownModel) || !strings.Contains(err.Error(), "no reachable holder") {
				t.Errorf("with no tracker, %s gave %v", name, err)
			}
		}
	}
}

func TestAWipedChatterGoesOnWithTheCurrentVersionAfterAnOutage(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	s.Tracker.Close()
	u := newUser(t, s, node.Config{})
	end := u.startChat(chatter.Continuing(inventory.FullName(s.Model)))
	// A chatter's first wait for a tracker is over by the time that a second one is.
	for range 2 {
		u.TrackerClient().GetInTouch(t.Context())
	}
	s.RestartTracker()
	if got, err := end(); got != inventory.FullName(s.Model) || err != nil {
		t.Errorf("%q answered, with the error %v", got, err)
	}
	if err := u.chat(u.model+"~000000000000", "hello"); !errors.Is(err, trackerclient.ErrUnknownModel) {
		t.Errorf("a version that does not exist gave %v", err)
	}
}
