//go:build linux

package main

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestTheKernelTimesADialThatIsNotAccepted(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer listener.Close()
	socket, err := listener.SyscallConn()
	check(t, err)
	check(t, socket.Control(func(fd uintptr) { check(t, syscall.Listen(int(fd), 1)) }))
	for accepted := range 10 {
		conn, err := dialWithin("tcp", listener.Addr().String(), time.Second)
		if err != nil {
			if accepted == 0 || !errors.Is(err, syscall.ETIMEDOUT) {
				t.Errorf("after %d connections, a dial gave %v", accepted, err)
			}
			return
		}
		t.Cleanup(func() { conn.Close() })
	}
	t.Error("the listener's queue never filled")
}
