package network

import (
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASpareCircuitGoesThroughATrackerThatHasUplinkForIt(t *testing.T) {
	w := newWorld(t)
	w.tracker(Config{NoRelay: true})
	w.brokers[w.tracker(Config{})].LeaveLinkToSeed()
	hosts := w.peers(wire.ReachSymmetric, wire.ReachSymmetric)
	if _, err := DialSpareCircuit(t.Context(), hosts[0], hosts[1].id); !errors.Is(err, ErrNoSpareRelay) {
		t.Fatalf("with no tracker that has uplink to spare, got %v", err)
	}
	dial(t, hosts[0], hosts[1].Self(), Relayed)

	idle := w.tracker(Config{})
	hosts = w.peers(wire.ReachSymmetric, wire.ReachSymmetric)
	var c Conn
	eventually(t, "a spare circuit", func() bool {
		c, _ = DialSpareCircuit(t.Context(), hosts[0], hosts[1].id)
		return c != nil
	})
	defer c.Close()
	if err := roundTrip(c, 100_000); err != nil || c.Path() != Relayed || idle.RelayedBytes() == 0 {
		t.Errorf("got a %s path, and the idle tracker has relayed %d bytes: %v", c.Path(), idle.RelayedBytes(), err)
	}
}

func TestARelayTakesSpareCircuitsOnlyWhileItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1e6
		subnet := func(n byte) netip.Prefix { return SubnetOf(netip.AddrFrom4([4]byte{203, 0, n, 1})) }
		room := newSpareRoom()
		var relayed int64
		for _, step := range []struct {
			what  string
			after time.Duration
			bytes int64
			asker byte
			taken bool
		}{
			{"an idle relay", 0, 0, 1, true},
			{"another asker at once", 0, 0, 2, false},
			{"the first asker again", spareCircuitGap, 0, 1, false},
			{"another asker after a moment", 0, 0, 2, true},
			{"a full relay", time.Second, 2 * limit, 3, false},
			{"a relay that is half idle again", time.Second, limit / 2, 1, true},
		} {
			time.Sleep(step.after)
			relayed += step.bytes
			if taken := room.take(subnet(step.asker), relayed, limit); taken != step.taken {
				t.Errorf("%s: taken is %v", step.what, taken)
			}
		}
	})
}
