package network

import (
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// receiveWindowsFor returns the smallest windows that do not slow a role down.
func receiveWindowsFor(role wire.Role) transport.ReceiveWindows {
	switch role {
	case wire.Seed: // it receives only requests, on thousands of connections
		return transport.ReceiveWindows{InitialBytes: 32 << 10}
	case wire.Tracker: // it receives weights only to relay them, at 50 Mbit/s
		return transport.ReceiveWindows{InitialBytes: 64 << 10, GrowthBytes: 2 << 20, SubnetOf: SubnetOf}
	default: // 100 Mbit/s while a lost packet is sent again, and later a gigabit
		return transport.ReceiveWindows{InitialBytes: 2 << 20, GrowthBytes: 22 << 20, SubnetOf: SubnetOf}
	}
}
