//go:build linux

package hostile

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/reference"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// A chunk here stands for 256 KiB, so the seed has about 1 Gbit/s, a donor 400 Mbit/s and an idle volunteer 50 Mbit/s.
	chunkBytes         = 1000
	chunksPerSlice     = 8
	seedBytesPerS      = 500 * chunkBytes
	donorBytesPerS     = 200 * chunkBytes
	volunteerBytesPerS = 25 * chunkBytes
	donorDiskBytes     = 100 << 20
	promisedCopies     = 3

	// botnetSubnets is how many subnets a botnet's identities are spread over.
	botnetSubnets = 4

	// patience bounds a wait for what must happen, generously enough for a loaded machine.
	patience = 2 * time.Minute
)

// A swarm is a tracker, a seed and perhaps donors, with one model.
type swarm struct {
	*nodetest.Swarm
	t       testing.TB
	donors  []*node.Donor // those that are alive
	subnets atomic.Int32  // given to honest nodes so far
}

// newLaunch starts a swarm in which only the seed has the model. A chat needs about
// a twentieth of it.
func newLaunch(t testing.TB) *swarm { return newSwarm(t, 400, seedBytesPerS) }

// newSettled starts a swarm in which three donors have the model, and the seed is gone.
func newSettled(t testing.TB) *swarm {
	s := newSwarm(t, 25, 0)
	s.Tracker.Tracker().SetUnpaced(true)
	for range promisedCopies {
		s.addDonor()
	}
	s.await("the donors' copies to count", func() bool { return s.countedCopies() >= promisedCopies })
	s.Seed.Close()
	return s
}

func newSwarm(t testing.TB, experts int, seedBytesPerS int64) *swarm {
	spec := synth.DefaultSpec()
	spec.Layers = 4
	spec.Experts = experts
	spec.SliceBytes = chunksPerSlice * chunkBytes
	spec.DenseBytes = chunksPerSlice * chunkBytes
	spec.Routing.HotShare, spec.Routing.Zipf = 0, 0 // so that chats have little in common
	file := filepath.Join(t.TempDir(), "model.gguf")
	check(t, synth.Generate(file, spec))
	s := nodetest.Publish(t, file, publish.Options{Name: spec.Name, ChunkBytes: chunkBytes},
		func(seed *node.Config) { seed.UpBytesPerS = seedBytesPerS })
	return &swarm{Swarm: s, t: t}
}

// newAddr returns an address for an honest node, in a subnet of its own.
func (s *swarm) newAddr() string { return fmt.Sprintf("127.1.%d.1:0", s.subnets.Add(1)) }

func (s *swarm) addDonor() {
	s.donors = append(s.donors, s.StartDonor(node.Config{Listen: s.newAddr(), DiskBytes: donorDiskBytes, UpBytesPerS: donorBytesPerS}))
}

// holders returns the honest nodes that chats depend on.
func (s *swarm) holders() []wire.Peer {
	if len(s.donors) == 0 {
		return []wire.Peer{s.Seed.Self()}
	}
	var peers []wire.Peer
	for _, d := range s.donors {
		peers = append(peers, d.Self())
	}
	return peers
}

// addVolunteers starts so many idle chatters.
func (s *swarm) addVolunteers(n int) (volunteers []wire.Peer) {
	for range n {
		volunteers = append(volunteers, s.StartChatter(node.Config{Listen: s.newAddr(), UpBytesPerS: volunteerBytesPerS}).Self())
	}
	return volunteers
}

// startBotnet has so many identities each repeat act, at the tracker or at some peers, until the test ends.
func (s *swarm) startBotnet(identities int, act func(*identity, context.Context), at []wire.Peer) *botnet {
	addrs := make([]string, identities)
	for i := range addrs {
		addrs[i] = fmt.Sprintf("127.9.%d.%d:0", i%botnetSubnets, 1+i/botnetSubnets)
	}
	m, err := startBotnet(s.t.Context(), Target{Model: s.Model, Tracker: s.Tracker.Self(), Holders: at}, addrs, act)
	check(s.t, err)
	s.t.Cleanup(m.running.Wait)
	return m
}

// countedCopies returns the fewest copies of any slice, by the tracker's status.
func (s *swarm) countedCopies() int {
	models := s.Tracker.Tracker().Status().Models
	if len(models) == 0 {
		return 0
	}
	return models[0].MinCopies
}

// realCopies returns the fewest copies of any slice on the donors' disks.
func (s *swarm) realCopies() int {
	least := len(s.donors)
	for i := range s.Model.Len() {
		copies := 0
		for _, d := range s.donors {
			if d.Store().Durable(s.Model.Slice(i).Hash) {
				copies++
			}
		}
		least = min(least, copies)
	}
	return least
}

// chat has a chatter reply to a prompt, and checks the reply against the full file's.
func (s *swarm) chat(ctx context.Context, n *node.Chatter, prompt string) error {
	request := engine.Request{Messages: []engine.Message{{Role: "user", Content: prompt}}, MaxTokens: 8}
	var reply strings.Builder
	_, err := n.Chat(ctx, s.Model.Name(), request, chatter.Callbacks{Piece: func(p engine.Piece) error {
		reply.WriteString(p.Content)
		return nil
	}})
	if err != nil {
		return err
	}
	want, err := reference.Reply(ctx, s.File, llama.Config{}, request)
	if err == nil && reply.String() != want {
		err = fmt.Errorf("the reply is %q, want %q", reply.String(), want)
	}
	return err
}

func (s *swarm) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s; the tracker says %+v", what, s.Tracker.Tracker().Status())
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
