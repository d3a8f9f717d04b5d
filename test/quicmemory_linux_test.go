package test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/hex"
	"net"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apernet/quic-go"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// These tests hold real processes to the figures for QUIC in docs/contributing/threats.md, with no allowance for garbage. The processes collect
// garbage very often, and log what is left each time. They stop meanwhile, because a concurrent collection also counts all that is
// allocated while it runs, which is megabytes on a busy machine.

var collection = regexp.MustCompile(`->(\d+) MB, \d+ MB goal, (\d+) MB stacks`)

// newWeighedSwarm returns a swarm and a volunteer's machine, on which heldBytes works.
func newWeighedSwarm(t *testing.T) (*swarm, *machine) {
	s := newReadySwarm(t)
	volunteer := s.volunteer()
	for _, m := range []*machine{s.operator, volunteer} {
		m.env = append(m.env, "GOGC=10", "GODEBUG=gctrace=1,gcstoptheworld=1")
	}
	s.tracker.kill()
	s.seed.kill()
	s.startTracker("--new-swarm")
	s.startSeed()
	return s, volunteer
}

// weighings returns the bytes of live heap and stacks that each of the daemon's collections has found.
func (d *daemon) weighings() (all []int) {
	for _, match := range collection.FindAllStringSubmatch(d.stderr.String(), -1) {
		heap, _ := strconv.Atoi(match[1])
		stacks, _ := strconv.Atoi(match[2])
		all = append(all, (heap+stacks)<<20)
	}
	return all
}

// heldBytes runs an attack, and returns the most by which the daemon's live heap and stacks have grown meanwhile, to within 2 MiB.
func (d *daemon) heldBytes(attack func()) (grown int) {
	before := d.weighings()
	attack()
	after := d.weighings()
	if len(before) == 0 || len(after) == len(before) {
		d.t.Fatal("the process has logged no garbage collections")
	}
	return slices.Max(after[len(before):]) - before[len(before)-1]
}

func (d *daemon) udpAddr() *net.UDPAddr { return &net.UDPAddr{IP: net.ParseIP(d.on.ip), Port: d.Port} }

// A rawHandshake is a QUIC client that makes its own packets, as RFC 9000 and RFC 9001 describe them.
type rawHandshake struct {
	*net.UDPConn
	id   []byte
	sent byte
}

// header returns the start of a long header packet, whose length field says that bodyBytes follow.
func (h *rawHandshake) header(first byte, token []byte, bodyBytes int) []byte {
	const version = 1
	header := append(binary.BigEndian.AppendUint32([]byte{first}, version), byte(len(h.id)))
	return binary.BigEndian.AppendUint16(slices.Concat(header, h.id, []byte{0}, token), 0x4000|uint16(bodyBytes))
}

// sendInitial sends frames in an Initial packet, whose keys anybody can derive.
func (h *rawHandshake) sendInitial(frames []byte) {
	expand := func(secret []byte, label string, bytes int) []byte {
		label = "tls13 " + label
		key, _ := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(bytes), byte(len(label))})+label+"\x00", bytes)
		return key
	}
	salt, _ := hex.DecodeString("38762cf7f55934b34d179ae6a4c80cadccbb7f0a")
	secret, _ := hkdf.Extract(sha256.New, h.id, salt)
	secret = expand(secret, "client in", 32)
	block, _ := aes.NewCipher(expand(secret, "quic key", 16))
	aead, _ := cipher.NewGCM(block)
	nonce := expand(secret, "quic iv", 12)
	nonce[11] ^= h.sent

	payload := make([]byte, 1400)
	copy(payload, frames)
	header := append(h.header(0xc0, []byte{0}, 1+len(payload)+aead.Overhead()), h.sent)
	packet := aead.Seal(slices.Clone(header), nonce, payload, header)
	mask := make([]byte, aes.BlockSize)
	block, _ = aes.NewCipher(expand(secret, "quic hp", 16))
	block.Encrypt(mask, packet[len(header)+3:])
	packet[0] ^= mask[0] & 0x0f
	packet[len(header)-1] ^= mask[1]
	h.Write(packet)
	h.sent++
}

// sendJunk sends packets for which the server has no keys yet.
func (h *rawHandshake) sendJunk(packets int) {
	for i := range packets {
		h.Write(append(h.header(0xe0, nil, 1400), make([]byte, 1400)...))
		if i%16 == 15 {
			time.Sleep(200 * time.Microsecond)
		}
	}
}

// cryptoFrames returns frames of a handshake that have a gap before each.
func cryptoFrames(offset, count, eachBytes int) (frames []byte) {
	for i := range count {
		frames = binary.BigEndian.AppendUint16(append(frames, 6), 0x4000|uint16(offset+i*(eachBytes+1)))
		frames = append(append(frames, byte(eachBytes)), make([]byte, eachBytes)...)
	}
	return frames
}

// The worst handshake has as many frames as are allowed, and as many packets as may wait for keys. It then goes beyond
// the limit, so that its packets are no longer handled, and fills the queue for those.
func TestAQUICHandshakeHoldsLittleOfARealServersMemory(t *testing.T) {
	t.Parallel()
	const handshakes, eachBytes = 100, 400_000 + 5<<10
	s, _ := newWeighedSwarm(t)
	for _, victim := range []*daemon{s.tracker, s.seed} {
		held := victim.heldBytes(func() {
			for i := range handshakes {
				socket, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 251, byte(i), 1)}, victim.udpAddr())
				check(t, err)
				defer socket.Close()
				h := &rawHandshake{UDPConn: socket, id: []byte(rand.Text()[:12])}
				eventually(t, "the server acknowledges an Initial packet", func() bool {
					const ping = 1
					h.sendInitial([]byte{ping})
					h.SetReadDeadline(time.Now().Add(time.Second))
					_, err := h.Read(make([]byte, 2000))
					return err == nil
				})
				for j := range 4 {
					h.sendInitial(cryptoFrames(1+j*1024, 64, 15))
				}
				h.sendJunk(32)
				h.sendInitial(cryptoFrames(5000, 250, 1))
				h.sendJunk(300)
			}
		})
		t.Logf("%v: each handshake holds %d kB", victim, held/handshakes/1000)
		if held > handshakes*eachBytes {
			t.Error("that is too much")
		}
	}
}

// A distantSocket holds back what it sends until a given time, so that its handshake shows a long round trip.
type distantSocket struct {
	net.PacketConn
	sent  atomic.Int32
	until time.Time
}

func (d *distantSocket) WriteTo(p []byte, to net.Addr) (int, error) {
	if d.sent.Add(1) > 2 {
		time.Sleep(time.Until(d.until))
	}
	return d.PacketConn.WriteTo(p, to)
}

// leaveGap opens a stream as a stranger who seems far away, and earns a larger window by sending some bytes fast. It then leaves out
// one byte, and returns how many more the daemon takes.
func (d *daemon) leaveGap(ip net.IP, protocol network.Protocol, earnBytes int) (_ *quic.Conn, behindGap int, _ error) {
	public, key, _ := ed25519.GenerateKey(nil)
	blank := &x509.Certificate{ExtraExtensions: []pkix.Extension{d.memberExtension(public)}}
	der, _ := x509.CreateCertificate(rand.Reader, blank, blank, public, key)
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: ip})
	if err != nil {
		return nil, 0, err
	}
	d.t.Cleanup(func() { socket.Close() })
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, NextProtos: []string{"kestrel"}, InsecureSkipVerify: true}
	conn, err := quic.Dial(d.t.Context(), &distantSocket{PacketConn: socket, until: time.Now().Add(time.Second)}, d.udpAddr(), config, nil)
	if err != nil {
		return nil, 0, err
	}
	d.t.Cleanup(func() { conn.CloseWithError(0, "") })
	stream, err := conn.OpenStream()
	if err != nil {
		return nil, 0, err
	}
	const openingBytes, fieldBytes = 59, 60_000
	// Readers skip a frame of an unknown kind.
	unknown := slices.Concat(binary.AppendUvarint([]byte{255}, fieldBytes), make([]byte, 1+fieldBytes))
	_, err = stream.Write(slices.Concat([]byte{byte(protocol)}, make([]byte, openingBytes-1), slices.Repeat(unknown, earnBytes/fieldBytes)))
	if err != nil {
		return nil, 0, err
	}
	time.Sleep(time.Second)
	skipOneByte(stream)
	for err == nil {
		var n int
		stream.SetWriteDeadline(time.Now().Add(2 * time.Second))
		n, err = stream.Write(unknown)
		behindGap += n
	}
	return conn, behindGap, nil
}

// skipOneByte leaves a gap in a stream that is idle. QUIC has no call for that.
func skipOneByte(stream *quic.Stream) {
	sender := reflect.ValueOf(stream).Elem().FieldByName("sendStr").Elem()
	window := sender.FieldByName("flowController").Elem()
	connWindow := window.FieldByName("connection").Elem()
	for _, field := range []reflect.Value{sender.FieldByName("mutex"), connWindow.FieldByName("sendMutex")} {
		mutex := (*sync.Mutex)(field.Addr().UnsafePointer())
		mutex.Lock()
		defer mutex.Unlock()
	}
	// The byte must count against both windows, or the sender would overrun one, and be hung up on.
	for _, count := range []reflect.Value{sender.FieldByName("writeOffset"), window.FieldByName("bytesSent"), connWindow.FieldByName("bytesSent")} {
		*(*int64)(count.Addr().UnsafePointer())++
	}
}

func TestGapsInQUICStreamsHoldLittleOfARealNodesMemory(t *testing.T) {
	t.Parallel()
	// connectionBytes is what a connection takes with no data. A sender may have unsentBytes in its own buffer.
	const connectionBytes, unsentBytes, roundingBytes = 128 << 10, 1500, 2 << 20
	s, volunteer := newWeighedSwarm(t)
	for _, c := range []struct {
		victim                  *daemon
		protocol                network.Protocol
		connections, earnBytes  int
		eachBytes, networkBytes int
	}{
		{s.seed, network.Exchange, 32, 500_000, 32 << 10, 0},
		{s.tracker, network.Tracker, 32, 300_000, 64 << 10, 2 << 20},
		{volunteer.donate(1), network.Exchange, 4, 16_000_000, 2 << 20, 22 << 20},
	} {
		conns := make([]*quic.Conn, c.connections)
		taken := make([]int, c.connections)
		held := c.victim.heldBytes(func() {
			var attackers sync.WaitGroup
			for i := range conns {
				attackers.Go(func() {
					var err error
					if conns[i], taken[i], err = c.victim.leaveGap(net.IPv4(127, 252, 0, 1), c.protocol, c.earnBytes); err != nil {
						t.Log(err)
					}
				})
			}
			attackers.Wait()
		})
		// A connection that has ended has left its share of the network's bytes to the others.
		open, behindGaps := 0, 0
		for i, conn := range conns {
			if conn != nil && conn.Context().Err() == nil {
				open++
				behindGaps += taken[i]
			}
		}
		allowed := c.connections*c.eachBytes + c.networkBytes
		t.Logf("%v: %d connections have %d KiB behind gaps, of %d allowed, which holds %d MiB", c.victim, open, behindGaps>>10, allowed>>10, held>>20)
		switch {
		case slices.Max(taken) == 0:
			t.Error("no connection has left a gap")
		case behindGaps > allowed+open*unsentBytes, held > allowed*3/2+c.connections*connectionBytes+roundingBytes:
			t.Error("that is too much")
		}
	}
}
