package index

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Donors keep the slices of a replaced version for a while, but no longer report them. So the index
// remembers who had each one, for the conversations that began with that version. It is only a hint.
const (
	// keptFormerModels is how many of the models that have left the index are remembered.
	keptFormerModels = 4
	// keptFormerDonors is how many donors are remembered for each of their slices.
	keptFormerDonors = 4
)

type formerModel struct {
	id manifest.ModelID
	// donors lists, for each slice, some of the donors that had it.
	donors [][]wire.PeerID
}

func (x *Index) rememberDonors(m *Model) {
	former := formerModel{id: m.id, donors: make([][]wire.PeerID, len(m.Slices))}
	for i := range m.Slices {
		for _, p := range m.Slices[i].donors {
			if p.serves() && len(former.donors[i]) < keptFormerDonors {
				former.donors[i] = append(former.donors[i], p.ID)
			}
		}
	}
	x.former = append(slices.DeleteFunc(x.former, func(f formerModel) bool { return f.id == m.id }), former)
	x.former = slices.Delete(x.former, 0, max(0, len(x.former)-keptFormerModels))
}

// formerDonors returns the connected donors that had a slice when its model left the index.
func (x *Index) formerDonors(asker *Peer, ref manifest.Ref) (sources []wire.Source) {
	for _, former := range x.former {
		if former.id != ref.Model || int64(ref.Index) >= int64(len(former.donors)) {
			continue
		}
		for _, id := range former.donors[ref.Index] {
			if p := x.peers[id]; p != nil && p != asker && p.serves() {
				sources = append(sources, p.source(true))
			}
		}
	}
	return sources
}
