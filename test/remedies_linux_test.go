package test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// volunteerAt returns a machine in a network of its own. Linux has all of 127/8 on loopback.
func (s *swarm) volunteerAt(ip string) *machine {
	m := newMachine(s.t)
	m.ip = ip
	return s.join(m)
}

// stranger returns a bare host, which goes to peers without a tracker's help.
func (s *swarm) stranger(ip string, ticket catalog.Signer) *network.Host {
	_, key, err := ed25519.GenerateKey(nil)
	check(s.t, err)
	host, err := network.New(network.Config{Key: key, Ticket: ticket.Private(), Listen: ip + ":0"})
	check(s.t, err)
	s.t.Cleanup(func() { host.Close() })
	return host
}

func (d *daemon) peer() wire.Peer {
	return wire.Peer{ID: d.ID, Reach: wire.ReachDialable, Addrs: []string{fmt.Sprintf("%s:%d", d.on.ip, d.Port)}}
}

// answers reports whether a node will talk to a host, if only to say that it lacks a slice.
func (d *daemon) answers(host *network.Host) bool {
	err := audit.Examine(d.t.Context(), host, audit.Claim{Peer: d.peer(), Samples: []audit.Sample{{Slice: manifest.Slice{Bytes: 1}}}})
	_, busy := errors.AsType[*audit.ExcusedError](err)
	return busy || errors.Is(err, audit.ErrDisproved)
}

// awaitAnswers waits until each of the nodes does, or does not, talk to a host.
func (s *swarm) awaitAnswers(host *network.Host, want bool, nodes ...*daemon) {
	s.t.Helper()
	for _, d := range nodes {
		eventually(s.t, fmt.Sprintf("whether %s answers is %t", d, want), func() bool { return d.answers(host) == want })
	}
}

func TestABannedChatterIsToldWhyAsItWaits(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteerAt("127.9.0.1")
	m.run("show", model)
	s.operator.run("ban", "127.9.0.1")
	tty := m.terminal("run", model, "--patience", "10m")
	tty.await(">>>")
	tty.press("Hello", "Enter")
	tty.await("has banned this machine, or its network · still trying")
}

func TestABannedDonorIsToldWhyItCannotLeave(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteerAt("127.9.0.1")
	m.donate(2)
	s.awaitCopies(1, 1)
	s.operator.run("ban", "127.9.0.1")
	s.awaitCopies(0, 0)
	leave := m.begin("leave", "--patience", "5s")
	leave.fail("kept")
	wantWords(t, leave.stderr.String(), "has banned this machine")
}

func TestTheOperatorFindsAndBansANetwork(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	greedy, evil := s.volunteerAt("127.9.0.1"), netip.MustParsePrefix("127.9.0.0/24")
	greedy.daemon("serve")
	greedy.run("pull", "--all", model)
	var peers wire.Peers
	eventually(t, "it shows as the greatest taker", func() bool {
		s.operator.query(&peers, "peers")
		return peers.Networks[0].Network == evil && peers.Networks[0].FromSeedsBytes >= modelBytes
	})
	good, bad := s.volunteerAt("127.8.0.1").donate(2), s.volunteerAt("127.9.0.2").donate(2)
	s.awaitCopies(2, 2)
	wantWords(t, s.operator.run("peers", "127.9.0.2"), "127.9.0.0/24", fmt.Sprintf("%x", bad.ID[:]), "counted as a donor")
	outsider := s.stranger("127.7.0.1", s.invite.Ticket)
	if _, err := trackerclient.Peers(t.Context(), outsider, s.invite.Trackers, evil); err == nil {
		t.Error("a stranger was told who is in the swarm")
	}

	newName := s.stranger("127.9.0.77", s.invite.Ticket)
	s.awaitAnswers(newName, true, good, s.seed)
	wantWords(t, s.operator.run("ban", "127.9.0.1"), evil.String())
	s.awaitAnswers(newName, false, good, s.seed)
	s.awaitAnswers(outsider, true, good, s.seed)
	s.awaitCopies(1, 1)
	s.volunteerAt("127.9.0.3").beginChat().fail("banned")
	greedy.beginChat().wantReply(s.want) // what is on its disk still serves
	s.volunteer().beginChat().wantReply(s.want)

	s.operator.run("ban", "--lift", evil.String())
	s.awaitCopies(2, 2)
	s.seed.kill() // a ban does not need it
	s.operator.run("ban", fmt.Sprintf("%x", bad.ID[:]))
	s.awaitCopies(1, 1)
	s.awaitAnswers(newName, true, good)
	s.operator.begin("ban", fmt.Sprintf("%x", s.seed.ID[:])).fail("your own")
	s.operator.begin("ban", "0.0.0.0/0").fail("too wide")
}

func TestInvitesCanBeRevoked(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	invites := map[string]catalog.Invite{"public": s.invite}
	for _, name := range []string{"friends", "forum"} {
		invite, err := catalog.ParseInvite(s.operator.run("invite", name))
		check(t, err)
		invites[name] = invite
	}
	using := func(name string) *machine {
		s.invite = invites[name]
		return s.volunteer()
	}
	friend := using("friends").donate(2)
	using("forum").donate(2)
	turnedAway := using("public")
	turnedAway.donate(2).on.run("list")
	s.awaitCopies(3, 3)

	s.operator.run("invite", "--revoke", "forum")
	s.awaitCopies(2, 2)
	using("forum").beginChat().fail("revoked")
	using("public").beginChat().wantReply(s.want)

	s.operator.run("invite", "--revoke", "public")
	s.awaitCopies(1, 1) // which shows that the operator's own commands still get in
	using("public").begin("join", invites["public"].String()).fail("revoked")
	using("public").begin("status").fail("revoked")
	using("friends").beginChat().wantReply(s.want)
	for name, invite := range invites {
		s.awaitAnswers(s.stranger("127.0.0.1", invite.Ticket), name == "friends", friend, s.seed)
	}
	s.awaitAnswers(s.stranger("127.0.0.1", catalog.NewSigner()), false, friend, s.seed)

	s.operator.begin("invite").fail("revoked", "kestrel invite NAME")
	s.operator.begin("invite", "forum").fail("revoked")
	s.operator.begin("invite", "--revoke", "nobody").fail("no invite")
	if got := strings.TrimSpace(s.operator.run("invite", "friends")); got != invites["friends"].String() {
		t.Error("the same name gave another invite")
	}
	list := strings.Join(strings.Fields(s.operator.run("invite", "--list")), " ")
	wantWords(t, list, "public revoked", "forum revoked", "friends good")
}

// The thief does its worst: it takes the highest version, withdraws the model, disowns the
// seed, and shuts everybody out.
func TestTheRootKeyUndoesAStolenSigningKey(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	folder, safe := filepath.Join(s.operator.data, "operator"), filepath.Join(t.TempDir(), "root.pem")
	check(t, os.Rename(filepath.Join(folder, "root.pem"), safe))
	s.publish(s.file) // everyday commands do without the root key
	s.awaitCatalog()
	donors := []*daemon{s.donor(2), s.donor(2), s.donor(2)}
	s.awaitCopies(3, 3)
	held := donors[0].on.slices(wire.Donor)

	text, err := os.ReadFile(filepath.Join(folder, "signing-"+s.catalog().Key.String()+".pem"))
	check(t, err)
	stolen, err := catalog.ParseSigner(text)
	check(t, err)
	thief, err := network.New(network.Config{Key: stolen.Private()})
	check(t, err)
	defer thief.Close()
	forged := s.catalog()
	forge := func(version uint64) error {
		forged.Version = version
		forged.Ancestors = nil // A thief can say that a catalogue follows any other.
		envelope, err := forged.Sign(stolen)
		check(t, err)
		return trackerclient.Announce(t.Context(), thief, s.invite.Trackers, envelope, version)
	}
	forged.Models = nil
	check(t, forge(catalog.EpochVersions-2))
	eventually(t, "a donor has heard", func() bool {
		offered, _, _ := strings.Cut(donors[0].on.run("list"), "DONATED COPIES")
		return !strings.Contains(offered, model)
	})
	forged.Seeds, forged.Closed = nil, true
	forged.BannedNetworks = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	check(t, forge(catalog.EpochVersions-1))
	s.volunteer().beginChat().fail("banned")

	s.operator.begin("publish", s.file).fail("behind the swarm", "rotate-key --stolen")
	s.operator.begin("rotate-key", "--stolen").fail("root key", "--root")
	s.operator.run("rotate-key", "--stolen", "--root", safe)
	if forge(catalog.EpochVersions-1) == nil {
		t.Error("the stolen key still rules")
	}
	s.awaitCopies(3, 3)
	s.awaitSeedHealth(`"ok":true`)
	s.seed.kill()
	s.volunteer().beginChat().wantReply(s.want) // with the first invite
	if !slices.Equal(donors[0].on.slices(wire.Donor), held) {
		t.Error("a donor's slices have changed")
	}
}

func TestATrackerThatIsTooOldIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	public, key, err := ed25519.GenerateKey(nil)
	check(t, err)
	var blank x509.Certificate // as the first version of the protocol had
	cert, err := x509.CreateCertificate(rand.Reader, &blank, &blank, public, key)
	check(t, err)
	old, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}}})
	check(t, err)
	defer old.Close()
	go func() {
		for conn, err := old.Accept(); err == nil; conn, err = old.Accept() {
			go func() { conn.Read(make([]byte, 1)); conn.Close() }()
		}
	}()

	invite := catalog.Invite{Trackers: []wire.Peer{{ID: wire.PeerID(public), Addrs: []string{old.Addr().String()}}}}
	for _, command := range [][]string{{"run", model, prompt}, {"list"}, {"status"}} {
		newMachine(t).begin(append(command, "--join", invite.String())...).fail("the other machine's kestrel is too old", "must upgrade")
	}
}

// BenchmarkBan times a ban from the start of the command until the last node has hung up on the banned network.
func BenchmarkBan(b *testing.B) {
	s := newReadySwarm(b)
	nodes := []*daemon{s.seed}
	for i := range 100 {
		nodes = append(nodes, s.volunteerAt(fmt.Sprintf("127.8.%d.1", i)).donate(0.1))
	}
	s.awaitCopies(len(nodes)-1, wire.Floor)
	var slowest time.Duration
	for round := 0; b.Loop(); round++ {
		ip := fmt.Sprintf("127.9.%d.1", round)
		attacker := s.stranger(ip, s.invite.Ticket)
		var conns []network.Conn
		for _, d := range nodes {
			conn, err := attacker.Dial(b.Context(), d.peer(), network.Proof, network.DialOptions{})
			check(b, err)
			conns = append(conns, conn)
		}
		for _, conn := range conns {
			conn.SetReadDeadline(time.Now().Add(time.Millisecond))
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				b.Fatalf("a connection ended before the ban: %v", err)
			}
			conn.SetReadDeadline(time.Time{})
		}
		began := time.Now()
		s.operator.run("ban", ip)
		for _, conn := range conns {
			conn.Read(make([]byte, 1)) // left alone, a node would wait for audit.Timeout
			conn.Close()
		}
		slowest = max(slowest, time.Since(began))
	}
	b.ReportMetric(slowest.Seconds(), "s-slowest")
}
