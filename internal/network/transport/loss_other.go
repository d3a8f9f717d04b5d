//go:build !linux

package transport

// tolerateLoss does nothing: this system lets no program choose its congestion control.
func tolerateLoss(TCPConn) {}

// leaveRateToGovernor does nothing, since only Linux sends over lanes.
func leaveRateToGovernor(TCPConn) {}

func repeatSooner(TCPConn) {}
