package tracker

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Limits on the audits of all peers together.
const (
	auditsPerTick = 32 // plus what it takes to keep to auditPeriod
	maxAudits     = 256
	// A silent peer keeps its audit running until it times out, so no network may have them all.
	auditsPerNetwork = 4
	maxVetting       = 8 // donors are vetted only while fewer audits than this are running
)

const (
	// idleLoad is the share of its uplink in use below which a donor may be vetted.
	idleLoad = 0.25
	// reportLag is how long a donor's news of a dropped slice may take to arrive.
	reportLag = 3 * time.Second
)

// challenge is one audit of one peer.
type challenge struct {
	peer  *index.Peer
	claim audit.Claim
	began time.Time
}

// dueAudits returns the audits to begin now: those whose turn has come, the largest
// claims first, and then some to vet new donors.
func (t *Tracker) dueAudits(now time.Time) (audits []challenge) {
	begin := func(p *index.Peer, thorough bool) {
		if claim, ok := randomClaim(p, thorough); ok {
			t.auditor.begin(p.ID)
			t.auditing[p.Network]++
			audits = append(audits, challenge{p, claim, now})
			return
		}
		t.auditor.excuse(p.ID, now)
		if p.Suspect() && p.Role == wire.Donor {
			t.demote(t.sessions[p.ID])
		}
		t.index.SetSuspect(p, false)
	}
	var due []*index.Peer
	for id := range t.auditor.due(now) {
		if s := t.sessions[id]; s != nil && s.inTouch(now) {
			due = append(due, s.peer)
		}
	}
	slices.SortFunc(due, func(a, b *index.Peer) int { return cmp.Compare(b.Claims(), a.Claims()) })
	most := min(auditsPerTick+len(t.index.Donors())/int(auditPeriod/tick), maxAudits-t.auditor.running)
	if t.overloaded {
		most = min(most, 1)
	}
	for _, p := range due {
		if len(audits) < most && t.auditing[p.Network] < auditsPerNetwork {
			begin(p, t.auditor.suspects(p.ID))
		}
	}

	for _, p := range t.index.Donors() {
		if t.auditor.running >= maxVetting || t.overloaded {
			break
		}
		if p.Following && p.Load < idleLoad && p.Claims() > 0 && t.auditing[p.Network] < auditsPerNetwork && t.auditor.unvetted(p.ID) {
			begin(p, true)
		}
	}
	return audits
}

// randomClaim draws auditSamples of p's slices, each independently of the rest.
//
// Unless it is to be thorough, it stops before the leaves add up to more than one
// chunk. That happens only with chunks of a few kilobytes, where a leaf is
// not much less than a chunk and the whole audit would rival fetching the slice.
func randomClaim(p *index.Peer, thorough bool) (claim audit.Claim, ok bool) {
	held := slices.Collect(p.Holdings())
	if len(held) == 0 {
		return claim, false
	}
	claim.Peer = p.Peer
	for chunks := 0.0; len(claim.Samples) < auditSamples && (thorough || chunks < 1); {
		s := held[rand.IntN(len(held))]
		sample := audit.Sample{Ref: s.Ref(), Slice: s.Manifest()}
		claim.Samples = append(claim.Samples, sample)
		chunks += audit.LeafBytes / float64(sample.Slice.ChunkBytes)
	}
	return claim, true
}

// audit carries an audit out, and acts on the result.
func (t *Tracker) audit(ctx context.Context, a challenge) {
	err := audit.Examine(ctx, t.cfg.Host, a.claim)
	if _, excused := errors.AsType[*audit.ExcusedError](err); excused {
		select {
		case <-ctx.Done():
		case <-time.After(reportLag):
		}
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.judge(a, err, time.Now())
}

// judge acts on an audit that has ended with err.
func (t *Tracker) judge(a challenge, err error, now time.Time) {
	excuse, excused := errors.AsType[*audit.ExcusedError](err)
	outcome := passed
	switch {
	case errors.Is(err, audit.ErrDisproved) && t.listsAll(a.claim):
		outcome = failed
	case excused && t.withdrew(a.peer, excuse.Ref):
		outcome = void
	case err != nil && !excused && !t.stallDetector.steadySince(a.began, now):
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
		t.cfg.Log.Info("an audit has changed a peer's standing", "peer", id, "suspect", suspect, "error", err)
		t.index.SetSuspect(s.peer, suspect)
		t.atRest = false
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

// withdrew reports whether p is still here, and no longer claims a slice.
func (t *Tracker) withdrew(p *index.Peer, ref manifest.Ref) bool {
	s, slice := t.sessions[p.ID], t.index.Slice(ref)
	return s != nil && s.peer == p && (slice == nil || !p.Holds(slice))
}
