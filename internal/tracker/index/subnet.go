package index

import "net/netip"

// A subnet holds the totals for one network's connected peers. Counting by network keeps
// an attacker from gaining influence by using more peer ids.
type subnet struct {
	peers int
	// uplinks is the geometric mean of the upload speeds that the subnet's peers report.
	uplinks logMean

	// met counts the subnet's peers seen so far in one pass over a list, and pass says which pass that is.
	pass uint64
	met  int
}

// meet counts one more of the subnet's peers in a pass over a list of peers, and returns how many of the
// subnet's peers came before it in that pass.
func (n *subnet) meet(pass uint64) (before int) {
	if n.pass != pass {
		n.pass = pass
		n.met = 0
	}
	n.met++
	return n.met - 1
}

// newPass returns a new number for a pass over a list of peers. Marks from earlier passes then need no clearing.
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
