//go:build linux

package main

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// In a release, each cohort of 23 peers has 3 donors, 10 chatters that are there already, and 10 that arrive at an even
// pace to chat with the new model. All of them also do what member.go says.
const (
	cohortPeers    = 23
	cohortDonors   = 3
	cohortArrivals = 10
	arrivalSpan    = 30 * time.Minute

	// settledShare is how much of one older model a chatter holds if it was there already.
	settledShare = 0.1
)

// The new model has the shape of a real one of 21 GB, and a chat fetches as if its slices had their real size.
const (
	releaseName    = "release"
	releaseModels  = 20
	releaseLayers  = 16
	releaseExperts = 272
	sliceMbit      = 40

	// One slice in denseEvery stands for dense weights, which every chat uses. Each other is used by at least leastUse of the chats.
	denseEvery = 15
	leastUse   = 0.3
)

// chatNeighboursPerS is how often a chat asks for neighbours, as in the simulation.
const chatNeighboursPerS = 0.16

// releaseCallsPerS is the rate at which each peer calls one behind NAT. It is as if every dial at the simulation's peak were a call.
const releaseCallsPerS = 7100.0 / 23_000

// arrival returns when peer n comes for the release, which may be before the crowd began. It is zero for a peer that was there already.
func (c *crowd) arrival(n int) time.Time {
	if after, arrives := c.arrivesAfter(n); arrives {
		return c.began.Add(after)
	}
	return time.Time{}
}

func (o options) arrivesAfter(n int) (after time.Duration, arrives bool) {
	// Multiples of the golden ratio spread the arrivals evenly over time, and over the crowds' processes.
	const goldenRatio = 0x9e3779b9
	share := float64(uint32(n)*goldenRatio) / (1 << 32)
	return time.Duration(share*float64(arrivalSpan)) - o.elapsed, o.release && n%cohortPeers >= cohortPeers-cohortArrivals
}

// present returns how many peers must have arrived when the crowds have run for some time.
func (o options) present(ran time.Duration) (peers int) {
	for n := range o.peers {
		if after, arrives := o.arrivesAfter(n); !arrives || after <= max(ran-wire.Heartbeat, 0) {
			peers++
		}
	}
	return peers
}

// settle makes m a chatter that has chatted with one of the older models.
func (m *member) settle() {
	older := m.crowd.models[1:]
	m.model = older[rand.IntN(len(older))]
	for i := range m.model.Len() {
		if i < hotSlices || rand.Float64() < settledShare {
			m.use(m.model.Ref(i))
		}
	}
}

// arrive begins m's first chat. If that was due some time ago, m gains at once what it would have fetched by now.
func (m *member) arrive(at time.Time) {
	needed := firstChat(m.model)
	perSlice := time.Second * sliceMbit / time.Duration(downlinkMbit())
	done := min(max(int(time.Since(at)/perSlice), 0), len(needed))
	for _, ref := range needed[:done] {
		m.use(ref)
	}
	if done < len(needed) {
		go m.chat(needed[done:], perSlice)
	}
}

// firstChat draws the slices that a chat needs, which come to 56% of the model.
func firstChat(model *manifest.Manifest) (needed []manifest.Ref) {
	for i := range model.Len() {
		rank := float64(model.Slice(i).Hash[0]) / 256
		if i < model.Len()/denseEvery || rand.Float64() < leastUse+(1-leastUse)*rank*rank {
			needed = append(needed, model.Ref(i))
		}
	}
	return needed
}

func downlinkMbit() int {
	switch draw := rand.Float64(); {
	case draw < 0.15:
		return 100
	case draw < 0.60:
		return 300
	case draw < 0.96:
		return 500
	}
	return 2500
}

// lookupSlices draws how many slices one lookup names. As in the simulation, the mean is 8.
func lookupSlices() int {
	switch draw := rand.Float64(); {
	case draw < 0.43:
		return 1
	case draw < 0.85:
		return 2 + rand.IntN(11)
	}
	return 32
}

// chat looks up, gains and uses the slices at the speed of m's downlink, however long the trackers take. The product's own
// prefetcher polls for the counts of use meanwhile.
func (m *member) chat(needed []manifest.Ref, perSlice time.Duration) {
	// A real chat, too, begins by getting its model's manifest from a tracker. If that fails, the lookups show it.
	_, _ = m.client.Model(m.ctx, releaseName)
	defer pager.NewPrefetcher(noExchange{}, m.client).Start(m.model.ID())()
	due := time.Now()
	sought := 0
	for i, ref := range needed {
		if i == sought {
			sought = min(i+lookupSlices(), len(needed))
			go m.seek(needed[i:sought], due)
		}
		if rand.Float64() < chatNeighboursPerS*perSlice.Seconds() {
			go m.askNeighbours(time.Now())
		}
		due = due.Add(perSlice)
		if !ctxtime.Sleep(m.ctx, time.Until(due)) {
			return
		}
		m.use(ref)
	}
}

// noExchange discards what a prefetcher learns.
type noExchange struct{ pager.Exchange }

func (noExchange) Counted(manifest.ModelID, []wire.Demand)  {}
func (noExchange) Prefetch(manifest.ModelID, []wire.Demand) {}
