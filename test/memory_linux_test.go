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
	"flag"
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// residentBytes returns the memory that a daemon's process takes.
func (d *daemon) residentBytes() int { return d.statusBytes("VmRSS:") }

// peakResidentBytes returns the most memory that a daemon's process has ever taken.
func (d *daemon) peakResidentBytes() int { return d.statusBytes("VmHWM:") }

func (d *daemon) statusBytes(field string) (bytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", d.cmd.Process.Pid))
	check(d.t, err)
	_, rest, _ := strings.Cut(string(status), field)
	_, err = fmt.Sscan(rest, &bytes)
	check(d.t, err)
	return bytes << 10
}

// memberExtension returns the extension with which a certificate for a key shows that its holder has the daemon's own invite.
func (d *daemon) memberExtension(key ed25519.PublicKey) pkix.Extension {
	var given string
	for _, setting := range d.on.env {
		if text, isInvite := strings.CutPrefix(setting, "KESTREL_JOIN="); isInvite {
			given = text
		}
	}
	invite, err := datadir.Dir(d.on.data).Invite(given)
	check(d.t, err)
	ticket := invite.Ticket.Key()
	pass := ed25519.Sign(invite.Ticket.Private(), append([]byte("kestrel invite pass\x00"), key...))
	return pkix.Extension{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 3, 4100}, Value: slices.Concat([]byte{0, wire.Version, 0, wire.Version}, ticket[:], pass)}
}

// intrude opens a connection whose certificate lists some empty URIs, and sends bytes on it. It ignores a refusal.
func (d *daemon) intrude(uris int, protocol network.Protocol, sent []byte) {
	d.intrudeFrom(net.IPv4(127, 250, 9, 1), uris, protocol, sent)
}

func (d *daemon) intrudeFrom(ip net.IP, uris int, protocol network.Protocol, sent []byte) {
	public, key, _ := ed25519.GenerateKey(nil)
	blank := &x509.Certificate{ExtraExtensions: []pkix.Extension{d.memberExtension(public)}}
	if uris > 0 {
		names, _ := asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, uris)})
		blank.ExtraExtensions = append(blank.ExtraExtensions, pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names})
	}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, public, key)
	check(d.t, err)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}}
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

// raceOverhead returns how many times its usual memory the program takes in this build.
func raceOverhead() int {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 3
	}
	return 1
}

// The bars are the figures in docs/contributing/threats.md, with as much again for garbage that has not been collected.
func TestOneAddressHoldsLittleOfARealServersMemory(t *testing.T) {
	t.Parallel()
	const connections, noiseBytes = 128, 32 << 20
	s := newSwarm(t)
	s.publishGenerated("--layers", "2", "--experts", "8", "--slice", "8MB")
	// The seed learns that its link is fast, and so sends full batches.
	s.volunteer().run("pull", "--all", model)
	m, err := s.insider(node.Config{NoRelay: true}).TrackerClient().Model(t.Context(), model)
	check(t, err)
	overhead := 2 * raceOverhead()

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

var usualMemoryLimits = flag.Bool("usual-memory-limits", false, "attack nodes that have their usual limits on memory, which takes several GB")

// Every network keeps within its own limits, but together they would hold several times the limit of the whole node.
func TestManyNetworksCannotFillARealNodesMemory(t *testing.T) {
	t.Parallel()
	networks := 250
	limitBytes := map[wire.Role]int{wire.Tracker: 1536 << 20, wire.Seed: 1 << 30, wire.Donor: 512 << 20}
	s := newReadySwarm(t)
	donor := s.volunteer()
	if *usualMemoryLimits {
		networks = 1000
	} else {
		limitBytes = map[wire.Role]int{wire.Tracker: 40 << 20, wire.Seed: 40 << 20, wire.Donor: 40 << 20}
		s.operator.env = append(s.operator.env, "GOMEMLIMIT=80MiB")
		donor.env = append(donor.env, "GOMEMLIMIT=80MiB")
		s.tracker.kill()
		s.seed.kill()
		s.startTracker("--new-swarm")
		s.startSeed()
	}
	s.publishGenerated("--layers", "2", "--experts", "8", "--slice", "8MB")
	s.want = reference(t, s.file, prompt, tokens)
	m, err := s.insider(node.Config{NoRelay: true}).TrackerClient().Model(t.Context(), model)
	check(t, err)

	longReport := slices.Concat(binary.AppendUvarint([]byte{byte(wire.KindReport)}, 4<<20), make([]byte, 2<<20+10))
	ask := wire.Ask{Ref: m.Ref(m.FirstExpert()), Chunks: manifest.ChunkRange(0, 16)}
	request := wire.Append(nil, &wire.Request{Batch: 8, Asks: []wire.Ask{ask}})
	attack := func(name string, victim *daemon, limitBytes int, protocol network.Protocol, sent []byte) {
		// The holder learns that its link is fast, and so sends full batches.
		s.volunteer().run("pull", "--all", model)
		chatter := s.volunteer()
		var chat *process
		began := time.Now()
		for i := 0; i < networks || !chat.hasExited(); i++ {
			victim.intrudeFrom(net.IPv4(127, byte(240+i%networks/250), byte(i%250), 1), 0, protocol, sent)
			if i == networks/2 {
				chat = chatter.beginChat()
			}
			time.Sleep(10 * time.Millisecond)
			if i >= networks {
				time.Sleep(100 * time.Millisecond)
			}
		}
		chat.wantReply(s.want)
		time.Sleep(time.Second)
		peak := victim.peakResidentBytes()
		t.Logf("%s: in %v the process took up to %d MiB, with a limit of %d MiB", name, time.Since(began).Round(time.Second), peak>>20, limitBytes>>20)
		// The bar is the figure in docs/contributing/threats.md, and the size of the program itself.
		if peak > raceOverhead()*(limitBytes*5/2+64<<20) {
			t.Errorf("%s: that is too much", name)
		}
	}
	attack("unfinished reports at a tracker", s.tracker, limitBytes[wire.Tracker], network.Tracker, longReport)
	attack("unread chunks at a seed", s.seed, limitBytes[wire.Seed], network.Exchange, request)
	holder := donor.daemon("donate", "--disk", "1GB")
	s.awaitCopies(1, 1)
	s.seed.kill()
	attack("unread chunks at a donor", holder, limitBytes[wire.Donor], network.Exchange, request)
}
