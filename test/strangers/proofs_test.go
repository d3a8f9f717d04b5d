//go:build linux

package strangers

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestStrangersUseUpOnlyTheirOwnProofs(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.publish("m", 1, small)
	claim := audit.Claim{Peer: s.seed.Self()}
	for i := range wire.MaxSpots {
		claim.Samples = append(claim.Samples, audit.Sample{Ref: m.Ref(i), Slice: m.Slice(i)})
	}
	for i := range 4 {
		h := s.stranger(fmt.Sprintf("127.9.%d.1", i))
		s.await("the stranger is refused", func() bool { return audit.Examine(t.Context(), h, claim) != nil })
	}
	if err := audit.Examine(t.Context(), s.stranger("127.8.0.1"), claim); err != nil {
		t.Errorf("an honest examiner got no proof: %v", err)
	}
}

// drainProofs has one network ask each holder for samples and for whole slices, many times a second, until the test ends.
func (s *swarm) drainProofs(m *manifest.Manifest, holders []node.Member) {
	h := s.stranger("127.9.0.1")
	reader := s.stranger("127.9.0.2") // An address may open only so many connections a second.
	for _, holder := range holders {
		challenge := new(wire.Challenge)
		for i := 0; len(challenge.Spots) < wire.MaxSpots; i++ {
			if donor, isDonor := holder.(*node.Donor); !isDonor || donor.Store().Durable(m.Slice(i).Hash) {
				challenge.Spots = append(challenge.Spots, wire.Spot{Ref: m.Ref(i)})
			}
		}
		go func() {
			for ; s.Context().Err() == nil; time.Sleep(40 * time.Millisecond) {
				if c, err := h.Dial(s.Context(), holder.Self(), network.Proof, network.DialOptions{}); err == nil {
					wire.Write(c, challenge)
					first[*wire.Refuse](c)
					c.Close()
				}
			}
		}()
		// A witness reads whole slices under another limit. An honest donor needs only one turn for each slice, so the stranger
		// asks on several connections at once, to take every turn as soon as it comes.
		whole := &wire.Challenge{Spots: challenge.Spots, Whole: true}
		for range 4 {
			go func() {
				for ; s.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
					if c, err := reader.Dial(s.Context(), holder.Self(), network.Proof, network.DialOptions{}); err == nil {
						wire.Write(c, whole)
						awaitRefusal(c)
						c.Close()
					}
				}
			}()
		}
	}
}

// awaitRefusal reads a witness's proofs until it refuses one, or has sent them all.
func awaitRefusal(c network.Conn) {
	c.SetReadDeadline(time.Now().Add(5 * time.Second))
	r := wire.NewReader(c)
	r.Weights = func(_ *wire.Chunks, n int) ([]byte, error) { return make([]byte, n), nil }
	for proved := 0; proved < wire.MaxSpots; {
		switch m, _ := r.Read(); m.(type) {
		case nil, *wire.Refuse:
			return
		case *wire.Chunks:
			proved++
		}
	}
}

// An owner's lower cap must hold, whatever one stranger asks of the other donors.
func TestOneStrangerCannotKeepADonorOverItsCap(t *testing.T) {
	slow(t)
	t.Parallel()
	for _, hostile := range []bool{false, true} {
		t.Run(fmt.Sprint("hostile ", hostile), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			m := s.publish("m", 1, small)
			donors := s.donors(5, 100<<20)
			s.awaitCopies(m, donors, 5)
			if hostile {
				s.drainProofs(m, append([]node.Member{s.seed}, members(donors[1:])...))
			}
			time.Sleep(20 * time.Second)
			began := time.Now()
			donors[0].SetLimits(node.Limits{DiskBytes: 10 * small.sliceBytes()})
			held := within(2*time.Minute, func() bool { return donors[0].Donor().ExcessBytes() == 0 })
			t.Logf("after %v it has %d slices, and may have 10", time.Since(began).Round(time.Second), len(donors[0].Store().List()))
			if !held {
				t.Error("the cap is not kept")
			}
		})
	}
}

// On full disks, a new model must reach the floor whatever one stranger asks of the donors.
func TestOneStrangerCannotStopEvictions(t *testing.T) {
	slow(t)
	t.Parallel()
	for _, hostile := range []bool{false, true} {
		t.Run(fmt.Sprint("hostile ", hostile), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			s.trustEveryone(true)
			old := s.publish("old", 1, small)
			donors := s.donors(6, int64(old.Len()+8)*small.sliceBytes())
			s.awaitCopies(old, donors, 5)
			if hostile {
				s.drainProofs(old, members(donors))
			}
			time.Sleep(20 * time.Second)
			fresh, began := s.publish("new", 2, small), time.Now()
			reached := within(3*time.Minute, func() bool { return leastCopies(fresh, donors) >= wire.Floor })
			t.Logf("after %v, its slices with 0, 1, 2... copies: %v; %s", time.Since(began).Round(time.Second), byCopies(fresh, donors), s.status().Models[1].Why())
			if !reached {
				t.Error("the new model has not reached the floor")
			}
		})
	}
}
