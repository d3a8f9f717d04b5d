package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/apernet/quic-go/qlog"
)

// withLongCertificate returns sockets whose valid certificate also lists many empty URIs.
func withLongCertificate(t *testing.T, uris int) *Sockets {
	t.Helper()
	key := newKey()
	names, _ := asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, uris)})
	long := x509.Certificate{ExtraExtensions: []pkix.Extension{extensionFor(idOf(key), nil, nil), {Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names}}}
	der, err := x509.CreateCertificate(rand.Reader, &long, &long, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	s := listen(t, key)
	showCertificate(t, s, der)
	return s
}

func TestALongCertificateIsRefusedBeforeItIsRead(t *testing.T) {
	key := newKey()
	victim, id := listen(t, key), idOf(key)
	for _, uris := range []int{500, 100_000} {
		a, b := socketPair(t)
		end := func(c net.Conn) *Stream { return &Stream{Conn: c, abort: func() { c.Close() }} }
		go withLongCertificate(t, uris).Secure(t.Context(), end(b), &id)
		meter := &wireMeter{paused: func() bool { return false }}
		_, err := victim.Secure(t.Context(), end(meteredConn{Conn: a, meter: newConnMeter(meter, true)}), nil)
		if read := meter.received.Load(); !errors.Is(err, errLongHandshake) || read > 2*maxHandshakeBytes {
			t.Errorf("with %d URIs, %d bytes were read, and the handshake gave %v", uris, read, err)
		}
	}
}

func TestALongCertificateIsNeverParsedOverQUIC(t *testing.T) {
	victim, attacker := listen(t, newKey()), withLongCertificate(t, 6000)
	attacker.Accept(func(*Stream) {})
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	// A certificate that had been parsed would be refused for its length.
	if _, err := victim.DialQUIC(ctx, idOf(newKey()), attacker.addr); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want a handshake that has stopped", err)
	}
}

func TestAStreamOfUnreadTinyFramesIsClosed(t *testing.T) {
	key := newKey()
	victim, attacker := listen(t, key), listen(t, newKey())
	victim.Accept(func(*Stream) {})
	p, err := attacker.DialQUIC(t.Context(), idOf(key), victim.addr)
	if err != nil {
		t.Fatal(err)
	}
	raw := p.quic.raw
	for range 20 * spareFrames {
		sent := raw.ConnectionStats().PacketsSent
		if _, err := p.Write([]byte{0}); err != nil {
			return
		}
		for raw.ConnectionStats().PacketsSent == sent && raw.Context().Err() == nil {
			time.Sleep(10 * time.Microsecond)
		}
	}
	t.Error("the connection is still open")
}

func TestTheGuardTellsHonestFramesFromCostlyOnes(t *testing.T) {
	stream := func(offset, length int) any { return &qlog.StreamFrame{Offset: int64(offset), Length: int64(length)} }
	retireEvery := func(packets int) func(*quicGuard, int) any {
		return func(_ *quicGuard, i int) any {
			if i%packets == 0 {
				return new(qlog.RetireConnectionIDFrame)
			}
			return new(qlog.PingFrame)
		}
	}
	for name, c := range map[string]struct {
		frame  func(g *quicGuard, packet int) any
		honest bool
	}{
		"full frames behind a gap":  {func(_ *quicGuard, i int) any { return stream(1+1200*i, 1200) }, true},
		"each frame four times":     {func(_ *quicGuard, i int) any { return stream(1+1200*(i/4), 1200) }, true},
		"tiny frames that are read": {func(g *quicGuard, i int) any { g.read.Store(int64(i)); return stream(i, 1) }, true},
		"requests behind a gap": {func(g *quicGuard, i int) any {
			g.read.Store(int64(i / 1000 * 1000 * 50)) // The gap is filled after each thousand.
			return stream(50*i, 50)
		}, true},
		"short buffered frames behind a gap": {func(_ *quicGuard, i int) any { return stream(1+128*i, 128) }, false},
		"tiny frames behind a gap":           {func(_ *quicGuard, i int) any { return stream(1+i, 1) }, false},
		"frames that overlap":                {func(_ *quicGuard, i int) any { return stream(1+i, 1200) }, false},
		"tiny handshake frames":              {func(_ *quicGuard, i int) any { return &qlog.CryptoFrame{Offset: int64(i % 1000), Length: 1} }, false},
		"ids retired now and then":           {retireEvery(1000), true},
		"ids retired all the time":           {retireEvery(10), false},
	} {
		g := new(quicGuard)
		allowed := true
		for i := 0; i < 100_000 && allowed; i++ {
			allowed = g.allows([]qlog.Frame{{Frame: c.frame(g, i)}})
		}
		if allowed != c.honest {
			t.Errorf("%s: allowed is %v", name, allowed)
		}
	}
}

func TestAPeerThatRetiresTooManyIDsIsClosedAndMuted(t *testing.T) {
	key := newKey()
	victim, attacker := listen(t, key), listen(t, newKey())
	raw, err := attacker.udp.Dial(withGuard(t.Context(), nil, newConnMeter(&attacker.meter, true), victim.addr.Addr()), net.UDPAddrFromAddrPort(victim.addr), attacker.tls, attacker.quicConfig)
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := victim.quic.Accept(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// The library cannot be made to send such frames, so a second guard is shown them.
	g := guardOf(withGuard(t.Context(), nil, newConnMeter(&victim.meter, false), attacker.addr.Addr()))
	g.attach(accepted, &victim.socket.muted)
	g.RecordEvent(qlog.PacketReceived{Frames: slices.Repeat([]qlog.Frame{{Frame: new(qlog.RetireConnectionIDFrame)}}, 375)})
	<-raw.Context().Done()

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := attacker.DialQUIC(ctx, idOf(key), victim.addr); err == nil {
		t.Error("the same address got in again at once")
	}
}

func TestOnlyBytesThatHaveArrivedCountAsUnread(t *testing.T) {
	g := new(quicGuard)
	for _, f := range []frameSpan{{0, 1000}, {0, 1000}} {
		g.noteStreamFrame(f)
	}
	g.read.Store(1000)
	g.noteStreamFrame(frameSpan{90_000, 91_000})
	if unread := g.unread(); unread != 1000 {
		t.Errorf("with one frame behind a long gap, %d bytes count as unread", unread)
	}
}
