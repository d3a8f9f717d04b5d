//go:build linux

package link

import (
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// lowWaterBytes is how much must lie in a socket before it wakes its
// process. A socket's first buffer holds it without growing.
const lowWaterBytes = 32 << 10

// lowWater stops a socket from waking its process for bytes that are not yet
// due, which would double the wake-ups. It raises the socket's low-water mark,
// which silences the poller but lets a read take whatever is there.
type lowWater struct {
	socket *net.TCPConn

	mu      sync.Mutex
	reading bool
	lifted  bool
}

func newLowWater(socket *net.TCPConn) *lowWater {
	w := &lowWater{socket: socket}
	w.setMark(lowWaterBytes)
	return w
}

// read reads bytes that are due from r, which reads the socket.
func (w *lowWater) read(r io.Reader, due []byte) (int, error) {
	w.mu.Lock()
	w.reading = true
	w.mu.Unlock()

	// Now and then bytes are due before they are there, and the read must be
	// woken after all. A node has one processor, so this goroutine runs when
	// the read blocks or is over; unlike a timer, it never wakes the process.
	go w.lift()
	n, err := r.Read(due)

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lifted {
		w.setMark(lowWaterBytes)
	}
	w.reading = false
	w.lifted = false
	return n, err
}

func (w *lowWater) lift() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.reading && !w.lifted {
		w.lifted = true
		w.setMark(1)
	}
}

// setMark can fail only on a closed socket, which wakes nobody.
func (w *lowWater) setMark(bytes int) {
	if raw, err := w.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) })
	}
}
