package lan

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func swarm(n byte) [32]byte { return [32]byte(bytes.Repeat([]byte{n}, 32)) }

// searchOf returns a search that has no sockets, and takes 127.0.0.0/24 for its LAN.
func searchOf(t testing.TB, n byte) *search {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32))
	return &search{
		Config: Config{Key: key, Paused: func() bool { return true }},
		finder: new(Finder), sealer: newSealer(swarm(7), key), ctx: t.Context(),
		links: []link{{prefix: netip.MustParsePrefix("127.0.0.1/24")}},
	}
}

func TestAnAnnouncementTellsOutsidersNothing(t *testing.T) {
	s := searchOf(t, 1)
	a := announcement{Kind: query, ID: s.id(), Role: wire.Donor, Port: 4200}
	first, second := s.sealer.seal(a), s.sealer.seal(a)
	for i := range len(first) - 6 {
		if bytes.Contains(second, first[i:i+6]) {
			t.Fatalf("two announcements share the bytes at %d, by which a node or a swarm could be followed", i)
		}
	}
	if _, ok := newSealer(swarm(8), s.Key).open(first); ok {
		t.Error("another swarm can read it")
	}
	if got, ok := searchOf(t, 2).sealer.open(first); !ok || got != a {
		t.Errorf("a member read %+v, %v", got, ok)
	}
	if _, ok := s.sealer.open(searchOf(t, 2).sealer.seal(a)); ok {
		t.Error("one member can speak for another")
	}
}

func TestAnAnnouncementKeepsItsBytes(t *testing.T) {
	const pinned = "ebfa04db05c0cc78d797a2aff7f1b81682059e388a38012901fadc32a55e4a6053eca1c4e873023b5e370ed700afbda4e232de82" +
		"15e412c40499ae41d1883227d9b39aa0a31f51ec0ca4a16f018037cbcdccba31c90bba0f9a9c14dec7d38d65c2c1e67c89f79c0a" +
		"5814d82ad7ad1bb95e7471c4d2297cec0f79e23f5344270ccfbca79545c0b4b7d2ef9e63365b89d8e5fccfaeb041bb28c9c5c5d1"
	s := searchOf(t, 1)
	want := announcement{Kind: query, ID: s.id(), Role: wire.Seed, Port: 4200, From: netip.MustParseAddr("192.168.1.10").As16()}
	datagram, _ := hex.DecodeString(pinned)
	if got, ok := s.sealer.open(datagram); !ok || got != want {
		t.Errorf("got %+v, %v; one is now sent as %x", got, ok, s.sealer.seal(want))
	}
}

func FuzzAMembersAnnouncement(f *testing.F) {
	s := searchOf(f, 1).sealer
	nonce := make([]byte, s.aead.NonceSize())
	f.Add(bytes.Repeat([]byte{1}, s.sealedBytes()-len(nonce)-s.aead.Overhead()))
	f.Fuzz(func(t *testing.T, plain []byte) {
		if _, ok := s.open(plain); ok {
			t.Error("a datagram that was not sealed was taken")
		}
		if a, ok := s.open(s.aead.Seal(slices.Clone(nonce), nonce, plain, nil)); ok && a.Role > wire.Seed {
			t.Errorf("took %+v", a)
		}
	})
}

func TestOnlyAnAnnouncementsOwnSenderOnTheLinkIsDialled(t *testing.T) {
	for _, test := range []struct {
		name, sender, stated string
		kind                 kind
		quiet, dialled       bool
	}{
		{name: "a neighbour", sender: "127.0.0.5", stated: "127.0.0.5", dialled: true},
		{name: "a copy, or a victim's address", sender: "127.0.0.5", stated: "127.0.0.6"},
		{name: "from beyond the router", sender: "127.0.1.5", stated: "127.0.1.5"},
		{name: "from beyond the router, by name", sender: "127.0.1.5", stated: "127.0.1.5", kind: directQuery},
		{name: "heard by a private node", sender: "127.0.0.5", stated: "127.0.0.5", quiet: true},
	} {
		s := searchOf(t, 1)
		s.Quiet = test.quiet
		id := wire.PeerID{9}
		sender := netip.MustParseAddr(test.sender)
		s.hear(nil, announcement{Kind: test.kind, ID: id, Port: 4200, From: netip.MustParseAddr(test.stated).As16()}, netip.AddrPortFrom(sender, 1))
		var want []string
		if test.dialled {
			want = []string{test.sender + ":4200"}
		}
		if got := s.finder.AddrsOf(id); !slices.Equal(got, want) || s.finder.OnLink(id, sender) != test.dialled {
			t.Errorf("%s: it is dialled at %v, want %v", test.name, got, want)
		}
	}
}

func TestOneMachineCannotFillTheTableAndMembersExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Members
		add := func(id wire.PeerID, host byte) {
			table.note(member{id: id, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 1), onLink: true})
		}
		for i := range 1000 {
			add(wire.PeerID{1, byte(i), byte(i >> 8)}, 1)
		}
		add(wire.PeerID{2}, 2)
		if got := len(table.Peers()); got != maxPerAddress+1 {
			t.Errorf("%d members would be dialled", got)
		}
		time.Sleep(memberLife + time.Second)
		if got := table.Peers(); got != nil {
			t.Errorf("%d silent members are remembered", len(got))
		}
	})
}

func TestWhichInterfacesAreLANs(t *testing.T) {
	for _, test := range []struct {
		addrs []string
		want  int
	}{
		{[]string{"192.168.1.2/24", "192.168.1.3/24", "2001:db8::2/64", "fe80::1/64"}, 2},
		{[]string{"fd00::2/64"}, 1},
		{[]string{"10.2.0.2/32"}, 0},
		{[]string{"fd00::2/64", "192.0.2.2/24"}, 0},
		{[]string{"100.64.0.2/10"}, 0},
	} {
		var addrs []net.Addr
		for _, text := range test.addrs {
			ip, subnet, _ := net.ParseCIDR(text)
			addrs = append(addrs, &net.IPNet{IP: ip, Mask: subnet.Mask})
		}
		if got := lanPrefixes(addrs); len(got) != test.want {
			t.Errorf("%v has the LANs %v, want %d", test.addrs, got, test.want)
		}
	}
}

func TestParseHosts(t *testing.T) {
	if got, err := ParseHosts(" nas.local, 192.168.1.10:4200 fd00::2,[fd00::3]:4200,"); len(got) != 4 {
		t.Errorf("got %q, %v", got, err)
	}
	for _, bad := range []string{"http://nas", "nas:0", "nas:70000", "192.168.1.0/24", "239.0.0.1", ":4200", "fe80::1%eth0"} {
		if _, err := ParseHosts(bad); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
