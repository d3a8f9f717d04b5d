package index

import "github.com/kestrel-commons/kestrel/internal/wire"

// A donor that has just started has files which it has not verified yet. They are no copies, but chats may need them, and whatever is
// served is verified on the way. So the donor is listed among such a slice's chatters, until it reports the slice as held or dropped.

// hearUnchecked updates the slices for which a donor is only a source. It must be called before the rest of the news is applied.
func (inv *inventory) hearUnchecked(p *Peer, news *wire.News) {
	m := inv.model
	if p.Role != wire.Donor || (inv.unchecked == nil && len(news.Unchecked) == 0) {
		return
	}
	if inv.unchecked == nil {
		inv.unchecked = new(bitset)
	}
	for s := range m.each(news.Unchecked) {
		if !inv.held.has(s.index) && inv.unchecked.add(s.index, len(m.Slices)) {
			s.chatters = append(s.chatters, m.chatterTable.hold(p))
		}
	}
	for _, settled := range [...][]uint32{news.Held, news.Dropped} {
		for s := range m.each(settled) {
			if inv.unchecked.remove(s.index) {
				s.removeUnchecked(p)
			}
		}
	}
}

// HasUnchecked reports whether p has a file of s that it has yet to verify.
func (p *Peer) HasUnchecked(s *Slice) bool {
	inv := p.inventory(s.model)
	return inv != nil && inv.unchecked != nil && inv.unchecked.has(s.index)
}

// forgetUnchecked takes a donor that has left off the lists that hearUnchecked has put it on.
func (p *Peer) forgetUnchecked() {
	for _, inv := range p.inventories {
		if inv.unchecked == nil {
			continue
		}
		for i := range inv.unchecked.all() {
			inv.model.Slices[i].removeUnchecked(p)
		}
	}
}

func (s *Slice) removeUnchecked(p *Peer) {
	s.chatters = swapRemove(s.chatters, p.number)
	s.model.chatterTable.release(p.number)
}
