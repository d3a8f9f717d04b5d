// Package nodetest runs a small swarm inside a test: real nodes, on loopback
// sockets and temporary folders.
package nodetest

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Swarm is a tracker and a seed with one model.
type Swarm struct {
	Tracker  *node.Tracker
	Seed     *node.Seed
	Operator *publish.Folder
	Model    *manifest.Manifest
	// File is the path of the complete model file, which the seed serves.
	File string

	t      testing.TB
	invite catalog.Invite
	// trackerConfig is what the first tracker was started with.
	trackerConfig node.Config
}

// New starts a swarm with a small synthetic model. It lasts as long as the test.
func New(t *testing.T) *Swarm {
	t.Helper()
	file := filepath.Join(t.TempDir(), "model.gguf")
	spec := synth.DefaultSpec()
	spec.Layers = 4
	spec.Experts = 16
	spec.SliceBytes = 2000
	spec.DenseBytes = 4000
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	return Publish(t, file, publish.Options{Name: spec.Name, ChunkBytes: 500})
}

// Publish is like New, but publishes the caller's model file. Each adjustSeed may change the seed's settings before it
// starts.
func Publish(t testing.TB, file string, opts publish.Options, adjustSeed ...func(*node.Config)) *Swarm {
	t.Helper()
	s := &Swarm{t: t, File: file}
	trackerDir := t.TempDir()
	seedDir := t.TempDir()
	operatorDir := t.TempDir()
	addr, err := loopback.FreeAddr()
	s.must(err)
	tracker := wire.Peer{ID: s.identity(trackerDir), Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{addr}}
	folder, err := publish.Init(operatorDir, []wire.Peer{tracker}, []wire.PeerID{s.identity(seedDir)})
	s.must(err)
	s.Operator = folder
	s.invite, err = folder.Invite()
	s.must(err)
	s.Model, err = folder.Publish(t.Context(), s.File, opts)
	s.must(err)

	s.trackerConfig = node.Config{DataDir: trackerDir, Listen: tracker.Addrs[0], NewSwarm: true}
	s.Tracker = s.StartTracker(s.trackerConfig)
	seed := node.Config{DataDir: seedDir, OperatorDir: operatorDir}
	for _, adjust := range adjustSeed {
		adjust(&seed)
	}
	s.Seed = start(s, node.StartSeed, seed)
	return s
}

// StartTracker adds a tracker. It fills in the invite, and the folder and the address unless cfg has them.
func (s *Swarm) StartTracker(cfg node.Config) *node.Tracker {
	s.t.Helper()
	return start(s, node.StartTracker, cfg)
}

// TrackerDir returns the first tracker's folder.
func (s *Swarm) TrackerDir() string { return s.trackerConfig.DataDir }

// RestartTracker stops the first tracker, and starts it again on the same folder and address.
func (s *Swarm) RestartTracker() {
	s.t.Helper()
	s.must(s.Tracker.Close())
	s.Tracker = s.StartTracker(s.trackerConfig)
}

// StartDonor adds a donor. It fills in the invite, and the folder and the address unless cfg has them.
func (s *Swarm) StartDonor(cfg node.Config) *node.Donor {
	s.t.Helper()
	return start(s, node.StartDonor, cfg)
}

// StartChatter adds a chatter. It fills in the invite, and the folder and the address unless cfg has them.
func (s *Swarm) StartChatter(cfg node.Config) *node.Chatter {
	s.t.Helper()
	return start(s, node.StartChatter, cfg)
}

func start[R node.Member](s *Swarm, startRole func(context.Context, node.Config) (R, error), cfg node.Config) R {
	s.t.Helper()
	cfg.Invite = s.invite
	if cfg.DataDir == "" {
		cfg.DataDir = s.t.TempDir()
	}
	if cfg.Listen == "" {
		cfg.Listen = "127.0.0.1:0"
	}
	n, err := startRole(s.t.Context(), cfg)
	s.must(err)
	s.t.Cleanup(func() { n.Close() })
	return n
}

// Await waits until done returns true, and fails the test if that takes more than a minute.
func (s *Swarm) Await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (s *Swarm) identity(dir string) wire.PeerID {
	id, err := node.Identity(dir)
	s.must(err)
	return id
}

func (s *Swarm) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
