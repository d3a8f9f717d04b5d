//go:build !linux

package transport

import "net"

// newTCPAcks returns nil. Here only TCP's own congestion control limits a peer that lies to the governor.
func newTCPAcks(*net.TCPConn) ackSource { return nil }
