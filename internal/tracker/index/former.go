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
	// maxFormerDonors is how many donors are remembered for each of their slices. It is more than placement ever gives one.
	maxFormerDonors = 64
)

type formerModel struct {
	id manifest.ModelID
	// ids lists the donors that were connected.
	ids []wire.PeerID
	// donors lists, for each slice, the donors that had it, by their positions in ids.
	donors [][]uint32
}

func (x *Index) rememberDonors(m *Model) {
	former := formerModel{id: m.id, donors: make([][]uint32, len(m.Slices))}
	positions := make(map[*Peer]uint32, len(x.donors))
	for i, p := range x.donors {
		former.ids = append(former.ids, p.ID)
		positions[p] = uint32(i)
	}
	for i := range m.Slices {
		for _, p := range m.Slices[i].donors {
			if !p.suspect && len(former.donors[i]) < maxFormerDonors {
				former.donors[i] = append(former.donors[i], positions[p])
			}
		}
	}
	x.former = append(slices.DeleteFunc(x.former, func(f formerModel) bool { return f.id == m.id }), former)
	x.former = slices.Delete(x.former, 0, max(0, len(x.former)-keptFormerModels))
}

// formerDonors returns the connected donors that had a slice when its model left the index. All but one may have deleted it
// since, so each answer begins at a random one. The sources say that they have all of the slice if whole is set.
func (x *Index) formerDonors(asker *Peer, ref manifest.Ref, whole bool) (sources []wire.Source) {
	for _, former := range x.former {
		if former.id != ref.Model || int64(ref.Index) >= int64(len(former.donors)) {
			continue
		}
		positions := former.donors[ref.Index]
		start := x.rng.IntN(max(len(positions), 1))
		for _, position := range slices.Concat(positions[start:], positions[:start]) {
			p := x.peers[former.ids[position]]
			usable := p != nil && p != asker && p.serves()
			if usable && len(sources) < wire.MaxSources {
				sources = append(sources, p.source(whole))
			}
		}
	}
	return sources
}

// possibleKeepers returns the counted or doubtful donors that may have a slice of a model that is not in the index. A holder may have been away
// when the model left, and a restart forgets them all. So it fills the list with guesses, since a donor that lacks the slice just
// refuses to prove it. A guess is said to have all of the slice only if no better holder is known. The seeds come last, since
// each proves a retired version for as long as it has the file.
func (x *Index) possibleKeepers(asker *Peer, ref manifest.Ref) []wire.Source {
	keepers := slices.DeleteFunc(x.formerDonors(asker, ref, true), func(s wire.Source) bool { return !x.peers[s.ID].Counted() })
	noneKnown := len(keepers) == 0
	start := x.rng.IntN(max(len(x.donors), 1))
	for i := 0; i < len(x.donors) && len(keepers) < wire.MaxSources; i++ {
		p := x.donors[(start+i)%len(x.donors)]
		if p != asker && (p.Counted() || p.doubtful()) && !names(keepers, p) {
			keepers = append(keepers, p.source(noneKnown && p.Counted()))
		}
	}
	return x.withSeeds(keepers, asker, true)
}

// withSeeds ends a list of sources with the seeds, which say that they have all of the slice if whole is set.
func (x *Index) withSeeds(sources []wire.Source, asker *Peer, whole bool) []wire.Source {
	var seeds []wire.Source
	for p := range x.Seeds() {
		if p != asker && len(seeds) < wire.MaxSources/4 {
			seeds = append(seeds, p.source(whole))
		}
	}
	return append(sources[:min(len(sources), wire.MaxSources-len(seeds))], seeds...)
}
