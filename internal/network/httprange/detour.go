package httprange

import (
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
	dialWith := func(ctx context.Context, ifSilent func(syscall.RawConn) error) (net.Conn, error) {
		dialer := *plain
		dialer.Control = func(network, address string, socket syscall.RawConn) (err error) {
			if plain.Control != nil {
				err = plain.Control(network, address, socket)
			}
			if err == nil && d.wasSilent(address) {
				err = ifSilent(socket)
			}
			return err
		}
		return dialer.DialContext(ctx, network, name)
	}
	var avoided atomic.Bool
	others, giveUp := context.WithCancel(ctx)
	defer giveUp()
	conn, err := dialWith(others, func(syscall.RawConn) error {
		if !avoided.Swap(true) {
			time.AfterFunc(otherAddressWait, giveUp)
		}
		return errAvoided
	})
	if err != nil && avoided.Load() {
		return dialWith(ctx, func(socket syscall.RawConn) error { limitSegments(socket, smallSegmentBytes); return nil })
	}
	return conn, err
}
