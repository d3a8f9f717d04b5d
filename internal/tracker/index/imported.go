package index

import "github.com/kestrel-commons/kestrel/internal/wire"

// A slice that a donor reads from its owner's imported file counts as a copy, but is no anchor: no other donor may delete on its proof.

// hearImported updates which of a donor's slices are imported. Each report that a slice is held says that afresh.
func (inv *inventory) hearImported(p *Peer, news *wire.News) {
	m := inv.model
	if p.Role != wire.Donor || (inv.imported == nil && len(news.Imported) == 0) {
		return
	}
	if inv.imported == nil {
		inv.imported = new(bitset)
	}
	for s := range m.each(news.Held) {
		inv.imported.remove(s.index)
	}
	for s := range m.each(news.Imported) {
		inv.imported.add(s.index, len(m.Slices))
	}
}

// Stores is like Holds, but is false if p's copy lies in an imported file.
func (p *Peer) Stores(s *Slice) bool {
	if !p.Holds(s) {
		return false
	}
	imported := p.inventory(s.model).imported
	return imported == nil || !imported.has(s.index)
}
