package placement

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// heirPatience is how long a leaving donor waits for others that went while it needed them. They may only be restarting.
	heirPatience = time.Minute
	// gainPatience is how long a leaving donor waits while none of its slices gains a copy. Its heirs may be slow, silent, or still
	// reading their disks.
	gainPatience = 10 * time.Minute
	// reassureEvery is how often a leaving donor is told that others are still fetching its slices.
	reassureEvery = 10 * time.Second
)

// A Handover follows one donor that is leaving. Its zero value is ready for use.
type Handover struct {
	// mostStaying is the most donors that meant to stay, at any time when the leaver was needed.
	mostStaying int
	neededAt    time.Time
	// lacking is how many copies the leaver's slices lack, and gainedAt is when that last fell, or else when the hand-over began.
	lacking     int
	gainedAt    time.Time
	reassuredAt time.Time
}

// Done reports whether p may go. Call it at each round of planning.
func (h *Handover) Done(x *index.Index, p *index.Peer, now time.Time) bool {
	staying := 0
	for _, d := range x.Donors() {
		if d.Standing != wire.Leaving {
			staying++
		}
	}
	lacking := 0
	for s := range p.Holdings() {
		lacking += max(wire.Floor-x.Copies(s), 0)
		if stranded(x, p, s) {
			lacking++
		}
	}
	if h.gainedAt.IsZero() || lacking < h.lacking || p.Quiet() {
		h.gainedAt = now
	}
	h.lacking = lacking
	if now.Sub(h.gainedAt) < gainPatience && Needed(x, p) {
		h.mostStaying = max(h.mostStaying, staying)
		h.neededAt = now
		return false
	}
	return lacking == 0 || staying >= h.mostStaying || now.Sub(h.neededAt) >= heirPatience
}

// Reassures reports whether it is time to tell p that another donor is still at work on its slices. A leaver sees only what it
// sends itself, and a slow heir may be fetching from the other holders.
func (h *Handover) Reassures(x *index.Index, p *index.Peer, now time.Time) bool {
	if now.Sub(h.reassuredAt) < reassureEvery {
		return false
	}
	h.reassuredAt = now
	return needed(x, p, false)
}

// Needed reports whether a donor that is leaving should stay a little, because one of its slices has fewer than
// three copies or is stranded, and is being copied or soon will be. A donor that has fallen silent, or is still reading its disk,
// may soon take it. Nothing is decided while p itself is silent, since it may be the tracker that is cut off.
func Needed(x *index.Index, p *index.Peer) bool { return needed(x, p, true) }

// needed is like Needed, but counts on donors that are silent or reading their disks only if awaitsAway is set.
func needed(x *index.Index, p *index.Peer, awaitsAway bool) bool {
	if p.Quiet() {
		return true
	}
	roomIsComing := slices.ContainsFunc(x.Donors(), func(d *index.Peer) bool { return endsProbation(x, d) || makesRoom(d) })
	expected := func(d *index.Peer) bool {
		away := awaitsAway && (d.Quiet() || d.Standing == wire.Checking)
		mayCount := !d.Suspect() && d.Standing != wire.Leaving && (d.Enrolled() || !x.Enrols())
		return d.Counted() || (away && mayCount)
	}
	for s := range p.Holdings() {
		isStranded := stranded(x, p, s)
		if x.Copies(s) >= wire.Floor && !isStranded {
			continue
		}
		hasRoom := func(d *index.Peer) bool {
			if isStranded {
				return couldInherit(d, s)
			}
			return roomFor(x, d, s) >= s.Bytes() && mayHold(x.Counted(), d, s)
		}
		couldTake := func(d *index.Peer) bool {
			// A donor on a slow link is late with its order, and yet at work.
			task := d.Task(s)
			fetching := task != nil && !task.Evict
			return expected(d) && (fetching || d.HasUnchecked(s) || hasRoom(d))
		}
		awaitsCopy := roomIsComing || x.Counted().Incoming(s) > 0 || slices.ContainsFunc(x.Donors(), couldTake)
		if awaitsCopy {
			return true
		}
	}
	return false
}

// endsProbation reports whether d is a new donor that should soon count.
func endsProbation(x *index.Index, d *index.Peer) bool {
	mayCount := d.Active() && (d.Enrolled() || !x.Enrols())
	return d.OnProbation() && mayCount && (d.Delivered() || len(d.Tasks()) > 0)
}

// makesRoom reports whether d is deleting a surplus copy, or copying a slice so that another donor can.
func makesRoom(d *index.Peer) bool {
	return d.Counted() && slices.ContainsFunc(d.Tasks(), func(t *index.Task) bool { return t.Evict || t.Shift })
}
