//go:build !linux

package transport

import "net"

// newTCPAcks returns nil, because this system does not expose TCP's acknowledgements. Only TCP's
// own congestion control then limits a peer that lies to the governor.
func newTCPAcks(*net.TCPConn) ackSource { return nil }
