package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/apernet/quic-go"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A birthday punch connects a node behind a cone NAT to one behind a symmetric NAT, whose port for it nobody can know.
// Both ends work in rounds, and stop when one of the symmetric end's ports is one that the cone end has guessed:
//
//	cone end (GuessPorts)                           symmetric end (DialBirthday)
//	knocks at 64 more ports   --x                   opens 64 more sockets
//	                          <------------------   sends the token from every socket
//	echoes the first token    ------------------>
//	                          <------------------   dials QUIC from the socket that got the echo
//
// The ports that are guessed may be strangers', behind the same carrier. So the knocks have a hop limit
// with which they open the sender's own NAT, and are forwarded by no router after it.
// Against random ports, 64% of punches have worked after four rounds, and 95% after seven.
const (
	// BirthdayRounds is the most rounds that a birthday punch takes.
	BirthdayRounds = 7
	// birthdayRoundTime is longer than most round trips, so that few rounds begin after the one that has worked.
	birthdayRoundTime = 200 * time.Millisecond

	// EntriesPerRound is how many entries a round takes in each end's NAT. The chance of a hit goes by the product of
	// the two numbers, so equal ones need the smallest tables.
	EntriesPerRound = 64

	// guessStride is the distance between guessed ports. It is odd, since some NATs use only every second port.
	guessStride = 7
	// minNATPort is the lowest port that a NAT gives to a socket that has no privileged one.
	minNATPort = 1024

	guessHopLimit = 2

	// A token's packet holds tokenMark, which no other packet begins with, and then the token.
	tokenMark        = 5
	tokenPacketBytes = 1 + 8
)

var errNoPortsMet = errors.New("none of the ports that were guessed was one that the symmetric NAT had chosen")

// A Birthday is what the two ends of a birthday punch have agreed on.
type Birthday struct {
	Token uint64
	// Addr is the other end's UDP address, as a tracker has observed it.
	Addr netip.AddrPort
	// AllowRound is asked before each round that adds entries to the NAT's table.
	AllowRound func() bool
}

func (b Birthday) tokenPacket() []byte {
	return binary.BigEndian.AppendUint64([]byte{tokenMark}, b.Token)
}

// rounds calls round for each round of the punch, and waits after each, until ctx ends. The
// last calls may add no entries: they only leave time for the other end, which began later.
func (b Birthday) rounds(ctx context.Context, round func(number int, mayAdd bool)) {
	const spareRounds = 2
	for number := 0; number < BirthdayRounds+spareRounds && ctx.Err() == nil; number++ {
		round(number, number < BirthdayRounds && b.AllowRound())
		ctxtime.Sleep(ctx, birthdayRoundTime)
	}
}

// guessedPort returns a punch's nth guess. The guesses go outward from the observed port. That is as good as any order
// against random ports, and is soon right if a NAT counts upward, or gives each home a block of ports.
func guessedPort(observed uint16, n int) uint16 {
	const ports = 1<<16 - minNATPort
	offset := (n/2 + 1) * guessStride
	if n%2 == 1 {
		offset = ports - offset
	}
	return uint16(minNATPort + (ports+int(observed)-minNATPort+offset)%ports)
}

// An expectedToken is the punch of which this node is the cone end.
type expectedToken struct {
	packet []byte
	from   netip.Addr
	heard  func()
}

// GuessPorts is the cone end of a birthday punch. It returns once the other end's token has come, which that end follows with a dial.
// A node can be the cone end of one punch at a time, and only if CanLimitHops.
func (s *Sockets) GuessPorts(ctx context.Context, b Birthday) error {
	ctx, end, err := s.beginDial(ctx)
	if err != nil {
		return err
	}
	defer end()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	errHeard := errors.New("the token has come")
	s.expectedToken.Store(&expectedToken{packet: b.tokenPacket(), from: b.Addr.Addr(), heard: func() { stop(errHeard) }})
	defer s.expectedToken.Store(nil)

	control := hopLimitControl(guessHopLimit)
	b.rounds(ctx, func(number int, mayAdd bool) {
		for i := 0; mayAdd && i < EntriesPerRound; i++ {
			port := guessedPort(b.Addr.Port(), number*EntriesPerRound+i)
			// A knock that cannot be sent is only a guess less.
			_, _, _ = s.socket.WriteMsgUDPAddrPort([]byte{0}, control, netip.AddrPortFrom(b.Addr.Addr(), port))
		}
	})
	if !errors.Is(context.Cause(ctx), errHeard) {
		return errNoPortsMet
	}
	return nil
}

// takeToken reports whether a packet is the token that this node expects, and if so echoes it, twice in case one is lost.
func (s *Sockets) takeToken(packet []byte, from netip.AddrPort) bool {
	want := s.expectedToken.Load()
	if want == nil || from.Addr() != want.from || !slices.Equal(packet, want.packet) {
		return false
	}
	for range 2 {
		// If no echo can be sent, the other end's dial never comes.
		_, _, _ = s.socket.WriteMsgUDPAddrPort(want.packet, nil, from)
	}
	want.heard()
	return true
}

// DialBirthday is the symmetric end of a birthday punch with the peer id. The stream has a socket of its own, which accepts nobody.
func (s *Sockets) DialBirthday(ctx context.Context, id wire.PeerID, b Birthday) (*Stream, error) {
	conn, err := s.findEcho(ctx, b)
	if err != nil {
		return nil, err
	}
	system, err := newUDPSocket(conn)
	if err != nil {
		return nil, err
	}
	takesNothing := func(_, _ []byte, _ netip.AddrPort) bool { return false }
	socket := &batchingSocket{udpSocket: system, meter: &s.meter, take: takesNothing, probed: s.receiveProbe}
	endpoint := &quic.Transport{Conn: socket, ConnectionIDLength: connIDBytes}
	// Nothing is left to deliver when the endpoint is closed, so errors change nothing.
	closeEndpoint := func() { _, _ = endpoint.Close(), socket.Close() }
	// A pause must silence the handshake before it returns, as it does on the main socket.
	forget := s.onPause(func() { _ = socket.Close() })
	p, err := s.dialQUICFrom(ctx, endpoint, socket, id, b.Addr)
	forget()
	if err != nil {
		closeEndpoint()
		return nil, err
	}
	context.AfterFunc(p.quic.raw.Context(), closeEndpoint)
	return p, nil
}

// findEcho sends the token from ever more sockets, and returns the first on which it comes back.
func (s *Sockets) findEcho(ctx context.Context, b Birthday) (*net.UDPConn, error) {
	ctx, end, err := s.beginDial(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	token := b.tokenPacket()
	var conns []*net.UDPConn
	var readers sync.WaitGroup
	var winner *net.UDPConn
	var won sync.Once
	// sending is held while tokens leave, so that none does after a pause has returned.
	var sending sync.Mutex
	defer s.onPause(func() {
		sending.Lock()
		defer sending.Unlock()
		end()
	})()

	b.rounds(ctx, func(_ int, mayAdd bool) {
		for i := 0; mayAdd && i < EntriesPerRound; i++ {
			conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.addr.Addr(), 0)))
			if err != nil {
				break
			}
			conns = append(conns, conn)
			readers.Go(func() {
				if awaitEcho(conn, token, b.Addr) {
					won.Do(func() { winner = conn })
					end()
				}
			})
		}
		sending.Lock()
		defer sending.Unlock()
		for i := 0; i < len(conns) && ctx.Err() == nil; i++ {
			// A token that cannot be sent is only a chance less.
			n, _ := conns[i].WriteToUDPAddrPort(token, b.Addr)
			s.meter.sentUDP(n, b.Addr.Addr())
		}
	})
	won.Do(func() {})
	for _, conn := range conns {
		if conn != winner {
			_ = conn.Close()
		}
	}
	readers.Wait()
	if winner == nil {
		return nil, errNoPortsMet
	}
	return winner, nil
}

// awaitEcho reports whether a token has come back from an address before conn was closed.
func awaitEcho(conn *net.UDPConn, token []byte, want netip.AddrPort) bool {
	var packet [tokenPacketBytes + 1]byte
	for {
		n, from, err := conn.ReadFromUDPAddrPort(packet[:])
		if errors.Is(err, net.ErrClosed) {
			return false
		}
		if netip.AddrPortFrom(from.Addr().Unmap(), from.Port()) == want && slices.Equal(packet[:n], token) {
			return true
		}
	}
}
