package node_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// crawlingPeer returns a peer that answers a protocol with a catalogue which never ends. It hangs up after so many bytes.
func crawlingPeer(t *testing.T, role wire.Role, protocol network.Protocol, bytes int) wire.Peer {
	host, err := network.New(network.Config{Key: catalog.NewSigner().Private(), Role: role, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { host.Close() })
	host.Handle(protocol, func(conn network.Conn) {
		defer conn.Close()
		_, err := conn.Write(append(binary.AppendUvarint([]byte{byte(wire.KindCatalog)}, 50_000), 0))
		for sent := 0; err == nil && sent < bytes && ctxtime.Sleep(t.Context(), 100*time.Millisecond); sent++ {
			_, err = conn.Write([]byte{0})
		}
	})
	return wire.Peer{ID: host.Self().ID, Role: role, Reach: wire.ReachDialable, Addrs: []string{fmt.Sprint("127.0.0.1:", host.Port())}}
}

func TestASlowTrackerIsNotAwaitedBesideOneThatHasHeardTheSwarm(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	s.Await("the tracker is ready, and has a catalogue", func() bool {
		return s.Tracker.Metadata().Catalog().Version > 0 && s.Tracker.Tracker().Status().Ready
	})
	invite, err := s.Operator.Invite()
	if err != nil {
		t.Fatal(err)
	}
	invite.Trackers = append(invite.Trackers, crawlingPeer(t, wire.Tracker, network.Tracker, 50_000))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if heard, _ := node.AskReachableCatalogs(ctx, invite, catalog.NewSigner(), 10*time.Second); ctx.Err() != nil || len(heard.Admitted) != 1 {
		t.Errorf("%d trackers have answered, and the wait has ended with %v", len(heard.Admitted), ctx.Err())
	}
}

func TestAStandInWhoseCatalogueDoesNotArriveIsNotPassedOver(t *testing.T) {
	t.Parallel()
	donor := crawlingPeer(t, wire.Donor, network.StandIn, 10)
	if answers, err := node.VisitStandIns(t.Context(), catalog.Signer{}, []wire.Peer{donor}, 1, nil); err != nil || !answers[donor.ID].CutShort {
		t.Errorf("got %+v, %v", answers, err)
	}
}
