package network

import "time"

// dialTrips is how many round trips a dial may take.
const dialTrips = 3

// SetGrace tells the Host how much longer a round trip may take because the node is short of CPU.
func (h *Host) SetGrace(grace time.Duration) { h.connector.grace.Store(int64(grace)) }

// withGrace lengthens a dial's timeout while the node is short of CPU. Otherwise such a node would start a second
// handshake beside each slow one, give up on both just before they finish, and start again.
func (cn *connector) withGrace(wait time.Duration) time.Duration {
	return wait + dialTrips*time.Duration(cn.grace.Load())
}
