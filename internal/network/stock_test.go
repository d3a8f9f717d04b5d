//go:build unix && stock

package network

import (
	"io"
	"testing"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	libp2pnet "github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/connmgr"
)

// BenchmarkStock is BenchmarkCost for libp2p's own host, with its limits off.
//
//	go test -mod=mod -tags stock -run - -bench 'Cost|Stock' -cpu 1 ./internal/network
func BenchmarkStock(b *testing.B) {
	b.Run("tcp", func(b *testing.B) { measureCosts(b, stockConnector(b, "/ip4/127.0.0.1/tcp/0")) })
	b.Run("quic", func(b *testing.B) { measureCosts(b, stockConnector(b, "/ip4/127.0.0.1/udp/0/quic-v1")) })
}

type stockConn struct {
	libp2pnet.Stream
	free func()
}

func (c stockConn) Close() error {
	defer c.free()
	return c.Conn().Close()
}

func stockConnector(b *testing.B, listen string) connector {
	start := func() host.Host {
		manager, _ := connmgr.NewConnManager(1000, 2000)
		h, err := libp2p.New(libp2p.ListenAddrStrings(listen), libp2p.ResourceManager(&libp2pnet.NullResourceManager{}),
			libp2p.ConnectionManager(manager), libp2p.DisableMetrics(), libp2p.DisableRelay(), libp2p.Ping(false))
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { h.Close() })
		h.SetStreamHandler("/echo", func(s libp2pnet.Stream) {
			defer s.Close()
			_, _ = io.CopyBuffer(s, s, make([]byte, 1024))
		})
		return h
	}
	// A host has one connection to a peer, so it takes a peer for each.
	caller, peers := start(), make(chan host.Host, 80)
	for range cap(peers) {
		peers <- start()
	}
	return func() io.ReadWriteCloser {
		h := <-peers
		if err := caller.Connect(b.Context(), peer.AddrInfo{ID: h.ID(), Addrs: h.Addrs()}); err != nil {
			b.Fatal(err)
		}
		s, err := caller.NewStream(b.Context(), h.ID(), "/echo")
		if err != nil {
			b.Fatal(err)
		}
		return stockConn{s, func() { peers <- h }}
	}
}
