//go:build linux

package strangers

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The other tests would pass for no good reason if the nodes did not understand the strangers.
func TestAStrangerWithTheInviteIsAnswered(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.publish("m", 1, small)
	h := s.stranger("127.9.0.1")
	conn := s.dialTracker(h)
	must(0, wire.Write(conn, &wire.Hello{Self: as(h, wire.Chatter)}, &wire.GetManifest{Name: "m"}))
	if m := first[*wire.Manifest](conn); m == nil || len(m.Raw) == 0 {
		t.Error("the tracker sent no manifest")
	}
}

// This is the control for the tests that attack a settled swarm.
func TestWithoutStrangersDonorsTakeOverFromTheSeed(t *testing.T) {
	slow(t)
	t.Parallel()
	s := newSwarm(t)
	m := s.publish("m", 1, small)
	s.awaitCopies(m, s.donors(wire.Floor, 100<<20), wire.Floor)
	s.seed.Close()
	got, _, err := chat(s.startChatter(node.Config{}), "m", "hello")
	if want := s.want("hello"); err != nil || got != want {
		t.Errorf("the reply is %q (error %v), want %q", got, err, want)
	}
}
