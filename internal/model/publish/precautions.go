package publish

import (
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// precautions are the bans and limits on trust that the operator has asked for in a restored folder, before it had heard
// from the swarm. Comparing catalogues cannot show one that the backup had already, or that the swarm made and then undid.
type precautions struct {
	BannedPeers    []wire.PeerID  `json:"banned_peers,omitempty"`
	BannedNetworks []netip.Prefix `json:"banned_networks,omitempty"`
	Enrolled       []catalog.Key  `json:"enrolled,omitempty"`
	// RevokedDonors holds the keys of donors' ids. It is revokeAgain that keeps them shut out, and not addTo.
	RevokedDonors []catalog.Key `json:"revoked_donors,omitempty"`
	// Publishers has the patterns that each of these invites was last given. It may publish under no others.
	Publishers map[catalog.Key]string `json:"publishers,omitempty"`
	// Distrusts means that the operator has stopped trusting every donor.
	Distrusts bool `json:"distrusts,omitempty"`
}

// keepThoseIn forgets the precautions that c has undone.
func (p *precautions) keepThoseIn(c catalog.Catalog) {
	p.BannedPeers = without(p.BannedPeers, without(p.BannedPeers, c.BannedPeers...)...)
	p.BannedNetworks = without(p.BannedNetworks, without(p.BannedNetworks, c.BannedNetworks...)...)
	p.Enrolled = without(p.Enrolled, without(p.Enrolled, c.Enrolled...)...)
	p.Distrusts = p.Distrusts && !c.TrustsEveryone
}

// addTo returns c with the precautions.
func (p *precautions) addTo(c catalog.Catalog) catalog.Catalog {
	c.BannedPeers = union(slices.Clip(c.BannedPeers), slices.DeleteFunc(slices.Clone(p.BannedPeers), c.IsOperator)...)
	c.BannedNetworks = union(slices.Clip(c.BannedNetworks), p.BannedNetworks...)
	c.Enrolled = union(slices.Clip(c.Enrolled), without(p.Enrolled, without(p.Enrolled, c.Invites...)...)...)
	c.Publishers = maps.Clone(c.Publishers)
	for key, patterns := range p.Publishers {
		allowed := strings.Fields(c.Publishers[key])
		if kept := without(allowed, without(allowed, strings.Fields(patterns)...)...); len(kept) > 0 {
			c.Publishers[key] = strings.Join(kept, " ")
		} else {
			delete(c.Publishers, key)
		}
	}
	c.TrustsEveryone = c.TrustsEveryone && !p.Distrusts
	return c
}

// areIn reports whether c has all the precautions.
func (p *precautions) areIn(c catalog.Catalog) bool { return len(changes(c, p.addTo(c))) == 0 }
