//go:build !linux

package transport

import "net"

// tolerateLoss does nothing: this system lets no program choose its congestion control.
func tolerateLoss(*net.TCPConn) {}

// leaveRateToGovernor does nothing, since only Linux sends over lanes.
func leaveRateToGovernor(*net.TCPConn) {}

func repeatSooner(*net.TCPConn) {}
