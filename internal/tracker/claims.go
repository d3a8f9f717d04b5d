package tracker

import (
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// claimTime is for how long one network's claims are believed. Its catalogue must have arrived by then, or the frame is given up.
const claimTime = wire.Lease + wire.Silence

// claims follows the peers that say they have a newer catalogue than the tracker, and have yet to deliver it.
// Such a claim is only a number, so each network is heard out once for each of the tracker's versions. The word of
// manyNetworks stands for as long as they keep it up, since their catalogues may be holding each other up on the tracker's link.
type claims struct {
	// pending holds the sessions that have made a claim, with the version that each has named.
	pending map[*session]uint64
	// version is the tracker's version to which the fields below apply.
	version uint64
	// firstAt is when each network first made a claim. It has at most maxClaimingNetworks entries.
	firstAt map[netip.Prefix]time.Time
	// believedAt is when a claim was last believed.
	believedAt time.Time
}

// maxClaimingNetworks bounds the memory of claims. Further networks are believed only together with manyNetworks.
const maxClaimingNetworks = 1024

// note records that a peer says that it has a version of the catalogue.
func (c *claims) note(s *session, version uint64) {
	if c.pending == nil {
		c.pending = make(map[*session]uint64)
	}
	c.pending[s] = version
}

// settle records that a peer has delivered a catalogue, whatever came of it.
func (c *claims) settle(s *session) { delete(c.pending, s) }

// stand reports whether a catalogue that is newer than the given version may be on its way. It must be called at every tick.
func (c *claims) stand(now time.Time, version uint64) bool {
	if version != c.version || c.firstAt == nil {
		*c = claims{pending: c.pending, version: version, firstAt: make(map[netip.Prefix]time.Time)}
	}
	claiming := make(map[netip.Prefix]bool)
	for s, claimed := range c.pending {
		sending := now.Sub(s.progressAt) <= wire.Silence
		switch {
		case claimed <= version || !s.current:
			delete(c.pending, s)
		case s.inTouch(now) || sending:
			claiming[s.conn.Subnet()] = true
		}
	}
	for network := range claiming {
		if _, known := c.firstAt[network]; !known && len(c.firstAt) < maxClaimingNetworks {
			c.firstAt[network] = now
		}
		if len(claiming) >= manyNetworks || now.Sub(c.firstAt[network]) < claimTime {
			c.believedAt = now
		}
	}
	// A peer whose session has failed under a long catalogue comes back with it.
	return now.Sub(c.believedAt) < wire.Silence
}
