package index

// A chatterTable gives each chatter a number, by which slices list it. Popular slices list millions of chatters
// between them, and as pointers those would be most of the garbage collector's work.
//
// A number is used again once its chatter has left, and has been swept out of every list.
type chatterTable struct {
	peers []*Peer
	free  []uint32
}

// hold returns p's number, assigning one if need be, and counts one more reference to it.
func (r *chatterTable) hold(p *Peer) uint32 {
	p.listings++
	if p.listings > 1 {
		return p.number
	}
	if last := len(r.free) - 1; last >= 0 {
		p.number = r.free[last]
		r.free = r.free[:last]
		r.peers[p.number] = p
	} else {
		p.number = uint32(len(r.peers))
		r.peers = append(r.peers, p)
	}
	return p.number
}

// release drops one reference to a chatter's number, and frees the number after the last.
func (r *chatterTable) release(number uint32) {
	p := r.peers[number]
	p.listings--
	if p.listings == 0 {
		r.peers[number] = nil
		r.free = append(r.free, number)
	}
}

// A peerList is a list of peers from which sources are drawn.
type peerList struct {
	peers []*Peer
	// numbers, if it is not nil, selects the positions in peers that belong to the list.
	numbers []uint32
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
