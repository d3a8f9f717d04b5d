package network

import (
	"context"
	"time"

	"github.com/libp2p/go-libp2p/p2p/net/nat"
)

// How often to look for a router that maps ports, and at a mapping once it is made.
const (
	discoverEvery     = 10 * time.Minute
	checkMappingEvery = 10 * time.Second
)

// mapPort asks the router, by UPnP or NAT-PMP, to forward a port to us, and keeps
// asking. It is started only once a tracker has found a NAT in the way.
func (h *Host) mapPort() {
	for h.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(h.ctx, nat.DiscoveryTimeout)
		router, err := nat.DiscoverNAT(ctx)
		cancel()
		if err != nil {
			h.log.Debug("no router maps ports", "err", err)
			sleep(h.ctx, discoverEvery)
			continue
		}
		h.keepMapping(router)
		_ = router.Close() // removes the mapping, which would lapse anyway
	}
}

// keepMapping tells the trackers which port to try, until the mapping is lost. Only
// TCP is mapped: a router may choose another port for UDP, and a peer has but one.
func (h *Host) keepMapping(router *nat.NAT) {
	own := int(h.Port())
	if router.AddMapping(h.ctx, "tcp", own) != nil {
		return
	}
	var mapped uint16
	for ; h.ctx.Err() == nil; sleep(h.ctx, checkMappingEvery) {
		outer, ok := router.GetMapping("tcp", own)
		switch {
		case !ok && mapped != 0:
			h.setPort(h.Port())
			return // perhaps there is another router now
		case ok && outer.Port() != mapped:
			mapped = outer.Port()
			h.setPort(mapped)
		}
	}
}

// setPort asks the trackers for a new verdict, on a port that was not open before.
func (h *Host) setPort(port uint16) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.port = port
	for _, s := range h.sessions {
		if s.line != nil {
			s.line.send(h.registration())
		}
	}
}
