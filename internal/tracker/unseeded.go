package tracker

// Unseeded returns, by the name of each released model that has any, how many slices neither a live seed nor a working web server offers.
// It leaves out publishers' models, which no seed is meant to have.
func (t *Tracker) Unseeded() map[string]int {
	listed := t.cfg.Metadata.Catalog()
	unseeded := make(map[string]int)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range t.index.Models() {
		entry, _ := listed.Model(m.Layout.ID())
		isListed := listed.IsReleased(m.Layout.ID()) && entry.Publisher == ""
		for i := range m.Slices {
			if isListed && !t.index.Seeded(&m.Slices[i]) {
				unseeded[entry.Name]++
			}
		}
	}
	return unseeded
}
