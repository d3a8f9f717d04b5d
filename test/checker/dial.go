//go:build linux

package main

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// dialWithin is like net.DialTimeout, but has the kernel time the handshake. A deadline in this process would also pass while the
// checker is starved of processor time, and a node that had accepted at once would be blamed for that.
func dialWithin(network, addr string, limit time.Duration) (net.Conn, error) {
	var socket syscall.RawConn
	setLimit := func(limit time.Duration) error {
		var setErr error
		err := socket.Control(func(fd uintptr) {
			setErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
		return errors.Join(err, setErr)
	}
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		socket = c
		return setLimit(limit)
	}}
	conn, err := dialer.Dial(network, addr)
	if err != nil {
		return nil, err
	}
	if err := setLimit(0); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}
