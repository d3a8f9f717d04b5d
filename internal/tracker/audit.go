package tracker

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These constants limit how many audits a tracker runs at once. An audit asks a peer to prove that it holds some
// of the slices that it reports.
const (
	// auditsPerTick is how many audits may begin in one tick, beyond those needed
	// to audit every donor once in each auditPeriod.
	auditsPerTick = 32
	maxAudits     = 256
	// auditsPerNetwork is how many audits of one subnet may run at once. An audit of a silent peer
	// runs until it times out, so one subnet could otherwise block them all.
	auditsPerNetwork = 4
	// maxVetting is the number of running audits at which new donors stop getting early audits.
	maxVetting = 8
)

const (
	// idleLoad is the fraction of its uplink in use below which a new donor may get its early audits.
	idleLoad = 0.25
	// reportLag is how long a donor's report that it has dropped a slice may take to arrive.
	reportLag = 3 * time.Second
)

// challenge is one audit of one peer.
type challenge struct {
	peer  *index.Peer
	claim audit.Claim
	began time.Time
}

// dueAudits returns the audits to begin now. Peers that are due come first, those with most
// slices ahead of the rest, and then new donors get early audits.
func (t *Tracker) dueAudits(now time.Time) (audits []challenge) {
	begin := func(p *index.Peer, thorough bool) {
		if claim, ok := randomClaim(p, thorough); ok {
			t.auditor.begin(p.ID)
			t.auditing[p.Network]++
			audits = append(audits, challenge{p, claim, now})
			return
		}
		if p.Role == wire.Donor && p.Standing == wire.Checking { // It has yet to say what it holds.
			return
		}
		t.auditor.excuse(p.ID, now)
		if p.Suspect() && p.Role == wire.Donor {
			t.demote(t.sessions[p.ID])
		}
		t.index.SetSuspect(p, false)
	}
	var due []*session
	t.survey(func() { due = t.sessionsDue(now) })
	limit := min(auditsPerTick+len(t.index.Donors())/int(auditPeriod/tick), maxAudits-t.auditor.running)
	if t.overloaded {
		limit = min(limit, 1)
	}
	for _, s := range due {
		mayBegin := len(audits) < limit && s.inTouch(now) && t.auditing[s.peer.Network] < auditsPerNetwork
		if mayBegin {
			begin(s.peer, t.auditor.suspects(s.peer.ID))
		}
	}

	for _, p := range t.index.Donors() {
		if t.auditor.running >= maxVetting || t.overloaded {
			break
		}
		idleFollower := p.Following && p.Load < idleLoad && p.Claims() > 0
		canAuditNow := idleFollower && t.auditing[p.Network] < auditsPerNetwork
		if canAuditNow && t.auditor.unvetted(p.ID) {
			begin(p, true)
		}
	}
	return audits
}

// sessionsDue returns the sessions of the peers whose audits are due, those with most slices first. After a restart that is every donor.
func (t *Tracker) sessionsDue(now time.Time) (due []*session) {
	// The claims are counted once, since a peer's memory is seldom in the CPU's cache and the list may have thousands.
	type ranked struct {
		session *session
		claims  int
	}
	var all []ranked
	for id := range t.auditor.due(now) {
		if s := t.sessions[id]; s != nil {
			all = append(all, ranked{s, s.peer.Claims()})
		}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Compare(b.claims, a.claims) })
	for _, r := range all {
		due = append(due, r.session)
	}
	return due
}

// randomClaim picks up to auditSamples of p's slices at random, with replacement, for an audit.
//
// Unless the audit is to be thorough, it stops before the proofs add up to more than one chunk. That happens only
// when chunks are a few kilobytes, and a full audit would cost as much as fetching the slice.
func randomClaim(p *index.Peer, thorough bool) (claim audit.Claim, ok bool) {
	held := slices.Collect(p.Holdings())
	if len(held) == 0 {
		return claim, false
	}
	claim.Peer = p.Peer
	chunks := 0.0
	wantsMore := func() bool { return thorough || chunks < 1 }
	for len(claim.Samples) < auditSamples && wantsMore() {
		s := held[rand.IntN(len(held))]
		sample := audit.Sample{Ref: s.Ref(), Slice: s.Manifest()}
		claim.Samples = append(claim.Samples, sample)
		chunks += audit.LeafBytes / float64(sample.Slice.ChunkBytes)
	}
	return claim, true
}

// audit challenges a peer to prove some of its slices, and acts on the result.
func (t *Tracker) audit(ctx context.Context, a challenge) {
	err := audit.Examine(ctx, t.cfg.Host, a.claim)
	if _, excused := errors.AsType[*audit.ExcusedError](err); excused {
		ctxtime.Sleep(ctx, reportLag)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.judge(a, err, time.Now())
}

// judge decides from an audit's error whether the peer passed, and updates
// whether the peer is a suspect or on probation.
func (t *Tracker) judge(a challenge, err error, now time.Time) {
	excuse, excused := errors.AsType[*audit.ExcusedError](err)
	outcome := passed
	gaveNoExcuse := err != nil && !excused
	switch {
	case errors.Is(err, audit.ErrDisproved) && t.listsAll(a.claim):
		outcome = failed
	case excused && t.withdrew(a.peer, excuse.Ref):
		outcome = void
	case gaveNoExcuse && !t.stallDetector.steadySince(a.began, now):
		outcome = void
	case err != nil:
		outcome = unanswered
	case len(a.claim.Samples) == auditSamples:
		t.auditor.noteThorough(a.peer.ID)
	}
	id := a.peer.ID
	s := t.sessions[id]
	t.endAudit(a.peer, outcome, now)
	if s == nil {
		t.auditor.noteLeaving(id)
		return
	}

	if suspect := t.auditor.suspects(id); suspect != s.peer.Suspect() {
		if suspect {
			t.cfg.Log.Info("a peer has failed its audits, so its copies no longer count, and it is not named as a source", "peer", id, "error", err)
		} else {
			t.cfg.Log.Info("a peer that had failed an audit is no longer suspected of lacking its slices", "peer", id)
		}
		t.index.SetSuspect(s.peer, suspect)
		t.unsettle()
	}
	if s.peer == a.peer {
		t.noteAudit(s, outcome == passed, now)
	}
	if outcome == failed && s.peer.Role == wire.Donor {
		s.out.push(&wire.Orders{Recheck: true})
	}
}

func (t *Tracker) endAudit(p *index.Peer, v auditOutcome, now time.Time) {
	t.auditor.conclude(p.ID, p.Role == wire.Donor, v, now)
	t.auditing[p.Network]--
	if t.auditing[p.Network] == 0 {
		delete(t.auditing, p.Network)
	}
}

// listsAll reports whether all of a claim's slices are still in the catalogue.
func (t *Tracker) listsAll(claim audit.Claim) bool {
	return !slices.ContainsFunc(claim.Samples, func(s audit.Sample) bool {
		_, listed := t.cfg.Metadata.Slice(s.Ref)
		return !listed
	})
}

// withdrew reports whether p is still connected, and no longer reports that it holds a slice.
func (t *Tracker) withdrew(p *index.Peer, ref manifest.Ref) bool {
	s := t.sessions[p.ID]
	slice := t.index.Slice(ref)
	return s != nil && s.peer == p && (slice == nil || !p.Holds(slice))
}
