package httprange

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// detourTime is how long new connections take a detour after a silence.
	detourTime = 10 * time.Minute
	// otherAddressWait is how long the other addresses are tried in a silent one's place. They may be worse, as broken IPv6 is.
	otherAddressWait = 700 * time.Millisecond
	// maxSubstitutes limits how many addresses are remembered as dialled in place of others.
	maxSubstitutes = 256
	// smallSegmentBytes makes packets of at most 1,200 bytes, over IPv6 too.
	smallSegmentBytes = 1140
)

var errAvoided = errors.New("this address has lately been silent")

// A detour changes how connections are made after some have been accepted and then stayed silent. The path may be dropping large
// packets without saying so, or one of the server's addresses may be broken. It is safe for concurrent use.
type detour struct {
	mu sync.Mutex
	// silentAt has when each address, with its port, was last silent.
	silentAt map[string]time.Time
	// insteadOf has the silent address in whose place each other one was last dialled.
	insteadOf map[string]string
}

// noteDialled records an address that has been dialled in place of a silent one. That is empty if it has not.
func (d *detour) noteDialled(address, silent string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case silent == "":
		delete(d.insteadOf, address)
	case d.insteadOf == nil || len(d.insteadOf) > maxSubstitutes:
		d.insteadOf = map[string]string{address: silent}
	default:
		d.insteadOf[address] = silent
	}
}

// noteFault ends the detour that has led to an address, which has given an error or another file. A server that was only slow for
// a moment is better than that. It reports whether the address was such a substitute.
func (d *detour) noteFault(address string) (wasSubstitute bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	silent, wasSubstitute := d.insteadOf[address]
	delete(d.silentAt, silent)
	return wasSubstitute
}

// turnBack is like noteFault, for an address that may be nil. It also closes the idle connections, which may lead there.
func (c *Client) turnBack(address *string) (wasSubstitute bool) {
	c = cmp.Or(c.parent, c)
	if address == nil || !c.detour.noteFault(*address) {
		return false
	}
	c.Close()
	return true
}

func (d *detour) noteSilent(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for other, at := range d.silentAt {
		if time.Since(at) > detourTime {
			delete(d.silentAt, other)
		}
	}
	d.silentAt[address] = time.Now()
}

func (d *detour) wasSilent(address string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.silentAt[address]) < detourTime
}

// dial prefers those of a name's addresses that have not been silent. To any other it connects with small packets.
func (d *detour) dial(ctx context.Context, plain *net.Dialer, network, name string) (net.Conn, error) {
	dialWith := func(ctx context.Context, ifSilent func(address string, socket syscall.RawConn) error) (net.Conn, error) {
		dialer := *plain
		dialer.Control = func(network, address string, socket syscall.RawConn) (err error) {
			if plain.Control != nil {
				err = plain.Control(network, address, socket)
			}
			if err == nil && d.wasSilent(address) {
				err = ifSilent(address, socket)
			}
			return err
		}
		return dialer.DialContext(ctx, network, name)
	}
	var avoided atomic.Pointer[string]
	others, giveUp := context.WithCancel(ctx)
	defer giveUp()
	conn, err := dialWith(others, func(address string, _ syscall.RawConn) error {
		if avoided.CompareAndSwap(nil, &address) {
			time.AfterFunc(otherAddressWait, giveUp)
		}
		return errAvoided
	})
	if err != nil && avoided.Load() != nil {
		return dialWith(ctx, func(_ string, socket syscall.RawConn) error { limitSegments(socket, smallSegmentBytes); return nil })
	}
	if err == nil {
		d.noteDialled(conn.RemoteAddr().String(), *cmp.Or(avoided.Load(), new(string)))
	}
	return conn, err
}
