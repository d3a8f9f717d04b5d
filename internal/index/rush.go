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

// Rushed reports whether chats are fetching a model's popular slices faster than
// their holders can send them, so that more copies would pay at once.
func (x *Index) Rushed(id manifest.ModelID, now time.Time) bool {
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

// InRush returns what Rushed last found for the model of s.
func (s *Slice) InRush(now time.Time) bool { return now.Sub(s.model.rushedAt) < rushLinger }
