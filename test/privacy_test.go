//go:build unix

package test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Whoever learns which slices a chatter has can confirm a guess at its prompt. The spy tries every way that a member
// has. It must succeed against an ordinary chatter, or the test would show nothing.
func TestAPrivateChatterShowsNobodyWhatItHas(t *testing.T) {
	t.Parallel()
	for name, private := range map[string]bool{"ordinary": false, "private": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			victim, spy := s.insider(node.Config{Private: private}), s.insider(node.Config{})
			req := engine.Request{Messages: []engine.Message{{Role: "user", Content: prompt}}, MaxTokens: tokens}
			var reply engine.Message
			_, err := victim.Chat(t.Context(), model, req, chatter.Callbacks{Piece: func(piece engine.Piece) error { reply.Append(piece); return nil }})
			if err != nil || reply.Content != s.want {
				t.Fatalf("it said %q, %v", reply.Content, err)
			}
			m, err := spy.TrackerClient().Model(t.Context(), model)
			check(t, err)

			for way, learns := range map[string]func() bool{
				"the tracker's sources": func() bool {
					lists, _ := spy.TrackerClient().Lookup(t.Context(), []manifest.Ref{m.Ref(0)}, wire.ClassExtra)
					return slices.ContainsFunc(slices.Concat(lists...), func(s wire.Source) bool { return s.ID == victim.Self().ID })
				},
				"the tracker's counts": func() bool {
					demand, _ := spy.TrackerClient().Demand(t.Context(), m.ID())
					return len(demand) > 0
				},
				"asking it": func() bool {
					return answers[*wire.Have](t, spy, victim, network.Exchange, &wire.Greeting{Self: spy.Self()}, &wire.Follow{Model: m.ID()})
				},
				"auditing it": func() bool {
					return answers[*wire.Chunks](t, spy, victim, network.Proof, &wire.Challenge{Spots: []wire.Spot{{Ref: m.Ref(0)}}})
				},
			} {
				if !private {
					eventually(t, "the spy learns from "+way, learns)
					continue
				}
				for began := time.Now(); time.Since(began) < wire.Heartbeat/2; time.Sleep(100 * time.Millisecond) {
					if learns() {
						t.Fatalf("the spy learns from %s", way)
					}
				}
			}
		})
	}
}

// The spy holds the model, so that the victim calls it, and then asks what the victim has.
func TestAPrivateChatterShowsItsSourcesNothingElse(t *testing.T) {
	t.Parallel()
	for name, private := range map[string]bool{"ordinary": false, "private": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			victim := s.insider(node.Config{Private: private})
			_, err := victim.Pull(t.Context(), model, false) // which is only the dense slices, as nobody has chatted
			check(t, err)
			spy := s.insider(node.Config{})
			held, err := spy.Import(t.Context(), model, s.file)
			check(t, err)

			learned := make(chan bool, 1)
			spy.Host().Handle(network.Exchange, func(conn network.Conn) {
				follow := &wire.Follow{Model: held.ID()}
				select {
				case learned <- draws[*wire.Have](conn, &wire.Greeting{Self: spy.Self()}, follow):
				default:
				}
			})
			s.seed.kill()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go victim.Pull(ctx, model, true)
			select {
			case got := <-learned:
				if got == private {
					t.Errorf("the spy was told what it has: %t", got)
				}
			case <-time.After(hang):
				t.Fatal("the victim never called")
			}
		})
	}
}

// answers reports whether some messages, on a new connection, draw one of type M.
func answers[M wire.Message](t *testing.T, from, to *node.Chatter, protocol network.Protocol, messages ...wire.Message) bool {
	conn, err := from.Host().Dial(t.Context(), to.Self(), protocol, network.DialOptions{})
	return err == nil && draws[M](conn, messages...)
}

func draws[M wire.Message](conn network.Conn, messages ...wire.Message) bool {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(5 * time.Second))
	wire.Write(conn, messages...)
	for r := wire.NewReader(conn); ; {
		m, err := r.Read()
		if _, ok := m.(M); ok || err != nil {
			return err == nil
		}
	}
}

func TestAnOfflineChatterSendsNoPacket(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.beginChat().wantReply(s.want)
	s.seed.kill()
	s.tracker.kill()

	var packets atomic.Int32
	addr := s.trackerAddr()
	tcp, err := net.Listen("tcp", addr)
	check(t, err)
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	check(t, err)
	defer udp.Close()
	go func() {
		if _, err := tcp.Accept(); err == nil {
			packets.Add(1)
		}
	}()
	go func() {
		if _, _, err := udp.ReadFrom(make([]byte, 1500)); err == nil {
			packets.Add(1)
		}
	}()

	m.beginChat("--offline").wantReply(s.want)
	m.begin("run", "--offline", model, "what do they eat in winter").fail("no reachable holder", "offline")
	m.begin("run", "--offline", "other", prompt).fail("offline")
	m.daemon("serve", "--offline")
	m.run("list")
	wantWords(t, m.run("doctor", "--offline"), "not tested")
	time.Sleep(time.Second)
	if packets.Load() > 0 {
		t.Error("it called the tracker")
	}
}
