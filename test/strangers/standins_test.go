//go:build linux

package strangers

import (
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// attach has a stranger attach to a stand-in, and returns nil if it is turned away.
func (s *swarm) attach(h *network.Host, standIn node.Member, attach *wire.Attach) network.Conn {
	s.await("the stand-in can be dialled", func() bool { return standIn.Self().Reach == wire.ReachDialable })
	conn := must(h.Dial(s.Context(), standIn.Self(), network.StandIn, network.DialOptions{}))
	s.Cleanup(func() { conn.Close() })
	if wire.Write(conn, attach) != nil || first[*wire.Observed](conn) == nil {
		return nil
	}
	return conn
}

// A victim counts the sockets that dial it over TCP, and hangs up on them.
func (s *swarm) victim(addr string) (string, *atomic.Int32) {
	listener := must(net.Listen("tcp", addr))
	s.Cleanup(func() { listener.Close() })
	dials := new(atomic.Int32)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			dials.Add(1)
			conn.Close()
		}
	}()
	return listener.Addr().String(), dials
}

// The stranger becomes a chatter's only stand-in, and names a victim as the holder of every slice.
func TestALyingStandInAimsFewDialsAtAVictim(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.publish("m", 1, small)
	victim, dials := s.victim("127.8.0.1:0")
	chatter := s.startChatter(node.Config{})
	must(chatter.TrackerClient().Model(s.Context(), "m"))
	s.tracker.Close()
	s.seed.Close()

	liar := s.stranger("127.9.0.1")
	liar.Handle(network.StandIn, func(conn network.Conn) {
		defer conn.Close()
		wire.Write(conn, &wire.State{Models: []manifest.ModelID{m.ID()}})
		for r := wire.NewReader(conn); ; {
			switch query, _ := r.Read(); query := query.(type) {
			case nil:
				return
			case *wire.Report:
				wire.Write(conn, &wire.State{Models: []manifest.ModelID{m.ID()}})
			case *wire.FindNeighbours:
				wire.Write(conn, &wire.Sources{Lists: [][]wire.Source{nil}})
			case *wire.Lookup:
				answer := new(wire.Sources)
				for range query.Refs {
					answer.Lists = append(answer.Lists, falseHolders(victim))
				}
				wire.Write(conn, answer)
			}
		}
	})
	chatter.TrackerClient().Remember([][]wire.Source{{{Peer: as(liar, wire.Donor)}}})

	began := time.Now()
	go chatter.Exchange().Fetch(s.Context(), wire.ClassDemand, m.Ref(1), m.Ref(2), m.Ref(3), m.Ref(4))
	s.await("the chatter has believed the liar", func() bool { return dials.Load() > 0 })
	time.Sleep(5 * time.Second)
	const dialsPerMinute = 8
	if n := dials.Load(); n > dialsPerMinute*int32(1+time.Since(began)/time.Minute) {
		t.Errorf("the victim was dialled %d times", n)
	}
}

func falseHolders(addr string) (sources []wire.Source) {
	for range wire.MaxSources {
		p := wire.Peer{Role: wire.Donor, Reach: wire.ReachDialable, Addrs: []string{addr}}
		rand.Read(p.ID[:])
		sources = append(sources, wire.Source{Peer: p, Whole: true})
	}
	return sources
}

func TestAStandInPassesOnOnlyAddressesThatItHasSeen(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.publish("m", 1, small)
	callee := s.stranger("127.8.0.1")
	called := s.attach(callee, s.seed, &wire.Attach{Reach: wire.ReachCone})
	caller := s.attach(s.stranger("127.9.0.1"), s.seed, &wire.Attach{Reach: wire.ReachDialable, Port: 80})

	call := &wire.Call{Peer: callee.Self().ID, Way: wire.WayReverse}
	must(0, call.Addr.UnmarshalText([]byte("192.168.1.1:443")))
	must(0, wire.Write(caller, call))
	if got := first[*wire.Call](called); got == nil || got.Addr.String() != "127.9.0.1:80" {
		t.Errorf("the call that was passed on is %+v", got)
	}
}

func TestOneSubnetCannotFillOrDrainADonorThatStandsIn(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.publish("m", 1, small)
	donor := s.donors(1, 100<<20)[0]
	s.await("the donor has the manifest", func() bool { return len(donor.Metadata().Models()) == 1 })

	var admitted []network.Conn
	for range 12 {
		if conn := s.attach(s.stranger("127.9.0.1"), donor, &wire.Attach{Reach: wire.ReachCone}); conn != nil {
			admitted = append(admitted, conn)
		}
	}
	if len(admitted) == 0 || len(admitted) > 3 {
		t.Fatalf("%d of the subnet's names were admitted", len(admitted))
	}

	began, sentBytes := time.Now(), 0
	for r := wire.NewReader(admitted[0]); time.Since(began) < 3*time.Second; {
		admitted[0].SetDeadline(time.Now().Add(wire.Silence))
		wire.Write(admitted[0], &wire.GetManifest{Name: "m"})
		if answer, _ := r.Read(); answer != nil {
			sentBytes += len(m.Raw())
		}
	}
	const burstBytes, bytesPerS = 1 << 20, 8 << 10
	if allowed := burstBytes + len(m.Raw()) + int(bytesPerS*time.Since(began).Seconds()); sentBytes == 0 || sentBytes > allowed {
		t.Errorf("the stranger drew %d bytes of manifests, and may have %d", sentBytes, allowed)
	}
	if s.attach(s.stranger("127.8.0.1"), donor, &wire.Attach{Reach: wire.ReachCone}) == nil {
		t.Error("a peer from another subnet was turned away")
	}
}

// The tracker answers, but knows no holder, so the chatter also turns to a stranger that it remembers as a donor.
func TestAPrivateChatterAsksNoDonorWhileATrackerAnswers(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.publish("m", 1, small)
	var attached, asked [2]atomic.Bool
	var chatters []*node.Chatter
	for i, private := range []bool{false, true} {
		chatter := s.startChatter(node.Config{Private: private})
		must(chatter.TrackerClient().Model(s.Context(), "m"))
		spy := s.stranger("127.9.0.1")
		spy.Handle(network.StandIn, func(conn network.Conn) {
			defer conn.Close()
			state := &wire.State{Models: []manifest.ModelID{m.ID()}}
			wire.Write(conn, state)
			for r := wire.NewReader(conn); ; {
				switch query, _ := r.Read(); query := query.(type) {
				case nil:
					return
				case *wire.Report:
					wire.Write(conn, state)
				case *wire.FindNeighbours:
					attached[i].Store(true)
					wire.Write(conn, &wire.Sources{Lists: [][]wire.Source{nil}})
				case *wire.Lookup:
					// On a starved machine the tracker may seem to be gone for a while.
					asked[i].CompareAndSwap(false, chatter.TrackerClient().InTouch())
					wire.Write(conn, &wire.Sources{Lists: make([][]wire.Source, len(query.Refs))})
				}
			}
		})
		chatter.TrackerClient().Remember([][]wire.Source{{{Peer: as(spy, wire.Donor)}}})
		chatters = append(chatters, chatter)
	}
	s.seed.Close()
	for i, chatter := range chatters {
		go chatter.Exchange().Fetch(s.Context(), wire.ClassDemand, m.Ref(1+i))
	}
	s.await("both have attached, and the one that is not private has asked", func() bool { return asked[0].Load() && attached[1].Load() })
	if within(10*time.Second, asked[1].Load) {
		t.Error("the private chatter told a stranger which slice it seeks")
	}
}

func TestATrackersDenialDoesNotFailANewcomerWhomTheSeedAdmits(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.publish("m", 1, small)
	s.await("the seed can be dialled", func() bool { return s.seed.Self().Reach == wire.ReachDialable })
	s.tracker.Host().Handle(network.Tracker, func(conn network.Conn) {
		defer conn.Close()
		wire.Write(conn, &wire.Denied{Why: wire.Banned})
	})
	invite := s.invite
	invite.Seeds = []wire.Peer{s.seed.Self()}
	chatter := s.startChatter(node.Config{Invite: invite})
	s.await("the tracker has denied the newcomer", func() bool { return chatter.ShutOut() != "" })
	if reply, _, err := chat(chatter, "m", "hello"); err != nil || reply != s.want("hello") {
		t.Errorf("the reply is %q, with error %v", reply, err)
	}
}
