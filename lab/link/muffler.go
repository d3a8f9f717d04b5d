//go:build linux

package link

import (
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// muffledBytes is how much must lie in a muffled socket before it wakes its
// process. A socket's first buffer holds it without growing.
const muffledBytes = 32 << 10

// muffler stops a socket from waking its process for bytes that are not yet
// due, which would double the wake-ups. It raises the socket's low-water mark,
// which silences the poller but lets a read take whatever is there.
type muffler struct {
	socket *net.TCPConn

	mu      sync.Mutex
	reading bool
	lifted  bool
}

func newMuffler(socket *net.TCPConn) *muffler {
	m := &muffler{socket: socket}
	m.setLowWater(muffledBytes)
	return m
}

// read reads bytes that are due from r, which reads the socket.
func (m *muffler) read(r io.Reader, due []byte) (int, error) {
	m.mu.Lock()
	m.reading = true
	m.mu.Unlock()

	// Now and then bytes are due before they are there, and the read must be
	// woken after all. A node has one processor, so this goroutine runs when
	// the read blocks or is over; unlike a timer, it never wakes the process.
	go m.lift()
	n, err := r.Read(due)

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lifted {
		m.setLowWater(muffledBytes)
	}
	m.reading, m.lifted = false, false
	return n, err
}

func (m *muffler) lift() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.reading && !m.lifted {
		m.lifted = true
		m.setLowWater(1)
	}
}

// setLowWater can fail only on a closed socket, which needs no muffling.
func (m *muffler) setLowWater(bytes int) {
	if raw, err := m.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
	}
}
