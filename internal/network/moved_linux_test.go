package network

import (
	"context"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAPeerFollowsItsTrackersNameToANewServer(t *testing.T) {
	w := newWorld(t)
	addr, err := loopback.FreeAddr()
	if err != nil {
		t.Fatal(err)
	}
	key := newKey()
	old := w.start(dialable, Config{Key: key, Role: wire.Tracker, Listen: addr})
	moved := w.start(dialable, Config{Key: key, Role: wire.Tracker, Listen: strings.Replace(addr, "127.0.0.1", "127.0.0.2", 1)})
	named := old.Self()
	named.Addrs = []string{strings.Replace(addr, "127.0.0.1", "swarm.example.org", 1)}
	w.trackers = []wire.Peer{named}

	var pointedAt atomic.Pointer[Host]
	pointedAt.Store(old)
	peer := w.start(cone, Config{Paused: true})
	peer.resolver.mu.Lock()
	peer.resolver.lookup = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{pointedAt.Load().sockets.Addr().Addr()}, nil
	}
	peer.resolver.mu.Unlock()
	peer.SetPaused(false)
	eventually(t, "a session over UDP with the old server", func() bool {
		s := sessionWith(peer, old)
		return s != nil && s.overUDP && hasMember(old, peer)
	})

	pointedAt.Store(moved)
	time.Sleep(time.Minute)
	eventually(t, "a session with the new server", func() bool { return hasMember(moved, peer) })
}
