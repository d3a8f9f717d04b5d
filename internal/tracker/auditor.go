package tracker

import (
	"iter"
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor is audited once in each auditPeriod, on auditSamples of its slices. One that
// lacks a tenth of its claims passes two such audits less than one time in a hundred
// (0.9^48), so it is caught within five minutes. Any peer but a seed is also audited
// as soon as it claims suddenClaim slices at once, and a donor as soon as a quarter
// of its claims are new ones that it had no orders for. A new donor is vetted: it gets
// its first few audits early, while it and the tracker have nothing better to do.
//
// One wrong answer makes a peer a suspect: its copies stop counting, and nobody
// is sent to it. An honest disk can rot, so a suspect may clear itself, by a run of
// audits that a peer lacking a tenth of its claims would pass one time in 25,000.
const (
	auditPeriod  = 2 * time.Minute
	auditSamples = 24
	suddenClaim  = 256 // slices in one report

	vettingRun  = 4
	clearingRun = 4
	clearingGap = time.Second
	firstWait   = 10 * time.Second // before a suspect may try; doubles with each failure
	maxWait     = time.Hour

	maxUnanswered = 3 // in a row; as many right answers make up for it
	maxVoid       = 8 // in a row; any more count as unanswered
	retryGap      = 5 * time.Second

	maxRecords = 1 << 17 // beyond which absent suspects are forgotten
)

type auditOutcome int

const (
	passed     auditOutcome = iota
	unanswered              // also if the peer hung up meanwhile, or hanging up would dodge every audit
	void                    // the peer withdrew a slice just as it was asked for it, or the tracker may have missed its answer
	failed
)

// auditor decides whom to audit and whom to suspect, on this tracker's own
// evidence alone. It does no I/O.
type auditor struct {
	records map[wire.PeerID]*record
	running int
}

type record struct {
	due          time.Time
	running      bool
	passesNeeded int  // right answers, before it is no longer a suspect
	failures     int  // wrong answers, ever
	unanswered   int  // audits in a row
	void         int  // audits since the last that it passed
	thorough     int  // audits of auditSamples that it has passed
	forfeited    bool // it shed suspicion by dropping its claims, so its voucher is no good
}

// clean reports whether there is nothing against the peer.
func (r *record) clean() bool {
	return r.passesNeeded == 0 && r.failures == 0 && r.unanswered == 0 && r.void == 0 && !r.forfeited
}

func (a *auditor) suspects(id wire.PeerID) bool {
	r := a.records[id]
	return r != nil && r.passesNeeded > 0
}

// noteClaims says that p has just added to its claims, or taken from them, with
// orders for so many slices in hand.
func (a *auditor) noteClaims(p *index.Peer, added, ordered int, now time.Time) {
	unasked := p.Role == wire.Donor && added > ordered && 4*(added-ordered) >= p.Claims()
	sudden := unasked || (added >= suddenClaim && p.Role != wire.Seed)
	if added <= 0 || (!sudden && p.Role != wire.Donor) {
		return
	}
	r := a.records[p.ID]
	if r == nil {
		r = &record{due: now.Add(rand.N(auditPeriod))}
		a.records[p.ID] = r
	}
	if sudden {
		a.makeDue(p.ID, now)
	}
}

// hasten makes a peer's next audit due at once. A suspect must wait its turn.
func (a *auditor) makeDue(id wire.PeerID, now time.Time) {
	if r := a.records[id]; r != nil && r.passesNeeded == 0 {
		r.due = now
	}
}

// noteLeaving forgets a peer, unless it could gain by being forgotten.
func (a *auditor) noteLeaving(id wire.PeerID) {
	if r := a.records[id]; r != nil && !r.running && (r.clean() || len(a.records) > maxRecords) {
		delete(a.records, id)
	}
}

// due yields the peers whose turn has come.
func (a *auditor) due(now time.Time) iter.Seq[wire.PeerID] {
	return func(yield func(wire.PeerID) bool) {
		for id, r := range a.records {
			if !r.running && !now.Before(r.due) && !yield(id) {
				return
			}
		}
	}
}

// unvetted reports whether a donor with nothing against it may be audited ahead of its turn.
func (a *auditor) unvetted(id wire.PeerID) bool {
	r := a.records[id]
	return r != nil && r.thorough < vettingRun && !r.running && r.clean()
}

// noteThorough says that a peer has passed an audit of auditSamples.
func (a *auditor) noteThorough(id wire.PeerID) { a.records[id].thorough++ }

// excuse passes over a peer that claims nothing. A suspect's disk may have been
// wiped, so it is let off, but it forfeits its standing and starts as a newcomer.
func (a *auditor) excuse(id wire.PeerID, now time.Time) {
	r := a.records[id]
	if r.clean() {
		delete(a.records, id)
		return
	}
	r.forfeited = r.forfeited || r.passesNeeded > 0
	r.passesNeeded, r.due = 0, now.Add(auditPeriod)
}

// forfeited reports whether a donor must pass probation again, whatever voucher it shows.
func (a *auditor) forfeited(id wire.PeerID) bool {
	r := a.records[id]
	return r != nil && r.forfeited
}

// restore notes that a donor has passed probation.
func (a *auditor) restore(id wire.PeerID) {
	if r := a.records[id]; r != nil {
		r.forfeited = false
	}
}

func (a *auditor) begin(id wire.PeerID) {
	a.records[id].running = true
	a.running++
}

// conclude ends the audit that was begun for a peer.
func (a *auditor) conclude(id wire.PeerID, donor bool, v auditOutcome, now time.Time) {
	r := a.records[id]
	r.running = false
	a.running--

	wait := retryGap
	if v == void && r.void >= maxVoid {
		v = unanswered
	}
	switch v {
	case void:
		r.void++
	case passed:
		r.void = 0
		r.passesNeeded, r.unanswered, wait = max(r.passesNeeded-1, 0), 0, clearingGap
		if r.passesNeeded == 0 {
			wait = auditPeriod
		}
		if r.passesNeeded == 0 && !donor {
			delete(a.records, id)
		}
	case unanswered:
		r.unanswered++
		if r.unanswered >= maxUnanswered {
			r.passesNeeded, wait = max(r.passesNeeded, maxUnanswered), backOff(r.unanswered-maxUnanswered)
		}
	case failed:
		r.passesNeeded, wait = clearingRun, backOff(r.failures)
		r.failures++
	}
	r.due = now.Add(wait)
}

func backOff(failures int) time.Duration { return min(firstWait<<min(failures, 16), maxWait) }
