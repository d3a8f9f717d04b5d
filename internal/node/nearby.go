package node

import (
	"net"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/network/lan"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// findNearby starts the search for members on the LAN and at the hosts that the user has named. A private node uses only the
// latter: whoever shares its LAN can see who its user is, and would be asked for nearly every slice that a chat needs.
func (p *Peer) findNearby(standIns standin.Config) {
	// A chatter stays private for as long as it has private slices, whatever the settings say, so its donor keeps quiet as long.
	private := p.cfg.Private || (p.role == wire.Donor && p.cfg.SiblingDir != "" && HoldsPrivateSlices(p.cfg.SiblingDir))
	announces := p.cfg.LAN && !private && slices.ContainsFunc(p.metadata.Trackers(), isOffThisMachine)
	if !private && p.role == wire.Chatter {
		standin.ServeNearby(p.ctx, standIns)
	}
	if !announces && len(p.cfg.NamedPeers) == 0 {
		return
	}
	p.host.FindNearby(lan.Config{Swarm: p.cfg.Invite.Root, Key: p.key, Quiet: !announces, Named: p.cfg.NamedPeers})
	if p.role != wire.Seed {
		p.tasks.Go(func() { standin.FollowNearby(p.ctx, standIns) })
	}
}

// isOffThisMachine reports whether a tracker has an address other than a loopback one. If none has, no other machine can be a member.
func isOffThisMachine(tracker wire.Peer) bool {
	return slices.ContainsFunc(tracker.Addrs, func(addr string) bool {
		host, _, _ := net.SplitHostPort(addr)
		return host != "localhost" && !net.ParseIP(host).IsLoopback()
	})
}
