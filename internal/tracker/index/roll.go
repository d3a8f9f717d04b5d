package index

// A roll gives each chatter a number. The slices in demand list millions of chatters
// between them, and as pointers those would be most of what the garbage collector has to follow.
//
// A number is used again once its chatter has left, and has been swept out of every list.
type chatterTable struct {
	peers []*Peer
	free  []uint32
}

// hold notes one more use of p's number, and returns it.
func (r *chatterTable) hold(p *Peer) uint32 {
	p.listings++
	if p.listings > 1 {
		return p.number
	}
	if last := len(r.free) - 1; last >= 0 {
		p.number, r.free = r.free[last], r.free[:last]
		r.peers[p.number] = p
	} else {
		p.number, r.peers = uint32(len(r.peers)), append(r.peers, p)
	}
	return p.number
}

// release undoes hold.
func (r *chatterTable) release(number uint32) {
	p := r.peers[number]
	p.listings--
	if p.listings == 0 {
		r.peers[number], r.free = nil, append(r.free, number)
	}
}

// A peerList is peers to draw from.
type peerList struct {
	peers   []*Peer
	numbers []uint32 // if not nil, the list is only these places in peers
}

func (l peerList) len() int {
	if l.numbers != nil {
		return len(l.numbers)
	}
	return len(l.peers)
}

func (l peerList) at(i int) *Peer {
	if l.numbers != nil {
		return l.peers[l.numbers[i]]
	}
	return l.peers[i]
}

func (s *Slice) chatterList() peerList {
	if len(s.chatters) == 0 {
		return peerList{}
	}
	return peerList{s.model.chatterTable.peers, s.chatters}
}
