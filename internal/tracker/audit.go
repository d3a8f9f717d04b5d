package tracker

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Limits on the audits of all peers together.
const (
	auditsPerTick = 32 // plus what it takes to keep to auditPeriod
	maxAudits     = 256
)

// challenge is one audit of one peer.
type challenge struct {
	peer  *index.Peer
	claim audit.Claim
}

// dueAudits returns the audits to begin now, the largest claims first.
func (t *Tracker) dueAudits(now time.Time) (audits []challenge) {
	var due []*index.Peer
	for id := range t.auditor.due(now) {
		if s := t.sessions[id]; s != nil {
			due = append(due, s.peer)
		}
	}
	slices.SortFunc(due, func(a, b *index.Peer) int { return cmp.Compare(b.Claims(), a.Claims()) })
	most := min(auditsPerTick+len(t.index.Donors())/int(auditPeriod/tick), maxAudits-t.auditor.running)
	for _, p := range due[:min(len(due), most)] {
		if claim, ok := t.randomClaim(p); ok {
			t.auditor.begin(p.ID)
			audits = append(audits, challenge{p, claim})
			continue
		}
		t.auditor.excuse(p.ID, now)
		if p.Suspect() && p.Role == wire.Donor {
			t.demote(t.sessions[p.ID])
		}
		t.index.SetSuspect(p, false)
	}
	return audits
}

func (t *Tracker) randomClaim(p *index.Peer) (claim audit.Claim, ok bool) {
	skip := rand.IntN(max(p.Claims(), 1))
	for s := range p.Holdings() {
		if skip--; skip < 0 {
			slice, ok := t.cfg.Library.Slice(s.Ref())
			return audit.Claim{Peer: p.Peer, Ref: s.Ref(), Slice: slice}, ok
		}
	}
	return claim, false
}

// audit carries an audit out, and acts on the result.
func (t *Tracker) audit(ctx context.Context, a challenge) {
	err := audit.Examine(ctx, t.cfg.Host, a.claim)

	t.mu.Lock()
	defer t.mu.Unlock()
	verdict := passed
	switch _, listed := t.cfg.Library.Slice(a.claim.Ref); {
	case errors.Is(err, audit.ErrDisproved) && listed:
		verdict = failed
	case err != nil:
		verdict = unanswered
	}
	id := a.peer.ID
	s := t.sessions[id]
	t.auditor.conclude(id, a.peer.Role == wire.Donor, verdict, time.Now())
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
		t.noteAudit(s, verdict == passed, time.Now())
	}
	if verdict == failed && s.peer.Role == wire.Donor {
		s.out.push(&wire.Orders{Recheck: true})
	}
}
