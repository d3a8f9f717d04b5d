package network

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// useUpDescriptors has a tracker turn all TCP away, and echo on the Tracker protocol.
func useUpDescriptors(tracker *Host) *Host {
	tracker.Handle(Tracker, echo)
	a := tracker.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	a.descriptors += maxDescriptors
	return tracker
}

// dialSecondStream dials until the tracker echoes, as a directory would, and checks that it was over a second stream.
func dialSecondStream(t *testing.T, from *Host, tracker wire.Peer) (c Conn) {
	t.Helper()
	eventually(t, "a second stream", func() bool {
		var err error
		if c, err = from.Dial(t.Context(), tracker, Tracker, DialOptions{}); err != nil {
			return false
		}
		if isMultiplexed(c.(*conn).Stream) && roundTrip(c, 100_000) == nil {
			return true
		}
		c.Close()
		return false
	})
	return c
}

func TestReportsShareTheRendezvousWhenATrackerHasNoDescriptors(t *testing.T) {
	w := newWorld(t)
	key := newKey()
	addr, err := loopback.FreeAddr() // which is still free at the restart
	if err != nil {
		t.Fatal(err)
	}
	tracker := useUpDescriptors(w.tracker(Config{Key: key, Listen: addr}))
	peer := w.start(cone, Config{})
	for range 3 { // more than a connection may have at once
		dialSecondStream(t, peer, tracker.Self()).Close()
	}

	tracker.Close()
	back := useUpDescriptors(w.start(dialable, Config{Key: key, Role: wire.Tracker, Listen: addr}))
	c := dialSecondStream(t, peer, back.Self())

	// A retired tracker must still be sent the catalogue that retires it.
	peer.SetTrackers(nil)
	eventually(t, "the rendezvous to end", func() bool { return c.(*conn).Lean().Streams() == 1 })
	if err := roundTrip(c, 1000); err != nil {
		t.Errorf("the stream ended with its rendezvous: %v", err)
	}

	c.Close()
	eventually(t, "the connection to end", func() bool {
		back.admission.mu.Lock()
		defer back.admission.mu.Unlock()
		return back.admission.places.taken == 0
	})
}
