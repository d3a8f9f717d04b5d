//go:build unix

package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Promise 1: whoever takes over the tracker can cost time, but cannot choose the weights. The attacker here has
// the tracker's key and a seed of its own, which serves a model that the operator has since replaced.
func TestLyingTrackerCannotChangeTheAnswer(t *testing.T) {
	t.Parallel()
	type catalogues struct{ old, current, attackers []byte }
	for name, pick := range map[string]func(*testing.T, catalogues) []byte{
		"a forged catalogue": func(_ *testing.T, c catalogues) []byte { return c.attackers },
		"an older catalogue": func(_ *testing.T, c catalogues) []byte { return c.old },
		"an altered catalogue": func(t *testing.T, c catalogues) []byte {
			return alter(t, c.old, `"version":2`, `"version":9`)
		},
		"another manifest": func(_ *testing.T, c catalogues) []byte { return c.current },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			attacker := newSwarmOf(t, s.file)
			for range 3 {
				attacker.publish(attacker.file) // so that its version is the higher
				attacker.operator.run("rotate-key")
			}
			c := catalogues{old: s.envelope(), attackers: attacker.envelope()}
			oldModel := s.catalog().Models[0]
			s.publish(generate(t, 2))
			s.awaitCatalog()
			c.current = s.envelope()
			chatter := s.volunteer()
			chatter.run("list")

			s.tracker.kill()
			oldManifest, err := os.ReadFile(filepath.Join(attacker.operator.data, "operator", "models", oldModel.Manifest.String()+".manifest"))
			check(t, err)
			liar := &lyingTracker{envelope: pick(t, c), manifest: oldManifest, model: oldModel.ID(), seed: attacker.seed}
			stop := liar.replace(s)
			chat := chatter.beginChat()
			eventually(t, "the chatter has been lied to repeatedly", func() bool { return liar.lies.Load() >= 4 || chat.hasExited() })
			stop()
			s.startTracker()
			chat.wantReply(s.want)
		})
	}
}

// alter changes a catalogue's text, and keeps its signature.
func alter(t *testing.T, envelope []byte, from, to string) []byte {
	var e struct {
		PayloadType string          `json:"payloadType"`
		Payload     []byte          `json:"payload"`
		Signatures  json.RawMessage `json:"signatures"`
	}
	check(t, json.Unmarshal(envelope, &e))
	if !bytes.Contains(e.Payload, []byte(from)) {
		t.Fatalf("%s is not in %s", from, e.Payload)
	}
	e.Payload = bytes.Replace(e.Payload, []byte(from), []byte(to), 1)
	altered, err := json.Marshal(e)
	check(t, err)
	return altered
}

// lyingTracker gives everyone the same catalogue, manifest and source, whatever they ask for.
type lyingTracker struct {
	envelope, manifest []byte
	model              manifest.ModelID
	seed               *daemon
	lies               atomic.Int64 // told to chatters
}

// replace takes the key and the address of a swarm's tracker, which must have stopped.
func (l *lyingTracker) replace(s *swarm) (stop func()) {
	text, err := os.ReadFile(filepath.Join(s.operator.data, wire.Tracker.String(), node.KeyFile))
	check(s.t, err)
	block, _ := pem.Decode(text)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	check(s.t, err)
	host, err := network.New(network.Config{Key: key.(ed25519.PrivateKey), Role: wire.Tracker, Listen: s.trackerAddr()})
	check(s.t, err)
	host.Handle(network.Tracker, l.serve)
	return func() { host.Close() }
}

func (l *lyingTracker) serve(conn network.Conn) {
	defer conn.Close()
	seed := wire.Peer{ID: l.seed.ID, Role: wire.Donor, Reach: wire.ReachDialable, Addrs: []string{fmt.Sprint("127.0.0.1:", l.seed.Port)}}
	sources := [][]wire.Source{{{Peer: seed, Whole: true}}}
	state := &wire.State{Ready: true, CatalogVersion: 99, Models: []manifest.ModelID{l.model}}
	r := wire.NewReader(conn)
	for m, err := r.Read(); err == nil; m, err = r.Read() {
		switch m := m.(type) {
		case *wire.Hello:
			if m.Self.Role != wire.Chatter {
				return
			}
			l.lies.Add(1)
			wire.Write(conn, &wire.Catalog{Envelope: l.envelope}, state)
		case *wire.Report:
			wire.Write(conn, state)
		case *wire.GetManifest:
			l.lies.Add(1)
			wire.Write(conn, &wire.Manifest{Raw: l.manifest})
		case *wire.Lookup:
			wire.Write(conn, &wire.Sources{Lists: slices.Repeat(sources, len(m.Refs))})
		case *wire.FindNeighbours:
			wire.Write(conn, &wire.Sources{Lists: sources})
		case *wire.GetDemand:
			wire.Write(conn, &wire.Demands{})
		}
	}
}

func TestOperatorChangesModelsInARunningSwarm(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	serving, away := s.volunteer(), s.volunteer()
	serving.daemon("serve")
	away.run("run", "--max-tokens", "1", model, "hello")

	files := map[string]string{model: s.file, "second": generate(t, 2), "third": generate(t, 3)}
	s.operator.run("publish", files["second"], "--name", "second")
	s.operator.run("rotate-key")
	s.operator.run("publish", files["third"], "--name", "third")
	s.awaitCatalog()
	chats := map[string]*process{}
	for name := range files {
		chats[name] = serving.begin("run", "--max-tokens", fmt.Sprint(tokens), name, prompt)
	}
	for name, chat := range chats {
		chat.wantReply(reference(t, files[name], prompt, tokens))
	}

	s.publish(generate(t, 4))
	s.operator.run("withdraw", "second")
	eventually(t, "the chatter has heard", func() bool {
		var list struct{ Models []inventory.Model }
		serving.query(&list, "list")
		return len(list.Models) == 2
	})
	serving.beginChat().wantReply(s.want)
	serving.begin("run", "--max-tokens", fmt.Sprint(tokens), "second", prompt).wantReply(reference(t, files["second"], prompt, tokens))
	s.volunteer().begin("run", "second", prompt).fail("unknown model")
	serving.run("rm", "--withdrawn")
	serving.begin("run", "second", prompt).fail("unknown model")
	var list struct{ Models []inventory.Model }
	eventually(t, "only the listed models' slices are left", func() bool {
		serving.query(&list, "list")
		return len(serving.slices(wire.Chatter)) == list.Models[0].LocalSlices+list.Models[1].LocalSlices
	})
	if list.Models[0].LocalSlices == 0 || list.Models[1].LocalSlices == 0 {
		t.Errorf("rm --withdrawn took a listed model: %+v", list.Models)
	}
	away.beginChat().wantReply(s.want) // it starts on the old model, whose slices nobody has any more

	s.operator.run("withdraw", "third")
	s.awaitCatalog()
	eventually(t, "a chatter that is not running lists the change", func() bool { return !strings.Contains(away.run("list"), "third") })
}
