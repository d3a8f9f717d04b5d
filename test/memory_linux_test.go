package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// residentBytes returns the memory that a daemon's process takes.
func (d *daemon) residentBytes() (bytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", d.cmd.Process.Pid))
	check(d.t, err)
	_, rest, _ := strings.Cut(string(status), "VmRSS:")
	_, err = fmt.Sscan(rest, &bytes)
	check(d.t, err)
	return bytes << 10
}

// intrude opens a connection whose certificate lists some empty URIs, and sends bytes on it. It ignores a refusal.
func (d *daemon) intrude(uris int, protocol network.Protocol, sent []byte) {
	public, key, _ := ed25519.GenerateKey(nil)
	blank := &x509.Certificate{ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 3, 4100}, Value: []byte{0, wire.Version, 0, wire.Version}}}}
	if uris > 0 {
		names, _ := asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, uris)})
		blank.ExtraExtensions = append(blank.ExtraExtensions, pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names})
	}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, public, key)
	check(d.t, err)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 250, 9, 1)}}
	raw, err := dialer.Dial("tcp", net.JoinHostPort(d.on.ip, fmt.Sprint(d.Port)))
	check(d.t, err)
	d.t.Cleanup(func() { raw.Close() })
	check(d.t, raw.(*net.TCPConn).SetReadBuffer(4<<10))
	conn := tls.Client(raw, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		NextProtos:   []string{"kestrel"}, InsecureSkipVerify: true,
	})
	const openingBytes = 59
	opening := append([]byte{byte(protocol)}, make([]byte, openingBytes-1)...)
	conn.SetDeadline(time.Now().Add(100 * time.Millisecond))
	conn.Handshake()
	conn.Write(append(opening, sent...))
}

// The bars are the figures in SECURITY.md, with as much again for garbage that has not been collected.
func TestOneAddressHoldsLittleOfARealServersMemory(t *testing.T) {
	t.Parallel()
	const connections, noiseBytes = 128, 32 << 20
	s := newSwarm(t)
	s.publishGenerated("--layers", "2", "--experts", "8", "--slice", "8MB")
	// The seed learns that its link is fast, and so sends full batches.
	s.volunteer().run("pull", "--all", model)
	m, err := s.insider(node.Config{NoRelay: true}).TrackerClient().Model(t.Context(), model)
	check(t, err)
	overhead := 2
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		overhead *= 3
	}

	request := wire.Append(nil, &wire.Request{Batch: 8, Asks: []wire.Ask{{Ref: m.Ref(m.FirstExpert()), Chunks: manifest.ChunkRange(0, 8)}}})
	longReport := slices.Concat(binary.AppendUvarint([]byte{byte(wire.KindReport)}, 4<<20), make([]byte, 3<<20))
	for _, c := range []struct {
		name                  string
		victim                *daemon
		eachBytes, totalBytes int
		attack                func(*daemon)
	}{
		{"long certificates", s.tracker, 400 << 10, 0, func(d *daemon) { d.intrude(100_000, network.Tracker, nil) }},
		{"unfinished reports", s.tracker, 160 << 10, 4 << 20, func(d *daemon) { d.intrude(0, network.Tracker, longReport) }},
		{"unread chunks", s.seed, manifest.DefaultChunkBytes, 8 << 20, func(d *daemon) { d.intrude(0, network.Exchange, request) }},
	} {
		before := c.victim.residentBytes()
		for range connections {
			c.attack(c.victim)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		grown := c.victim.residentBytes() - before
		t.Logf("%s: %d connections hold %d MB", c.name, connections, grown>>20)
		if grown > overhead*(connections*c.eachBytes+c.totalBytes)+noiseBytes {
			t.Errorf("%s: that is too much", c.name)
		}
	}
}
