package tracker

import (
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// claimTime is how long one network has to deliver its catalogue. By then the frame has been given up.
	claimTime = wire.Lease + wire.Silence
	// maxClaims bounds the memory of claims.
	maxClaims = 1024
)

// claims follows the networks in which a peer has said that it has a newer catalogue than the tracker. Such a claim is only a
// number, so each network is heard out once for each of the tracker's versions. Their catalogues may be holding each other up
// on the tracker's link, so each that is still owed gives all of them more time, and manyNetworks are heard for as long as they insist.
type claims struct {
	// version is the tracker's version, to which the claims apply.
	version uint64
	made    map[netip.Prefix]*claim
}

type claim struct {
	// version is the highest version that has been claimed.
	version uint64
	// firstAt is when the claim was made, and lastAt is when it was last repeated, as it is with each new session.
	firstAt, lastAt time.Time
	delivered       bool
}

// note records that a peer says that it has a newer version of the catalogue.
func (c *claims) note(now time.Time, subnet netip.Prefix, version uint64) {
	if c.made == nil {
		c.made = make(map[netip.Prefix]*claim)
	}
	if c.made[subnet] == nil && len(c.made) < maxClaims {
		c.made[subnet] = &claim{firstAt: now}
	}
	if made := c.made[subnet]; made != nil {
		made.version = max(made.version, version)
		made.lastAt = now
	}
}

// settle records that a peer has delivered a catalogue, whatever came of it.
func (c *claims) settle(subnet netip.Prefix) {
	if made := c.made[subnet]; made != nil {
		made.delivered = true
	}
}

// stand reports whether a catalogue that is newer than the given version may be on its way. It must be called at every tick.
func (c *claims) stand(now time.Time, version uint64) bool {
	insisting := 0
	var newestAt time.Time
	for subnet, made := range c.made {
		if made.version <= version || (version != c.version && made.delivered) {
			delete(c.made, subnet)
			continue
		}
		// A peer whose frame has been given up needs a while to come back with it.
		if made.delivered || now.Sub(made.lastAt) > 2*claimTime {
			continue
		}
		insisting++
		if made.firstAt.After(newestAt) {
			newestAt = made.firstAt
		}
	}
	c.version = version
	return insisting >= manyNetworks || now.Sub(newestAt) < time.Duration(insisting)*claimTime
}

// takeCatalogFrom takes a catalogue that a peer has sent, which settles its network's claim.
func takeCatalogFrom(t *Tracker, conn network.Conn, m *wire.Catalog) error {
	err := t.takeCatalog(m)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.certainty.claims.settle(conn.Subnet())
	return err
}

// noteStrangersClaim records the version that a refused peer says it has. A restored tracker refuses those whose invites it does
// not know yet. Anybody can be such a peer, so one is believed only until the tracker has first been sure.
func noteStrangersClaim(t *Tracker, conn network.Conn, version uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if version > t.state.CatalogVersion && !t.certainty.hasBeenSure {
		t.certainty.claims.note(time.Now(), conn.Subnet(), version)
	}
}
