//go:build !linux

package transport

// newTCPAcks returns nil, because this system does not expose TCP's acknowledgements. Only TCP's
// own congestion control then limits a peer that lies to the governor.
func newTCPAcks(TCPConn) ackSource { return nil }

// tcpStateOf knows nothing on this system. So a node here reads from a lane, but never writes to one.
func tcpStateOf(TCPConn) tcpState { return tcpState{} }
