// Package nodetest runs a small swarm inside a test: real nodes, on loopback
// sockets and temporary folders.
package nodetest

import (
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
	Tracker, Seed *node.Node
	Operator      *publish.Folder
	Model         *manifest.Manifest
	File          string // the model's full copy

	t      testing.TB
	invite catalog.Invite
}

// New starts a swarm with a small synthetic model. It lasts as long as the test.
func New(t *testing.T) *Swarm {
	t.Helper()
	file := filepath.Join(t.TempDir(), "model.gguf")
	spec := synth.DefaultSpec()
	spec.Layers, spec.Experts, spec.SliceBytes, spec.DenseBytes = 4, 16, 2000, 4000
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	return Publish(t, file, publish.Options{Name: spec.Name, ChunkBytes: 500})
}

// Publish is like New, for a model of the caller's. Each adjustSeed may change the seed's settings.
func Publish(t testing.TB, file string, opts publish.Options, adjustSeed ...func(*node.Config)) *Swarm {
	t.Helper()
	s := &Swarm{t: t, File: file}
	trackerDir, seedDir, operatorDir := t.TempDir(), t.TempDir(), t.TempDir()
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

	s.Tracker = s.Start(node.Config{Role: wire.Tracker, DataDir: trackerDir, Listen: tracker.Addrs[0], NewSwarm: true})
	seed := node.Config{Role: wire.Seed, DataDir: seedDir, OperatorDir: operatorDir}
	for _, adjust := range adjustSeed {
		adjust(&seed)
	}
	s.Seed = s.Start(seed)
	return s
}

// Start adds a node. Its invite, and unless given its folder and address, are filled in.
func (s *Swarm) Start(cfg node.Config) *node.Node {
	s.t.Helper()
	cfg.Invite = s.invite
	if cfg.DataDir == "" {
		cfg.DataDir = s.t.TempDir()
	}
	if cfg.Listen == "" {
		cfg.Listen = "127.0.0.1:0"
	}
	n, err := node.Start(s.t.Context(), cfg)
	s.must(err)
	s.t.Cleanup(func() { n.Close() })
	return n
}

// Await fails the test unless something comes true within a generous time.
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
