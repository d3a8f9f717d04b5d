//go:build unix

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The tests' model is small, and so flatly routed that nearly every token needs an expert that is new.
const (
	model      = "tiny"
	sliceBytes = 8000
	chunkBytes = 1000
	denseBytes = 2 * sliceBytes
	experts    = 4 * 48
	modelBytes = denseBytes + experts*sliceBytes

	prompt = "why do kestrels hover"
	tokens = 12
)

// generate writes a model whose weights follow from seed. Flags change its usual shape.
func generate(t testing.TB, seed int, flags ...string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), model+".gguf")
	usual := []string{"generate", path, "--seed", strconv.Itoa(seed), "--layers", "4", "--experts", "48", "--hot-share", "0",
		"--slice", strconv.Itoa(sliceBytes), "--dense", strconv.Itoa(denseBytes)}
	newMachine(t).run(append(usual, flags...)...)
	return path
}

// reference returns the reply of a full local copy.
func reference(t testing.TB, file, prompt string, tokens int) string {
	t.Helper()
	return newMachine(t).run("run", "--file", file, "--max-tokens", strconv.Itoa(tokens), prompt)
}

// A swarm starts as an operator who runs a tracker and a seed, and has published the model.
type swarm struct {
	t             testing.TB
	operator      *machine
	invite        catalog.Invite
	file          string
	want          string // the reply to the usual prompt
	tracker, seed *daemon
}

// newSwarm starts its tracker as the guide does, so the tracker is not ready until it has had donors for a while.
func newSwarm(t testing.TB) *swarm {
	t.Helper()
	return newSwarmOf(t, generate(t, 1))
}

// newReadySwarm spares a test that needs donors the wait for the tracker's first orders.
func newReadySwarm(t testing.TB) *swarm {
	t.Helper()
	return newSwarmOf(t, generate(t, 1), "--new-swarm")
}

func newSwarmOf(t testing.TB, file string, trackerFlags ...string) *swarm {
	t.Helper()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr, trackerFlags...)
	s.publish(file)
	s.awaitCatalog()
	return s
}

// emptySwarm has yet to publish anything.
func emptySwarm(operator *machine, trackerAddr string, trackerFlags ...string) *swarm {
	operator.t.Helper()
	invite, err := catalog.ParseInvite(operator.run("init", trackerAddr))
	check(operator.t, err)
	s := &swarm{t: operator.t, operator: operator, invite: invite}
	s.startTracker(trackerFlags...)
	s.startSeed()
	return s
}

// publish makes file the model. It has no usage profile, so that all demand, and all prefetching, comes of a test's own chats.
func (s *swarm) publish(file string) {
	s.t.Helper()
	s.operator.run("publish", file, "--no-profile", "--name", model, "--chunk", strconv.Itoa(chunkBytes))
	s.file, s.want = file, reference(s.t, file, prompt, tokens)
}

func (s *swarm) startTracker(flags ...string) {
	s.t.Helper()
	s.tracker = s.operator.daemon(append([]string{"tracker", "--listen", s.trackerAddr(), "--unpaced"}, flags...)...)
}

func (s *swarm) trackerAddr() string { return s.invite.Trackers[0].Addrs[0] }

func (s *swarm) startSeed() {
	s.t.Helper()
	s.seed = s.operator.daemon("seed", "--listen", s.operator.ip+":0")
}

// envelope returns the operator's signed catalogue.
func (s *swarm) envelope() []byte {
	s.t.Helper()
	envelope, err := os.ReadFile(filepath.Join(s.operator.data, "operator", "catalog.json"))
	check(s.t, err)
	return envelope
}

func (s *swarm) catalog() catalog.Catalog {
	s.t.Helper()
	c, err := catalog.Inspect(s.envelope())
	check(s.t, err)
	return c
}

// awaitCatalog waits until the tracker has all that the operator has published, and has saved it.
func (s *swarm) awaitCatalog() {
	s.t.Helper()
	c := s.catalog()
	// A status looks the same with or without a manifest, so the tracker's disk has to tell.
	eventually(s.t, "the tracker has saved the catalogue and its manifests", func() bool {
		saved, err := metadata.Open(filepath.Join(s.operator.data, wire.Tracker.String(), swarmdir.Library), s.invite)
		check(s.t, err)
		return saved.Catalog().Version == c.Version && len(saved.Missing()) == 0
	})
	s.await("the tracker has the catalogue", func(status wire.Status) bool {
		return status.CatalogVersion == c.Version && len(status.Models) == len(c.Models)
	})
}

func (s *swarm) status() (status wire.Status) {
	s.t.Helper()
	s.operator.query(&status, "status")
	return status
}

func (s *swarm) await(what string, holds func(wire.Status) bool) {
	s.t.Helper()
	eventually(s.t, what, func() bool { return holds(s.status()) })
}

// awaitCopies waits until the tracker counts just so many donors, and at least so many copies of every slice.
func (s *swarm) awaitCopies(donors, copies int) {
	s.t.Helper()
	s.await(fmt.Sprintf("%d donors hold %d copies", donors, copies), func(status wire.Status) bool {
		return status.Donors == donors && len(status.Models) > 0 && status.Models[0].MinCopies >= copies
	})
}

// volunteer returns a new machine that has the invite.
func (s *swarm) volunteer() *machine { return s.join(newMachine(s.t)) }

func (s *swarm) join(m *machine) *machine {
	m.env = append(m.env, "KESTREL_JOIN="+s.invite.String(), "KESTREL_LISTEN="+m.ip+":0")
	return m
}

// donor starts a donor with room for so many copies of the model.
func (s *swarm) donor(copies float64, flags ...string) *daemon {
	s.t.Helper()
	return s.volunteer().donate(copies, flags...)
}

func (m *machine) donate(copies float64, flags ...string) *daemon {
	m.t.Helper()
	return m.daemon(append([]string{"donate", "--disk", strconv.Itoa(int(copies * modelBytes))}, flags...)...)
}

// beginChat sends the usual prompt.
func (m *machine) beginChat(flags ...string) *process {
	m.t.Helper()
	return m.begin(slices.Concat([]string{"run", "--max-tokens", strconv.Itoa(tokens)}, flags, []string{model, prompt})...)
}

// wantReply waits for a chat to succeed with exactly this reply.
func (p *process) wantReply(want string) {
	p.t.Helper()
	if got := p.succeed(); got != want || want == "" {
		p.t.Fatalf("a wrong reply:\n got %q\nwant %q", got, want)
	}
}

// insider starts a chatter within the test, to lie or to spy.
func (s *swarm) insider(cfg node.Config) *node.Chatter {
	s.t.Helper()
	cfg.DataDir = s.t.TempDir()
	cfg.Invite = s.invite
	cfg.Listen = "127.0.0.1:0"
	n, err := node.StartChatter(s.t.Context(), cfg)
	check(s.t, err)
	s.t.Cleanup(func() { n.Close() })
	n.SetLimits(node.Limits{DiskBytes: cfg.DiskBytes, NoFill: true}) // as for a machine
	return n
}
