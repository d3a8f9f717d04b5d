package index

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
)

const (
	// rushLoad is the share of its holders' uplinks in use at which a model is rushed.
	rushLoad = 0.6
	// rushLinger keeps a rush from flickering.
	rushLinger = 10 * time.Second
	// rushSamples of the slices in demand are looked at.
	rushSamples = 16
)

// Rush returns, in order, the slices that idle donors should fetch because chats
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
