package network

import (
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// receiveWindowsFor returns the smallest QUIC flow-control windows that do not slow down a node of the given role.
func receiveWindowsFor(role wire.Role) transport.ReceiveWindows {
	switch role {
	// A seed receives only requests, on thousands of connections, so its QUIC flow-control windows are small.
	case wire.Seed:
		return transport.ReceiveWindows{InitialBytes: 32 << 10}
	// A tracker receives weights only to relay them, so its QUIC flow-control windows need only sustain 50 Mbit/s.
	case wire.Tracker:
		return transport.ReceiveWindows{InitialBytes: 64 << 10, GrowthBytes: 2 << 20, SubnetOf: SubnetOf}
	// A volunteer's initial QUIC flow-control window sustains 100 Mbit/s while a lost packet is resent, and may grow
	// to sustain a gigabit.
	default:
		return transport.ReceiveWindows{InitialBytes: 2 << 20, GrowthBytes: 22 << 20, SubnetOf: SubnetOf}
	}
}
