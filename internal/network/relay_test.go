package network

import (
	"context"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyWillingTrackersCarryCircuits(t *testing.T) {
	w := newWorld(t)
	unwilling, willing := w.tracker(Config{NoRelay: true}), w.tracker(Config{})
	hosts := w.peers(symmetric, symmetric, dialable)
	for name, relay := range map[string]*Host{"a tracker that opted out": unwilling, "a volunteer": hosts[2]} {
		if _, err := hosts[0].connector.dialThrough(t.Context(), relay.Self(), hosts[1].id, hosts[0].connector.dialForWeights); err == nil {
			t.Errorf("%s carried a circuit", name)
		}
	}
	dial(t, hosts[0], hosts[1].Self(), Relayed)
	if willing.RelayedBytes() == 0 {
		t.Error("the willing tracker carried nothing")
	}
}

func TestADyingRelayCostsARetry(t *testing.T) {
	w := newWorld(t)
	trackers := []*Host{w.tracker(Config{}), w.tracker(Config{})}
	hosts := w.peers(symmetric, symmetric)
	c := dial(t, hosts[0], hosts[1].Self(), Relayed)
	if trackers[0].RelayedBytes() < trackers[1].RelayedBytes() {
		slices.Reverse(trackers)
	}
	trackers[0].Close()
	if roundTrip(c, 1) == nil {
		t.Fatal("the circuit outlived its relay")
	}
	dial(t, hosts[0], hosts[1].Self(), Relayed)
}

// A relay that joins the caller to somebody else, here itself, cannot pass for the target.
func TestALyingRelayIsFoundOut(t *testing.T) {
	w := newWorld(t)
	caller := w.start(symmetric, Config{})
	key := newKey()
	liar, err := transport.Listen(transport.Config{Key: key, Addr: "127.0.0.1:0", Admission: newAdmission(1, 1, usualShare)})
	if err != nil {
		t.Fatal(err)
	}
	defer liar.Close()
	asked := make(chan struct{})
	liar.Accept(func(leg *transport.Stream) {
		if _, err := awaitOpening(t.Context(), leg); err == nil {
			close(asked)
			_, _ = liar.Secure(t.Context(), transport.Tunnel(leg, localhost()), nil)
		}
	})
	relay := wire.Peer{ID: idOf(key), Addrs: []string{liar.Addr().String()}}
	w.nats[relay.ID] = dialable
	if _, err := caller.connector.dialThrough(t.Context(), relay, wire.PeerID{1}, caller.connector.dialForWeights); err == nil {
		t.Error("the relay passed for the target")
	}
	select {
	case <-asked:
	default:
		t.Error("the relay was never asked")
	}
}

func TestARelayIsNoOpenProxy(t *testing.T) {
	w := newWorld(t)
	outsider := w.start(dialable, Config{})
	tracker := w.tracker(Config{})
	caller := w.peers(dialable)[0]
	if _, err := caller.connector.dialThrough(t.Context(), tracker.Self(), outsider.id, caller.connector.dialForWeights); err == nil {
		t.Error("reached a node outside the swarm")
	}
}

func TestARelaysCapIsSharedBySubnet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerS, seconds = 1_000_000, 10
		ctx, cancel := context.WithCancel(t.Context())
		r := newRelay(NewCap(rate.NewLimiter(bytesPerS, 4*relayBytes)))
		var circuits sync.WaitGroup
		defer circuits.Wait()
		defer cancel()

		flood := func(from netip.Addr, got *atomic.Int64) {
			circuits.Go(func() { r.copy(ctx, SubnetOf(from), endless{got}, endless{got}) })
		}
		var greedy, modest atomic.Int64
		for host := range 9 {
			flood(inSubnet(1, host), &greedy)
		}
		flood(inSubnet(2, 1), &modest)
		time.Sleep(seconds * time.Second)

		for name, got := range map[string]int64{"greedy": greedy.Load(), "modest": modest.Load()} {
			if share := float64(got) / (bytesPerS * seconds); share < 0.48 || share > 0.52 {
				t.Errorf("the %s subnet got %.0f%% of the cap", name, 100*share)
			}
		}
	})
}

func TestARelayKeepsToItsDefaultWhileItsOwnerSetsNoCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		owners := rate.NewLimiter(rate.Inf, 4*relayBytes)
		r := newRelay(NewCap(owners))
		defer cancel()
		for _, c := range []struct{ limit, wantBytesPerS float64 }{
			{float64(rate.Inf), trackerRelayBytesPerS}, {1e6, 1e6}, {float64(rate.Inf), trackerRelayBytesPerS},
		} {
			owners.SetLimit(rate.Limit(c.limit))
			began := time.Now()
			sink := endless{new(atomic.Int64)}
			r.copy(ctx, netip.Prefix{}, sink, io.LimitReader(sink, int64(10*c.wantBytesPerS)))
			if took := time.Since(began).Round(time.Second); took != 10*time.Second {
				t.Errorf("with a cap of %g, ten seconds' worth took %v", c.limit, took)
			}
		}
	})
}

// endless always has more to read, and counts what is written.
type endless struct {
	got *atomic.Int64
}

func (endless) Read(b []byte) (int, error) { return len(b), nil }
func (endless) Close() error               { return nil }

func (e endless) Write(b []byte) (int, error) {
	e.got.Add(int64(len(b)))
	return len(b), nil
}
