// Package index is what a tracker knows: who is alive, who holds and who is
// fetching which slices, and what chats ask for.
//
// It is pure: the caller supplies the time and the randomness, and does all
// I/O and locking. Everything in it came from live peers' reports, so a tracker
// that loses it needs only to hear from them again. Only the order in which donors
// came by each slice (arrival.go) is worth saving.
package index

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Index is one tracker's view of the swarm.
type Index struct {
	// ReserveIsKept means that the end of each donor's disk may be used only to replace lost copies. The planner sets it.
	ReserveIsKept bool
	// OutOfRoom means that the last plan found no room for some promised copy, and left the donors with nothing to do. The planner sets it.
	OutOfRoom bool
	// TrustsDonors means that the operator answers for the counted donors, so that they can be anchors. The planner sets it.
	TrustsDonors bool
	// Tried holds the donors that have been given a trial and are not established yet. It outlasts their sessions.
	Tried map[wire.PeerID]bool

	rng *rand.Rand

	models []*Model
	// repeatedBytes is what RepeatedBytes returns.
	repeatedBytes int64

	// former lists the models that have most recently left the index, the newest last.
	former []formerModel
	peers  map[wire.PeerID]*Peer
	donors []*Peer
	// volunteers lists all the connected donors and chatters.
	volunteers []*Peer
	// seeds lists every peer that calls itself a seed, whether or not the operator has named it.
	seeds        []*Peer
	chatterTable chatterTable

	operatorSeeds []wire.PeerID
	subnets       subnetTable
	// uplinks is the geometric mean of upload speeds, in which each subnet counts once.
	uplinks logMean
	// typicalUplink is the value of uplinks in bytes a second, or zero while no peer has reported a speed.
	typicalUplink float64

	enrolment Enrolment
	// inviteHolders holds, for each enrolled invite, the one donor whose copies count.
	inviteHolders map[Invite]*Peer
	counted       *Pool
	uncounted     *Pool

	// absences holds the established donors that have gone lately.
	absences map[wire.PeerID]*absence

	tasks int

	ballotsExpired time.Time

	// candidates is a buffer that each draw of sources reuses.
	candidates []candidate
	sorter     sorter
	// passes is the number of the latest pass over a list of peers. The method newPass hands out those numbers.
	passes uint64
}

// New returns an empty index that makes its random choices with rng.
func New(rng *rand.Rand) *Index {
	return &Index{
		rng:           rng,
		peers:         make(map[wire.PeerID]*Peer),
		inviteHolders: make(map[Invite]*Peer),
		absences:      make(map[wire.PeerID]*absence),
		Tried:         make(map[wire.PeerID]bool),
		counted:       newPool(countedPool),
		uncounted:     newPool(uncountedPool),
		subnets:       make(subnetTable),
	}
}

// Layout is what the index needs to know of a model. A *manifest.Manifest is one.
type Layout interface {
	ID() manifest.ModelID
	Len() int
	Layers() int
	// Layer returns the layer of slice i, or -1 for a dense slice.
	Layer(i int) int
	Slice(i int) manifest.Slice
}

// Model is the index of one model's slices.
type Model struct {
	Layout Layout
	Slices []Slice
	Bytes  int64
	// OnWeb means that a web server has the model, so it needs no seed.
	OnWeb bool
	// Staged means that the operator has not released the model yet.
	Staged bool

	// web holds what each pool has seen of the model's web server.
	web [pools]Origin
	id  manifest.ModelID
	// chatterTable is the index's table of chatters, which all models share.
	chatterTable *chatterTable
	// ballots holds each network's ballots, oldest first.
	ballots map[netip.Prefix][]*ballot
	// reached counts, for each layer, the chatters that have used any of its slices. Element 0 is for the dense slices.
	reached []votes
	// profile is the operator's sample of chats, which is included in reached and in each slice's votes.
	profile popularity.Profile
	// encodedProfile is what SetEncodedProfile was last given.
	encodedProfile []byte
	demand         demandList
	// usedAt is when a chat last used a slice of the model that it had not used before.
	usedAt time.Time
}

// Models returns the indexed models. The caller must not change the list.
func (x *Index) Models() []*Model { return x.models }

// SetModels makes layouts the indexed models. What is known of those that were
// indexed already is kept.
func (x *Index) SetModels(layouts ...Layout) {
	next := make([]*Model, len(layouts))
	for i, layout := range layouts {
		next[i] = x.model(layout.ID())
		if next[i] == nil {
			next[i] = newModel(layout, &x.chatterTable)
		}
	}
	linked := x.models
	for _, m := range x.models {
		if !slices.Contains(next, m) {
			x.withdraw(m)
			linked = nil // Its twins may now be alone, so all are linked afresh.
			x.repeatedBytes = 0
		}
	}
	added := slices.DeleteFunc(slices.Clone(next), func(m *Model) bool { return slices.Contains(linked, m) })
	if len(added) > 0 {
		x.repeatedBytes += findTwins(linked, added)
	}
	x.models = next
}

// RepeatedBytes returns how much of the models' total size is in slices that they list more than once.
func (x *Index) RepeatedBytes() int64 { return x.repeatedBytes }

// findTwins links the added models' slices to those that have the same hash, and returns the size of all but the first of each.
// Manifests arrive one at a time, so it spends as little as it can on the models that are linked already.
func findTwins(linked, added []*Model) (repeatedBytes int64) {
	first := make(map[manifest.Hash]*Slice, len(added[0].Slices))
	for _, m := range added {
		for i := range m.Slices {
			first[m.Slices[i].Hash()] = nil
		}
	}
	for _, m := range linked {
		for i := range m.Slices {
			hash := m.Slices[i].Hash()
			if earlier, wanted := first[hash]; wanted && earlier == nil {
				first[hash] = &m.Slices[i]
			}
		}
	}
	for _, m := range added {
		for i := range m.Slices {
			s := &m.Slices[i]
			s.twins = nil
			hash := s.Hash()
			earlier := first[hash]
			if earlier == nil {
				first[hash] = s
				continue
			}
			if earlier.twins == nil {
				earlier.twins = &twins{models: []*Model{earlier.model}}
			}
			s.twins = earlier.twins
			if !slices.Contains(s.twins.models, m) {
				s.twins.models = append(s.twins.models, m)
			}
			repeatedBytes += s.bytes
		}
	}
	return repeatedBytes
}

func newModel(layout Layout, chatterTable *chatterTable) *Model {
	m := &Model{
		Layout:       layout,
		Slices:       make([]Slice, layout.Len()),
		id:           layout.ID(),
		chatterTable: chatterTable,
		ballots:      make(map[netip.Prefix][]*ballot),
		reached:      make([]votes, 1+layout.Layers()),
	}
	for i := range m.Slices {
		m.Slices[i] = Slice{model: m, index: uint32(i), layer: int32(1 + layout.Layer(i)), bytes: int64(layout.Slice(i).Bytes)}
		m.Bytes += m.Slices[i].bytes
	}
	return m
}

func (x *Index) withdraw(m *Model) {
	x.rememberDonors(m)
	for _, p := range x.peers {
		p.inventories = slices.DeleteFunc(p.inventories, func(inv *inventory) bool { return inv.model == m })
		delete(p.byModel, m)
		x.endTasks(p, func(t *Task) bool { return t.Slice.model == m })
	}
	for i := range m.Slices {
		for _, number := range m.Slices[i].chatters {
			x.chatterTable.release(number)
		}
		m.Slices[i].chatters = nil
	}
}

func (x *Index) model(id manifest.ModelID) *Model {
	for _, m := range x.models {
		if m.id == id {
			return m
		}
	}
	return nil
}

// Slice returns the slice that ref names, or nil.
func (x *Index) Slice(ref manifest.Ref) *Slice { return x.model(ref.Model).slice(ref.Index) }

func (m *Model) slice(i uint32) *Slice {
	if m == nil || int64(i) >= int64(len(m.Slices)) {
		return nil
	}
	return &m.Slices[i]
}

// Tick expires old tasks and ballots. Call it about once a second.
func (x *Index) Tick(now time.Time) {
	x.ageTasks(now)
	x.expireBallots(now)
}

// swapRemove removes v from list without keeping the order.
func swapRemove[T comparable](list []T, v T) []T {
	i := slices.Index(list, v)
	last := len(list) - 1
	if i < 0 {
		return list
	}
	var zero T
	list[i] = list[last]
	list[last] = zero
	return list[:last]
}
