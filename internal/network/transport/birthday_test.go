package transport

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestGuessedPortsAreAllDifferentAndUnprivileged(t *testing.T) {
	for _, observed := range []uint16{0, 53, 1024, 1030, 40000, 65535} {
		seen := map[uint16]bool{}
		for n := range BirthdayRounds * EntriesPerRound {
			port := guessedPort(observed, n)
			if port < minNATPort || seen[port] {
				t.Fatalf("guess %d around port %d is %d", n, observed, port)
			}
			seen[port] = true
		}
	}
}

func TestOnlyTheAgreedTokenFromTheAgreedAddressIsEchoed(t *testing.T) {
	s := listen(t, newKey())
	peer := listen(t, newKey()).Addr()
	token := Birthday{Token: 7}.tokenPacket()
	if s.takeToken(token, peer) {
		t.Error("a token was echoed with no punch under way")
	}
	s.expectedToken.Store(&expectedToken{packet: token, from: peer.Addr(), heard: func() {}})
	if s.takeToken(Birthday{Token: 8}.tokenPacket(), peer) {
		t.Error("another punch's token was echoed")
	}
	if s.takeToken(token, netip.AddrPortFrom(peer.Addr().Next(), peer.Port())) {
		t.Error("a token was echoed to another address")
	}
	if sent, _ := s.WireBytes(); sent != 0 || !s.takeToken(token, peer) {
		t.Errorf("%d bytes were sent for wrong tokens, or the right one was not echoed", sent)
	}
}

func TestAPunchedStreamsSocketEndsWithIt(t *testing.T) {
	key := newKey()
	cone := listen(t, key)
	cone.Accept(func(*Stream) {})
	symmetric := listen(t, newKey())
	b := Birthday{Token: 7, Addr: cone.Addr(), AllowRound: func() bool { return true }}
	cone.expectedToken.Store(&expectedToken{packet: b.tokenPacket(), from: symmetric.Addr().Addr(), heard: func() {}})

	p, err := symmetric.DialBirthday(t.Context(), wire.PeerID(key[32:]), b)
	if err != nil {
		t.Fatal(err)
	}
	if p.quic.socket == symmetric.socket || addrPortOf(p.LocalAddr()) == symmetric.Addr() {
		t.Error("the stream runs on the main socket")
	}
	if sent, received := symmetric.WireBytes(); sent < quicPacketBytes || received == 0 {
		t.Errorf("the node has counted only %d bytes sent and %d received", sent, received)
	}
	// The package's check for leaked goroutines would find the socket's reader.
	p.Abort()
}

func TestAPunchSendsNothingBeyondItsRation(t *testing.T) {
	s := listen(t, newKey())
	for name, run := range map[string]func(context.Context, Birthday) error{
		"cone": s.GuessPorts,
		"symmetric": func(ctx context.Context, b Birthday) error {
			_, err := s.DialBirthday(ctx, wire.PeerID{1}, b)
			return err
		},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		refuse := func() bool {
			cancel()
			return false
		}
		err := run(ctx, Birthday{Addr: s.Addr(), AllowRound: refuse})
		if sent, _ := s.WireBytes(); sent != 0 || !errors.Is(err, errNoPortsMet) {
			t.Errorf("the %s end sent %d bytes, and returned %v", name, sent, err)
		}
	}
}
