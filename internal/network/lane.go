package network

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
)

// laneDialer returns the way to give a QUIC stream a lane, which is a TCP connection that carries its weights while it is fast.
// It returns nil for a punched path, which only UDP can take.
func (h *Host) laneDialer(p *transport.Stream, path Path) transport.LaneDialer {
	if path == Punched {
		return nil
	}
	// The handshake has just proved that the peer is at this address. QUIC might later follow it to one that is not its own.
	addr := p.From()
	return func(ctx context.Context, token uint64) (*transport.Stream, error) {
		tcp, err := h.connector.dialTCP(ctx, p.Remote(), addr)
		if err != nil {
			return nil, err
		}
		return tcp, opening{Protocol: lane, Path: path, Token: token}.send(tcp)
	}
}

// volunteerLanes is how many lanes a volunteer may have beyond its connections. It is as many as QUIC's connections could have.
const volunteerLanes = 148

// bondLanesFor returns how many lanes a node's streams without UDP may have together. On a lossy path their rate is in proportion
// to that. They may take the places that its connections leave free, and no more if the owner has set the limit on those.
func bondLanesFor(maxConns, conns int, limitIsOwners bool) int {
	free := max(0, maxConns-conns)
	if limitIsOwners {
		return min(free, maxDescriptors/4)
	}
	return min(free+volunteerLanes*min(maxConns, volunteerConns)/volunteerConns, maxDescriptors/4)
}

// bondLanes returns how many lanes bonds may have beside the connections that there are now.
func (p *subnetQuota) bondLanes(limitIsOwners bool) int {
	return bondLanesFor(p.capacity, p.taken, limitIsOwners)
}

// sparesRouter reports whether the owner has lowered the limit on connections, as for a router that fails with many.
func (c Config) sparesRouter() bool { return c.MaxConns != 0 && c.MaxConns < volunteerConns }
