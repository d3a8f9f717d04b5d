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
	// suddenClaim is how many new slices in one report cause an immediate audit.
	suddenClaim = 256

	vettingRun  = 4
	clearingRun = 4
	clearingGap = time.Second
	// firstWait is how long a suspect waits for its next audit. The wait doubles with each failure.
	firstWait = 10 * time.Second
	maxWait   = time.Hour
	// forgivingRun is how many passes in a row undo one failure's doubling of the wait. They take about as long as maxWait.
	forgivingRun = 30

	// maxUnanswered is how many unanswered audits in a row make a peer a suspect. Passing as many clears it.
	maxUnanswered = 3
	// maxVoid is how many audits in a row may prove nothing either way, and be excused. Any more count as
	// unanswered.
	maxVoid  = 8
	retryGap = 5 * time.Second

	// maxRecords is the number of audit records beyond which suspects that have left are forgotten.
	maxRecords = 1 << 17
)

type auditOutcome int

const (
	passed auditOutcome = iota
	// unanswered includes a peer that hung up during the audit, or else hanging up would dodge every audit.
	unanswered
	// void means that the audit proves nothing: the peer had just dropped the
	// slice, or the tracker may have missed its answer.
	void
	failed
)

// An auditor decides which peers to audit and which to suspect of lying, using
// only this tracker's own audits. It does no I/O.
type auditor struct {
	records map[wire.PeerID]*record
	running int
	// ticked is the time of the last call of noteTick.
	ticked time.Time
}

type record struct {
	due     time.Time
	running bool
	// urgent means that something has made the peer's audit due at once.
	urgent bool
	// passesNeeded is how many more audits the peer must pass to stop being a suspect.
	passesNeeded int
	// failures counts the audits that the peer has failed, less one for each forgivingRun that it has passed in a row.
	failures int
	// passes counts the audits that the peer has passed since it last failed one.
	passes int
	// unanswered counts the audits in a row that the peer has not answered.
	unanswered int
	// void counts the peer's audits that proved nothing either way, since the last one that it passed.
	void int
	// thorough counts the full-size audits, of auditSamples slices, that the peer has passed.
	thorough int
	// forfeited means that the peer, after failing an audit, stopped being a suspect only by dropping all its
	// slices. So its proof of having passed probation (its voucher) is no longer accepted.
	forfeited bool
}

// clean reports whether the peer has no failed, unanswered or void audits against it.
func (r *record) clean() bool {
	return r.passesNeeded == 0 && r.failures == 0 && r.unanswered == 0 && r.void == 0 && !r.forfeited
}

func (a *auditor) suspects(id wire.PeerID) bool {
	r := a.records[id]
	return r != nil && r.passesNeeded > 0
}

// noteClaims schedules audits for a peer whose count of reported slices has changed by added, while it had
// orders for the given number. A large gain that nobody ordered is audited at once.
func (a *auditor) noteClaims(p *index.Peer, added, ordered int, now time.Time) {
	unasked := p.Role == wire.Donor && added > ordered && 4*(added-ordered) >= p.Claims()
	sudden := unasked || (added >= suddenClaim && p.Role != wire.Seed)
	needsAudit := sudden || p.Role == wire.Donor
	if added <= 0 || !needsAudit {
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

// makeDue makes a peer's next audit due at once, unless it is a suspect, whose wait is never shortened.
func (a *auditor) makeDue(id wire.PeerID, now time.Time) {
	if r := a.records[id]; r != nil && r.passesNeeded == 0 {
		r.due = now
		r.urgent = true
	}
}

// noteLeaving deletes the audit record of a peer that has left, unless leaving would then clear it of suspicion.
func (a *auditor) noteLeaving(id wire.PeerID) {
	r := a.records[id]
	mayForget := r != nil && !r.running && (r.clean() || len(a.records) > maxRecords)
	if mayForget {
		delete(a.records, id)
	}
}

// noteTick stops the auditor's clock for as long as the tracker has been stalled. All the audits of
// that time would otherwise be due at once, just when every peer is asking again.
func (a *auditor) noteTick(now time.Time) {
	if stall := now.Sub(a.ticked) - stallAfter; stall > 0 && !a.ticked.IsZero() {
		for _, r := range a.records {
			if r.due.After(a.ticked) && !r.urgent {
				r.due = r.due.Add(stall)
			}
		}
	}
	a.ticked = now
}

// due yields the peers whose next audit is due.
func (a *auditor) due(now time.Time) iter.Seq[wire.PeerID] {
	return func(yield func(wire.PeerID) bool) {
		for id, r := range a.records {
			isDue := !r.running && !now.Before(r.due)
			if isDue && !yield(id) {
				return
			}
		}
	}
}

// unvetted reports whether a new donor with a clean record still needs some of its early audits.
func (a *auditor) unvetted(id wire.PeerID) bool {
	r := a.records[id]
	return r != nil && r.thorough < vettingRun && !r.running && r.clean()
}

// noteThorough records that a peer has passed a full-size audit, which is one of auditSamples slices.
func (a *auditor) noteThorough(id wire.PeerID) { a.records[id].thorough++ }

// excuse skips the audit of a peer that reports no slices. A suspect's disk may have been
// wiped, so it stops being a suspect, but it must pass probation again.
func (a *auditor) excuse(id wire.PeerID, now time.Time) {
	r := a.records[id]
	if r.clean() {
		delete(a.records, id)
		return
	}
	r.forfeited = r.forfeited || r.passesNeeded > 0
	r.passesNeeded = 0
	r.due = now.Add(auditPeriod)
}

// forfeited reports whether a donor must pass probation again, whatever voucher it shows.
func (a *auditor) forfeited(id wire.PeerID) bool {
	r := a.records[id]
	return r != nil && r.forfeited
}

// restore records that a donor has passed probation, so that its voucher is accepted again.
func (a *auditor) restore(id wire.PeerID) {
	if r := a.records[id]; r != nil {
		r.forfeited = false
	}
}

func (a *auditor) begin(id wire.PeerID) {
	a.records[id].running = true
	a.records[id].urgent = false
	a.running++
}

// conclude records the outcome of a peer's audit, and schedules the next one.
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
		r.passes++
		if r.passes%forgivingRun == 0 {
			r.failures = max(r.failures-1, 0)
		}
		r.passesNeeded = max(r.passesNeeded-1, 0)
		r.unanswered = 0
		wait = clearingGap
		if r.passesNeeded == 0 {
			wait = auditPeriod
		}
		if r.passesNeeded == 0 && !donor {
			delete(a.records, id)
		}
	case unanswered:
		r.unanswered++
		if r.unanswered >= maxUnanswered {
			r.passesNeeded = max(r.passesNeeded, maxUnanswered)
			wait = backOff(r.unanswered - maxUnanswered)
		}
	case failed:
		r.passesNeeded = clearingRun
		wait = backOff(r.failures)
		r.failures++
		r.passes = 0
	}
	r.due = now.Add(wait)
}

func backOff(failures int) time.Duration { return min(firstWait<<min(failures, 16), maxWait) }
