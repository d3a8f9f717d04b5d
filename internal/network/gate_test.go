package network

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// echoHost starts a host with no trackers.
func echoHost(t *testing.T, cfg Config) *Host {
	cfg.Key = newKey()
	cfg.Listen = "127.0.0.1:0"
	h, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { h.Close() })
	h.Handle(Exchange, echo)
	return h
}

// talks returns nil if one host can dial another and be answered.
func talks(t *testing.T, from, to *Host) error {
	c, err := from.Dial(t.Context(), to.Self(), Exchange, DialOptions{})
	if err != nil {
		return err
	}
	defer c.Close()
	return roundTrip(c, 100)
}

func TestTheGateBreaksConnectionsAndRefusesBothWays(t *testing.T) {
	ticket := newKey()
	keeper, invited, other := echoHost(t, Config{}), echoHost(t, Config{Ticket: ticket}), echoHost(t, Config{})
	kept, in, out := dial(t, invited, keeper.Self(), Direct), dial(t, other, keeper.Self(), Direct), dial(t, keeper, other.Self(), Direct)

	keeper.SetGate(func(_ wire.PeerID, _ netip.Addr, shown Ticket) wire.Denial {
		if shown == Ticket(idOf(ticket)) {
			return wire.Admitted
		}
		return wire.Uninvited
	})
	if err := errors.Join(roundTrip(kept, 100), talks(t, invited, keeper), talks(t, keeper, invited)); err != nil {
		t.Errorf("with the invited peer: %v", err)
	}
	if roundTrip(in, 100) == nil || roundTrip(out, 100) == nil {
		t.Error("a connection with the other peer still works")
	}
	if talks(t, other, keeper) == nil || !errors.Is(talks(t, keeper, other), ErrDenied) {
		t.Error("a new connection with the other peer works")
	}
}

func TestTrafficIsCountedOnceBySubnet(t *testing.T) {
	a, b := echoHost(t, Config{}), echoHost(t, Config{})
	c := dial(t, a, b.Self(), Direct)
	a.TakeTraffic(1)
	if err := roundTrip(c, notableBytes); err != nil {
		t.Fatal(err)
	}
	c.Close()
	var got []wire.Traffic
	eventually(t, "it is counted", func() bool { got = append(got, a.TakeTraffic(1)...); return len(got) > 0 })
	if got[0].Network != c.Subnet() || got[0].ReceivedBytes < notableBytes {
		t.Errorf("counted %+v", got)
	}
	if again := a.TakeTraffic(1); slices.ContainsFunc(again, func(t wire.Traffic) bool { return t.ReceivedBytes > 0 }) {
		t.Errorf("counted again: %+v", again)
	}
}
