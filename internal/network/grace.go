package network

import "time"

// dialTrips is how many round trips a dial may take.
const dialTrips = 3

// SetGrace tells the Host how much longer a round trip may take because the node is short of CPU.
func (h *Host) SetGrace(grace time.Duration) { h.connector.grace.Store(int64(grace)) }

// withGrace lengthens one of a dial's waits. Otherwise a node that is late would begin a second
// handshake beside each slow one, give both up just before they end, and begin again.
func (cn *connector) withGrace(wait time.Duration) time.Duration {
	return wait + dialTrips*time.Duration(cn.grace.Load())
}
