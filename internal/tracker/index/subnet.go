package index

import "net/netip"

// subnet is what the live peers of one network have in common. Identities are free and
// addresses are not, so a network gains no influence by using more names.
type subnet struct {
	peers   int
	uplinks logMean // that its peers say they have measured

	// Scratch space for counting its peers in one pass over a list.
	pass uint64
	met  int
}

// meet counts one more of the subnet's peers in a pass, and returns how many came before it.
func (n *subnet) meet(pass uint64) (before int) {
	if n.pass != pass {
		n.pass, n.met = pass, 0
	}
	n.met++
	return n.met - 1
}

// newPass returns a number that no earlier pass has had.
func (x *Index) newPass() uint64 {
	x.passes++
	return x.passes
}

// A subnetTable has an entry for each network that has a live peer.
type subnetTable map[netip.Prefix]*subnet

func (table subnetTable) join(network netip.Prefix) *subnet {
	n := table[network]
	if n == nil {
		n = new(subnet)
		table[network] = n
	}
	n.peers++
	return n
}

func (table subnetTable) leave(p *Peer) {
	p.subnet.peers--
	if p.subnet.peers == 0 {
		delete(table, p.Network)
	}
}
