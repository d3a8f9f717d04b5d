package datagram

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
)

const (
	// requestWindowBytes is smaller than replyWindowBytes because peers send less than trackers
	// do, and a tracker must buffer requests for very many sessions.
	requestWindowBytes = 48 << 10
	replyWindowBytes   = 160 << 10

	// maxUnsentBytes is how many unacknowledged bytes may be queued before Write blocks.
	maxUnsentBytes = 2 * replyWindowBytes
	// ackEvery is how many packets of a long reply go by between acknowledgements.
	ackEvery = 8
	// maxPushRepeats is how many times a tracker retransmits data that answers no
	// request. After that, the peer's next request fetches it.
	maxPushRepeats = 3
)

var (
	errForgotten = errors.New("the tracker no longer has this session; it may have restarted")
	errLeaseOver = errors.New("the other end has been silent for so long that the session has expired")
)

// A Conn is either end of a session: a reliable stream of bytes in each direction. It implements [net.Conn].
type Conn struct {
	path path
	// isClient is true at the peer's end of the session, which retransmits until it is answered.
	isClient bool
	// closed is a function that Close calls, to unregister the session.
	closed func()

	mu         sync.Mutex
	seal, open sealer
	out        sender
	in         receiver
	// sent is the number of the latest packet sent, and newest is the highest number received.
	sent, newest uint64
	// echoed is the number of the latest packet that the other end is known to have received.
	echoed uint64
	heard  time.Time
	loss   lossMeter

	roundTrip roundTrip
	timer     *time.Timer
	// due is when the retransmission timer expires, or zero if no packet is awaited.
	due time.Time
	// timeouts counts the retransmission timeouts since the other end was last heard from.
	timeouts int
	// pushing means that a tracker has unacknowledged data in flight that answers no request.
	pushing bool

	// meter, if set, is told the size of each packet that is sent, and of each new and authentic one that arrives.
	meter func(sentBytes, receivedBytes int)

	parked parking
	// answering means that the callback of a waiting reader (parked.respond) is running. What it writes is then sent in
	// the same packet as the acknowledgement.
	answering bool

	readDeadline, writeDeadline time.Time
	// changed is closed to wake blocked reads and writes. It is nil while none is blocked.
	changed chan struct{}
	err     error
}

// A path holds the socket, the addresses and the header with which a Conn sends its packets.
type path struct {
	socket Socket
	// buffers is a pool of *[maxPacketBytes]byte.
	buffers       *sync.Pool
	local, remote netip.AddrPort
	// control is the socket control message that sets each packet's source address. It may be nil.
	control []byte
	// prefix is a packet's header, up to its number.
	prefix []byte
}

func newBuffers() *sync.Pool {
	return &sync.Pool{New: func() any { return new([maxPacketBytes]byte) }}
}

func newConn(p path, isClient bool, s secret, c cookie) *Conn {
	conn := &Conn{path: p, isClient: isClient, closed: func() {}, heard: time.Now()}
	conn.out.segmentBytes = maxFrameBytes - len(p.prefix) - numberBytes - frameHeaderBytes
	if isClient {
		conn.seal, conn.open = newSealers(s, c)
		conn.out.maxWindowBytes = requestWindowBytes
		conn.in.maxBufferBytes = 2 * replyWindowBytes
	} else {
		conn.open, conn.seal = newSealers(s, c)
		conn.out.maxWindowBytes = replyWindowBytes
		conn.in.maxBufferBytes = 2 * requestWindowBytes
	}
	return conn
}

// A parking holds the callbacks of a reader that waits for data without a goroutine; see Conn.Park.
type parking struct {
	respond func(request []byte) (used int, ok bool)
	resume  func()
}

// Park lets the caller wait for data without keeping a goroutine blocked in Read. It reports false if Read would return
// at once. Otherwise bytes are passed to respond as they arrive, on the goroutine that reads the socket, so respond
// must not block. Its writes never block, and are sent with the acknowledgement.
//
// When respond leaves some bytes unused or is not ok, or the session ends, resume is called in a new goroutine.
func (c *Conn) Park(respond func(request []byte) (used int, ok bool), resume func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.in.unread) > 0 || c.err != nil {
		return false
	}
	c.parked = parking{respond, resume}
	return true
}

func (c *Conn) unpark() {
	if resume := c.parked.resume; resume != nil && !c.answering {
		c.parked = parking{}
		go resume()
	}
}

// answer passes the bytes that have arrived to the callback of a reader that is waiting without a goroutine (see Park).
// It releases the lock while the callback runs.
func (c *Conn) answer() {
	respond := c.parked.respond
	if respond == nil || len(c.in.unread) == 0 {
		return
	}
	ok := len(c.out.queue) < maxUnsentBytes
	if ok {
		request := c.in.unread
		c.answering = true
		c.mu.Unlock()
		var used int
		used, ok = respond(request)
		c.mu.Lock()
		c.answering = false
		c.in.consume(used)
	}
	needsGoroutine := !ok || len(c.in.unread) > 0
	if needsGoroutine || c.err != nil {
		c.unpark()
	}
}

// receive decrypts a packet from the other end in place, and handles it if it is authentic.
func (c *Conn) receive(packet []byte, headerBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f, ok := c.open.open(packet, headerBytes); ok {
		if c.meter != nil && numberOf(packet[:headerBytes]) > c.newest {
			c.meter(0, len(packet))
		}
		c.handle(&f, numberOf(packet[:headerBytes]))
	}
}

// handle applies a frame that has been decrypted and authenticated. The lock must be held.
func (c *Conn) handle(f *frame, number uint64) {
	if c.err != nil {
		return
	}
	progressed := c.in.add(f.offset, f.data)
	// An old packet may be a replay. Its bytes may fill a gap, but otherwise it has no effect.
	if number <= c.newest && !progressed {
		return
	}
	now := time.Now()
	if number > c.newest {
		c.loss.note(number - c.newest - 1)
		c.newest = number
	}
	c.echoed = max(c.echoed, f.echo)
	c.heard = now
	c.timeouts = 0
	c.in.written = max(c.in.written, f.end)
	if c.roundTrip.noteEcho(f.echo, now) > maxQueueDelay {
		c.out.endSlowStart()
	}
	if c.out.acknowledge(f.ack) || progressed {
		c.due = time.Time{}
	}
	switch {
	case f.has(flagClosed):
		c.end(io.EOF)
		return
	case f.has(flagTimeout):
		c.out.rewind()
	case f.has(flagGap) && f.ack == c.out.acked:
		c.out.fillGap()
	}

	var reply flags
	if c.in.newGap(f.offset) {
		reply = flagGap
	}
	c.answer()
	c.wake()
	c.transmit(reply, f.has(flagAckNow) || reply != 0, now)
}

// transmit sends as much as the window allows, and at least one packet if
// atLeastOne is set. The first packet gets the given flags.
func (c *Conn) transmit(first flags, atLeastOne bool, now time.Time) {
	c.pushing = c.pushing && len(c.out.queue) > 0
	hasMoreToSend := func() bool { return atLeastOne || c.out.ready() }
	for c.err == nil && hasMoreToSend() {
		f := frame{flags: first}
		fillsGap := c.out.resendFirst
		f.offset, f.data = c.out.take()
		needsAckNow := len(f.data) > 0 && (fillsGap || c.wantsAck())
		if needsAckNow {
			f.flags |= flagAckNow
		}
		c.send(&f, now)
		first = 0
		atLeastOne = false
	}
	c.setTimer(now)
}

// wantsAck reports whether the segment just taken should ask for an immediate acknowledgement. An ordinary
// reply does not, because the peer is expecting it and asks again if it does not come.
func (c *Conn) wantsAck() bool {
	endsBurst := !c.out.ready()
	if c.isClient || c.out.windowLimited() {
		return endsBurst || c.sent%ackEvery == 0
	}
	return c.pushing && endsBurst
}

func (c *Conn) send(f *frame, now time.Time) {
	c.sent++
	f.echo = c.newest
	f.ack = c.in.received
	f.end = c.out.end()
	if f.has(flagAckNow) {
		c.roundTrip.noteSent(c.sent, now)
	}
	p := &c.path
	buffer := p.buffers.Get().(*[maxPacketBytes]byte)
	defer p.buffers.Put(buffer)
	header := binary.BigEndian.AppendUint64(append(buffer[:0], p.prefix...), c.sent)
	// A packet that cannot be sent is treated as lost, and retransmitted.
	n, _, _ := p.socket.WriteMsgUDPAddrPort(c.seal.seal(header, f), p.control, p.remote)
	if c.meter != nil {
		c.meter(n, 0)
	}
}

// BufferedBytes returns about how much memory the session's queues take.
func (c *Conn) BufferedBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.out.queue) + len(c.in.unread) + len(c.in.early)*maxPacketBytes
}

// SetMeter has the session's packets counted from now on. The function must not block.
func (c *Conn) SetMeter(meter func(sentBytes, receivedBytes int)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meter = meter
}

// awaitsPacket reports whether this end should retransmit if it hears nothing.
func (c *Conn) awaitsPacket() bool {
	if c.isClient {
		return len(c.out.queue) > 0 || c.in.received < c.in.written
	}
	return c.pushing && c.timeouts < maxPushRepeats
}

func (c *Conn) setTimer(now time.Time) {
	if c.err != nil || !c.awaitsPacket() {
		c.due = time.Time{}
		if c.timer != nil {
			c.timer.Stop()
			// Drop the timer, so that an idle session uses less memory.
			c.timer = nil
		}
		return
	}
	if !c.due.IsZero() {
		return
	}
	wait := c.roundTrip.timeout(c.timeouts)
	// Add jitter, or all the peers that one stall has held up would retransmit together.
	wait += rand.N(wait / 4)
	c.due = now.Add(wait)
	if c.timer == nil {
		c.timer = time.AfterFunc(wait, c.timeOut)
	} else {
		c.timer.Reset(wait)
	}
}

func (c *Conn) timeOut() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	// The retransmission timer was stopped or reset just as it fired, so this firing is ignored.
	if c.due.IsZero() || now.Before(c.due) {
		return
	}
	c.due = time.Time{}
	c.timeouts++
	c.out.rewind()
	c.transmit(flagTimeout|flagAckNow, true, now)
}

// repeat retransmits now, if the timer has expired since the other end was last heard from. The timer runs on as it was.
func (c *Conn) repeat() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil && c.timeouts > 0 {
		c.out.rewind()
		c.transmit(flagTimeout|flagAckNow, true, time.Now())
	}
}

// Read implements [net.Conn].
func (c *Conn) Read(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.in.unread) == 0 {
		if err := c.wait(c.readDeadline); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.in.unread)
	c.in.consume(n)
	return n, nil
}

// Write implements [net.Conn]. It waits until the send queue is short enough, and then queues all of b.
func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	queueIsFull := func() bool { return len(c.out.queue) >= maxUnsentBytes && !c.answering }
	for c.err != nil || queueIsFull() {
		if err := c.wait(c.writeDeadline); err != nil {
			return 0, err
		}
	}
	c.out.write(b)
	if c.answering {
		return len(b), nil
	}
	c.pushing = !c.isClient
	// After a retransmission timeout, send no new data, but only retransmissions, until the other end answers again.
	if c.timeouts == 0 {
		c.transmit(0, false, time.Now())
	}
	return len(b), nil
}

// Flush waits until all that has been written has arrived, or the deadline has passed.
func (c *Conn) Flush(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.out.queue) > 0 {
		c.pushing = !c.isClient
		c.transmit(flagAckNow, true, time.Now())
	}
	for len(c.out.queue) > 0 {
		if err := c.wait(deadline); err != nil {
			return err
		}
	}
	return nil
}

// AwaitWindow waits until the congestion window covers all that has been written, or the deadline has passed.
func (c *Conn) AwaitWindow(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.out.windowLimited() {
		c.out.writerWaited = true
		if err := c.wait(deadline); err != nil {
			return err
		}
	}
	return nil
}

// PieceBytes returns how much a writer of bulk data should write next. Whatever it writes later has to wait for that, and on
// a crowded line a session may deliver only one segment in each round trip.
func (c *Conn) PieceBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.out.windowBytes/piecesPerWindow, c.out.segmentBytes)
}

// wait releases the lock until the session's state changes. It fails if the
// session has ended or the deadline has passed.
func (c *Conn) wait(deadline time.Time) error {
	if c.err != nil {
		return c.err
	}
	var expired <-chan time.Time
	if !deadline.IsZero() {
		left := time.Until(deadline)
		if left <= 0 {
			return os.ErrDeadlineExceeded
		}
		timer := time.NewTimer(left)
		defer timer.Stop()
		expired = timer.C
	}
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-changed:
	case <-expired:
	}
	return nil
}

func (c *Conn) wake() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// Close ends the session at once, and tells the other end so. What has not arrived there is lost.
func (c *Conn) Close() error {
	c.mu.Lock()
	if c.err == nil {
		c.send(&frame{flags: flagClosed, offset: c.out.next}, time.Now())
		c.end(net.ErrClosed)
	}
	c.mu.Unlock()
	c.closed()
	return nil
}

// end marks the session as ended by err. Data that has arrived can still be read. The lock must be held.
func (c *Conn) end(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	c.setTimer(time.Time{})
	c.wake()
	c.unpark()
}

// LocalAddr implements [net.Conn].
func (c *Conn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.path.local) }

// RemoteAddr implements [net.Conn]. A session never follows a peer to another address.
func (c *Conn) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(c.path.remote) }

// Remote returns the other end's address as a netip.AddrPort.
func (c *Conn) Remote() netip.AddrPort { return c.path.remote }

// SetDeadline implements [net.Conn].
func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements [net.Conn].
func (c *Conn) SetReadDeadline(t time.Time) error { return c.setDeadline(&c.readDeadline, t) }

// SetWriteDeadline implements [net.Conn].
func (c *Conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.writeDeadline, t) }

func (c *Conn) setDeadline(deadline *time.Time, t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	*deadline = t
	c.wake()
	return nil
}
