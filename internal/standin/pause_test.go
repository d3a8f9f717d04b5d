package standin

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// memberConn is a stand-in's end of a connection from one chatter.
type memberConn struct{ network.Conn }

func (memberConn) Remote() wire.PeerID      { return wire.PeerID{2} }
func (memberConn) Subnet() netip.Prefix     { return netip.MustParsePrefix("192.0.2.0/24") }
func (memberConn) Observed() netip.AddrPort { return netip.AddrPort{} }

func TestABusySeedThatStandsInHasItsMembersPause(t *testing.T) {
	cfg, seed := withSeed(t)
	cfg.Load = func() (int64, float64) { return 10_000, 1 }
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(cfg)
		s.self.Role = wire.Seed
		m := &member{stream: newStream(memberConn{})}
		if _, err := s.handle(t.Context(), m, &wire.Attach{Role: wire.Chatter, Reach: wire.ReachCone}); err != nil {
			t.Fatal(err)
		}

		near, far := net.Pipe()
		defer near.Close()
		l := NewClient(cfg).newLink(t.Context(), seed, time.Now())
		l.stream = newStream(pipeConn{pipe: near})
		l.introducer = new(network.Introducer)
		answered := 0
		go func() {
			for r := wire.NewReader(far); ; answered++ {
				query, err := r.Read()
				if err != nil {
					return
				}
				answers, _ := s.handle(context.Background(), m, query)
				if err := l.handle(answers[0]); err != nil {
					t.Error(err)
				}
			}
		}()
		const queries = 200
		for range queries {
			ask[*wire.Demands](t.Context(), l, &wire.GetDemand{Model: 1})
		}
		synctest.Wait()
		if answered == 0 || answered > queries/2 {
			t.Errorf("%d of %d queries reached the seed at once", answered, queries)
		}
	})
}
