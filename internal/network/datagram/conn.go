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
	// A tracker sends much more than a peer does, and has far more sessions to keep buffers for.
	requestWindowBytes = 48 << 10
	replyWindowBytes   = 160 << 10

	// maxUnsentBytes is how far the other end may fall behind before Write waits.
	maxUnsentBytes = 2 * replyWindowBytes
	// ackEvery is how many packets of a long reply go by between acknowledgements.
	ackEvery = 8
	// maxPushRepeats is how often a tracker repeats what it was not asked for. After that, the peer's next request fetches it.
	maxPushRepeats = 3
)

var (
	errForgotten = errors.New("the tracker has forgotten the session")
	errLeaseOver = errors.New("the peer has not renewed its lease")
)

// A Conn is either end of a session: a reliable stream of bytes in each direction. It implements [net.Conn].
type Conn struct {
	path path
	// isClient is set at the peer's end, which repeats itself until it is answered.
	isClient bool
	// closed is called by Close.
	closed func()

	mu         sync.Mutex
	seal, open sealer
	out        sender
	in         receiver
	// sent and newest are the numbers of the latest packet in each direction.
	sent, newest uint64
	// echoed is the number of the latest packet that the other end is known to have received.
	echoed uint64
	heard  time.Time

	roundTrip roundTrip
	timer     *time.Timer
	// due is when the timer is to act, or zero if nothing is awaited.
	due time.Time
	// timeouts counts the waits in vain since the other end was last heard.
	timeouts int
	// pushing means that a tracker has bytes on their way which answer no request.
	pushing bool

	parked parking
	// answering means that parked.respond is running, so what is written can leave with the acknowledgement.
	answering bool

	readDeadline, writeDeadline time.Time
	// changed is closed when a blocked call should look again. It is nil while none is blocked.
	changed chan struct{}
	err     error
}

// A path is how a Conn's packets leave.
type path struct {
	socket        Socket
	buffers       *sync.Pool // of *[maxPacketBytes]byte
	local, remote netip.AddrPort
	// control chooses the source address of each packet. It may be nil.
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

// A parking is a reader that waits without a goroutine.
type parking struct {
	respond func(request []byte) (used int, ok bool)
	resume  func()
}

// Park stands in for a reader that would block, and reports false if Read would not. Bytes are then handed to respond as
// they arrive, on the goroutine that reads the socket, so it must not block. Its writes do not, and they leave in the
// same packet as the acknowledgement.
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

// answer hands what has arrived to a parked reader. It lets go of the lock meanwhile.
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
	if !ok || len(c.in.unread) > 0 || c.err != nil {
		c.unpark()
	}
}

// receive takes a packet from the other end, which it overwrites.
func (c *Conn) receive(packet []byte, headerBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f, ok := c.open.open(packet, headerBytes); ok {
		c.handle(&f, numberOf(packet[:headerBytes]))
	}
}

// handle takes an authentic frame. The lock must be held.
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
	c.newest = max(c.newest, number)
	c.echoed = max(c.echoed, f.echo)
	c.heard = now
	c.timeouts = 0
	c.in.written = max(c.in.written, f.end)
	c.roundTrip.noteEcho(f.echo, now)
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

// transmit sends what the window allows, and at least one packet if atLeastOne is set. The first has the given flags.
func (c *Conn) transmit(first flags, atLeastOne bool, now time.Time) {
	c.pushing = c.pushing && len(c.out.queue) > 0
	for c.err == nil && (atLeastOne || c.out.ready()) {
		f := frame{flags: first}
		fillsGap := c.out.resendFirst
		f.offset, f.data = c.out.take()
		if len(f.data) > 0 && (fillsGap || c.wantsAck()) {
			f.flags |= flagAckNow
		}
		c.send(&f, now)
		first = 0
		atLeastOne = false
	}
	c.setTimer(now)
}

// wantsAck reports whether the segment that has just been taken should be acknowledged at once.
// The usual reply is not: the peer knows that it is due, and asks again if it does not come.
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
	_, _, _ = p.socket.WriteMsgUDPAddrPort(c.seal.seal(header, f), p.control, p.remote) // or it is lost
}

// awaitsPacket reports whether this end is to repeat itself if it hears nothing.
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
			c.timer = nil // an idle session keeps none
		}
		return
	}
	if !c.due.IsZero() {
		return
	}
	wait := c.roundTrip.timeout(c.timeouts)
	wait += rand.N(wait / 4) // or all the peers that one stall has held up would repeat themselves together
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
	if c.due.IsZero() || now.Before(c.due) { // the timer was changed as it fired
		return
	}
	c.due = time.Time{}
	c.timeouts++
	c.out.rewind()
	c.transmit(flagTimeout|flagAckNow, true, now)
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

// Write implements [net.Conn]. It queues all of b, once little enough is queued.
func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.err != nil || (len(c.out.queue) >= maxUnsentBytes && !c.answering) {
		if err := c.wait(c.writeDeadline); err != nil {
			return 0, err
		}
	}
	c.out.write(b)
	if c.answering {
		return len(b), nil
	}
	c.pushing = !c.isClient
	if c.timeouts == 0 { // an end that does not answer is sent only the repeats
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

// wait lets go of the lock until something has changed. It fails if the session has ended or the deadline has passed.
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

// end is called with the lock held. What has arrived can still be read.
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

// Remote is RemoteAddr as a value.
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
