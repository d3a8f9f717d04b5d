// Package trackertest runs small swarms inside a test, on real sockets and
// disks, for the tests of trackers and of their clients.
package trackertest

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// SliceBytes is the size of every slice that Publish makes.
const SliceBytes = 2048

// A Swarm is a test's operator folder, with the seed and the trackers that its catalogue lists.
type Swarm struct {
	Folder   *publish.Folder
	Invite   catalog.Invite
	Trackers []*Node
	Seed     *Node
	// Files lists the files that have been published.
	Files []string

	t testing.TB
}

// New starts a swarm of a seed and some trackers, which have nothing to catch
// up with and do not pace copies. Its operator trusts every donor. Everything stops when the test ends.
func New(t testing.TB, trackers int) *Swarm {
	t.Helper()
	s := &Swarm{t: t}
	s.Seed = s.Add(wire.Seed, 0)
	var peers []wire.Peer
	for range trackers {
		n := s.Add(wire.Tracker, 0)
		n.listen()
		s.Trackers = append(s.Trackers, n)
		peers = append(peers, n.Host.Self())
	}
	var err error
	s.Folder, err = publish.Init(filepath.Join(t.TempDir(), "operator"), peers, []wire.PeerID{s.Seed.ID})
	s.must(err)
	s.must(s.Folder.TrustEveryone(true))
	s.Invite, err = s.Folder.Invite()
	s.must(err)
	for _, n := range s.Trackers {
		n.NewSwarm = true
		n.Start()
		n.NewSwarm = false
	}
	s.Seed.Start()
	return s
}

// Add returns a node that has yet to be started, with room for some slices.
func (s *Swarm) Add(role wire.Role, slices int) *Node {
	public, key, err := ed25519.GenerateKey(nil)
	s.must(err)
	// This address stays reserved, so the node can listen there again after a restart.
	addr, err := loopback.FreeAddr()
	s.must(err)
	n := &Node{
		ID: wire.PeerID(public), Dir: s.t.TempDir(), Listen: addr,
		swarm: s, role: role, key: key, capBytes: int64(slices) * SliceBytes,
	}
	s.t.Cleanup(n.Stop)
	return n
}

// Donors starts n donors, each with room for some slices.
func (s *Swarm) Donors(n, slices int) (donors []*Node) {
	for range n {
		donors = append(donors, s.Add(wire.Donor, slices).Start())
	}
	return donors
}

// Enrolled starts a donor that has the enrolled invite of that name, and room for some slices.
func (s *Swarm) Enrolled(name string, slices int) *Node {
	invite, err := s.Folder.Enrol(name)
	s.must(err)
	n := s.Add(wire.Donor, slices)
	n.Ticket = invite.Ticket
	return n.Start()
}

// Publish adds a model of two layers, with one dense slice.
func (s *Swarm) Publish(name string, expertsPerLayer int) *manifest.Manifest {
	s.t.Helper()
	return s.PublishAs(name, name, expertsPerLayer)
}

// PublishAs is like Publish, but lists the model under another name.
func (s *Swarm) PublishAs(name, listedAs string, expertsPerLayer int) *manifest.Manifest {
	s.t.Helper()
	return s.publish(name, expertsPerLayer, publish.Options{Name: listedAs})
}

// Stage is like Publish, but does not release the model.
func (s *Swarm) Stage(name string, expertsPerLayer int) *manifest.Manifest {
	s.t.Helper()
	return s.publish(name, expertsPerLayer, publish.Options{Name: name, Staged: true})
}

func (s *Swarm) publish(name string, expertsPerLayer int, options publish.Options) *manifest.Manifest {
	s.t.Helper()
	spec := synth.DefaultSpec()
	spec.Name = name
	spec.Seed = uint64(manifest.Sum([]byte(name)).ModelID())
	spec.Layers = 2
	spec.Experts = expertsPerLayer
	spec.Routing.Hot = 0
	spec.SliceBytes = SliceBytes
	spec.DenseBytes = SliceBytes
	path := filepath.Join(s.t.TempDir(), name+".gguf")
	s.must(synth.Generate(path, spec))
	s.Files = append(s.Files, path)
	options.ChunkBytes = SliceBytes / 4
	m, err := s.Folder.Publish(s.t.Context(), path, options)
	s.must(err)
	return m
}

// Await waits until done reports true, and fails the test if that takes two minutes.
func (s *Swarm) Await(what string, done func() bool) {
	s.t.Helper()
	const limit = 2 * time.Minute
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > limit {
			for _, n := range s.Trackers {
				s.t.Logf("tracker %v: %+v", n.ID, n.Tracker.Status())
			}
			s.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// AwaitRest waits until a tracker counts the given numbers of donors and of stored models,
// and has no more orders to give. It returns the tracker's status.
func (s *Swarm) AwaitRest(tracker *Node, donors, models int) (status wire.Status) {
	s.t.Helper()
	s.Await("placement is at rest", func() bool {
		status = tracker.Tracker.Status()
		placed := 0
		for _, m := range status.Models {
			placed += min(m.MinCopies, 1)
		}
		return status.AtRest && status.Donors == donors && placed == models
	})
	return status
}

func (s *Swarm) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
