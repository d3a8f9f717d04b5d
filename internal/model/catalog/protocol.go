package catalog

// These are the limits of protocol 14, which also knows no batches of invites. Protocol 15 has raised them.
const (
	OlderMaxModels = 256
	OlderMaxBytes  = 1 << 20
	OlderMaxParts  = 1024
	// RoomyProtocol is the first version of the protocol without those limits.
	RoomyProtocol = 15
)

// NeedsProtocol returns the oldest version of the protocol with which a node can follow the swarm, or zero if any can.
func (c Catalog) NeedsProtocol() int {
	if len(c.Models)+len(c.Staged) > OlderMaxModels || c.isLong {
		return max(c.OldestProtocol, RoomyProtocol)
	}
	return c.OldestProtocol
}
