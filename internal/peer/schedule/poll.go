package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The pause between two polls of the swarm's counts is quickPoll after a slice has become likely, and doubles otherwise.
// It grows up to driftPoll while the counts still change, and up to slowPoll once they stand still.
const (
	quickPoll = 500 * time.Millisecond
	driftPoll = 2 * time.Second
	slowPoll  = 8 * time.Second
)

// A DemandPoll decides how often a chatter asks a tracker for the counts of which slices the swarm's chats use.
//
// In a crowd the counts change all the time, but only a new likely slice gives a chatter something new to fetch.
// The zero value is ready for the first poll.
type DemandPoll struct {
	likely []wire.Demand
	pause  time.Duration
}

// Answered takes a tracker's counts. It returns the likely slices, and whether that list has changed.
func (p *DemandPoll) Answered(demand []wire.Demand) (likely []wire.Demand, changed bool) {
	likely = Likely(demand)
	changed = !slices.Equal(likely, p.likely)
	switch {
	case len(likely) > len(p.likely):
		p.pause = quickPoll
	case changed:
		p.pause = min(p.pause, driftPoll)
	}
	p.likely = likely
	return likely, changed
}

// Likely returns the likely slices by the last answer.
func (p *DemandPoll) Likely() []wire.Demand { return p.likely }

// Pause returns how long to wait before the next poll. It is to be called once after each poll, answered or not.
func (p *DemandPoll) Pause() time.Duration {
	pause := max(p.pause, quickPoll)
	p.pause = min(2*pause, slowPoll)
	return pause
}
