//go:build linux

package link

import (
	"errors"
	"os"
	"time"
)

// waiter is where a Read or a Write blocks.
type waiter struct {
	wake     chan struct{}
	deadline time.Time
	// timer wakes the blocked call at its deadline.
	timer *time.Timer
}

func (w *waiter) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *waiter) setDeadline(t time.Time) {
	w.deadline = t
	switch {
	case w.timer == nil && t.IsZero():
	case w.timer == nil:
		w.timer = time.AfterFunc(time.Until(t), w.signal)
	case t.IsZero():
		w.timer.Stop()
	default:
		w.timer.Reset(time.Until(t))
	}
}

// wait lets go of c.mu until something may have changed, unless the deadline has passed.
func (c *conn) wait(w *waiter) error {
	if !w.deadline.IsZero() && !time.Now().Before(w.deadline) {
		return os.ErrDeadlineExceeded
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	<-w.wake
	return nil
}

// SetDeadline implements [network.Conn].
func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements [network.Conn].
func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reader.setDeadline(t)
	if c.ahead == nil {
		_ = c.Conn.SetReadDeadline(t) // An error here would reveal a death that the emulation hides.
	}
	return nil
}

// SetWriteDeadline implements [network.Conn].
func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writer.setDeadline(t)
	_ = c.Conn.SetWriteDeadline(t) // An error here would reveal a death that the emulation hides.
	return nil
}
