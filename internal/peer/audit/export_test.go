package audit

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// ServeWithNoRefill is like Serve, but gives each network some readings once. Each peer is in a network of its own.
func ServeWithNoRefill(host *network.Host, meta *metadata.Store, holdings store.Reader, readings int) {
	never := func(manifest.Hash) bool { return false }
	p := newProver(host, meta, holdings, Node{Keeper: func() bool { return false }, Deleting: never})
	p.allowances = p.allowances[:1]
	p.allowances[0].reads = network.NewSubnetLimiter(0, readings)
	host.Handle(network.Proof, func(conn network.Conn) {
		if conn.Remote() == meta.Trackers()[0].ID {
			conn.Close()
			return
		}
		p.serve(ownNetwork{conn})
	})
}

type ownNetwork struct{ network.Conn }

func (c ownNetwork) Subnet() netip.Prefix {
	id := c.Remote()
	return netip.PrefixFrom(netip.AddrFrom16([16]byte(id[:16])), 128)
}

// StrangersReadings returns how many slices a new prover on host would read for one untrusted network, if no time passed.
func StrangersReadings(t *testing.T, host *network.Host) (readings int) {
	synctest.Test(t, func(*testing.T) {
		p := newProver(host, nil, nil, Node{})
		for readings < 1<<16 && spend(p.allowances[:1], netip.MustParsePrefix("198.51.100.0/24")) != nil {
			readings++
		}
	})
	return readings
}
