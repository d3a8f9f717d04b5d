package index

import (
	"iter"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// rushLoad is the share of its holders' uplinks in use at which a model is rushed.
	rushLoad = 0.6
	// rushLinger keeps a rush from flickering.
	rushLinger = 10 * time.Second
	// rushSamples is how many of the slices in demand have their holders' load looked at.
	rushSamples = 16
	// helpersPerChat is how many helpers of typical uplink a rush brings in for each chat.
	helpersPerChat = 2.0
	// A chatter is worth bringing in if it has lenderUplink times that uplink.
	lenderUplink = 2.0
)

// Rush returns, in order, the slices that idle helpers should fetch because chats
// want them faster than their holders can send them. Mostly there are none.
func (x *Index) Rush(id manifest.ModelID, now time.Time) (indexes []uint32) {
	if !x.rushed(id, now) {
		return nil
	}
	// Where chats use most experts of the layers that they have reached, they
	// will use most of the rest. Then the seed need not wait to be asked.
	m, seen, common := x.model(id), 0, 0
	for i := range m.Slices {
		if d := m.Slices[i].Demand(); d.Of > 0 && m.Layout.Layer(i) >= 0 {
			seen++
			if 2*d.Asked >= d.Of {
				common++
			}
		}
	}
	flat := 2*common > seen
	for i := range m.Slices {
		if d := m.Slices[i].Demand(); (d.Of == 0 && flat) || (d.Of > 0 && 2*d.Asked >= d.Of) {
			indexes = append(indexes, d.Index)
		}
	}
	return indexes
}

func (x *Index) rushed(id manifest.ModelID, now time.Time) bool {
	m := x.model(id)
	if m == nil {
		return false
	}
	if now.Sub(m.usedAt) < rushLinger && x.holdersBusy(m, now) {
		m.rushedAt = now
	}
	return now.Sub(m.rushedAt) < rushLinger
}

// holdersBusy reports whether the volunteers that hold the slices in demand are using
// rushLoad of their uplinks. If there are none, as when only the seed has a model, they are.
func (x *Index) holdersBusy(m *Model, now time.Time) bool {
	hot := x.Demand(m.Layout.ID(), now)
	var capacity, used float64
	for range min(rushSamples, len(hot)) {
		d := x.newDraw(&Peer{}, x.Uplink)
		d.enterHolders(&m.Slices[hot[x.rng.IntN(len(hot))].Index], sampledHolders)
		for _, c := range x.candidates {
			if c.peer.UpBytesPerS > 0 { // one that has never sent anything may be unable to
				capacity += x.Uplink(c.peer)
				used += x.Uplink(c.peer) * c.peer.Load
			}
		}
	}
	return used >= rushLoad*capacity
}

// InRush returns whether Rush last found one for the model of s.
func (s *Slice) InRush(now time.Time) bool { return now.Sub(s.model.rushedAt) < rushLinger }

// Helpers yields the peers that are to be told of a rush for a model: donors, and
// chatters with other models whose uplinks are fast. They come in by lot as the
// crowd grows, the fast ones sooner. All at once, they would take the first
// copies from the first chats.
func (x *Index) Helpers(id manifest.ModelID) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		m := x.model(id)
		if m == nil || len(m.Slices) == 0 {
			return
		}
		places := helpersPerChat * float64(m.Slices[0].asked.ballots) // every chat begins with it
		for _, p := range x.peers {
			if x.mayHelp(p, m) && p.lot*float64(len(x.donors)) <= places*x.Uplink(p) && !yield(p) {
				return
			}
		}
	}
}

func (x *Index) mayHelp(p *Peer, m *Model) bool {
	if p.Role == wire.Donor {
		return p.Following && p.Standing == wire.Keeping
	}
	inv := p.inventory(m)
	return p.Role == wire.Chatter && p.Following && x.Uplink(p) >= lenderUplink && (inv == nil || !inv.chats)
}
