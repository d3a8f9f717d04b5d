package tracker

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Identities are free, so a donor begins on probation: it is a source, but its
// copies do not count, hold back no order and witness no eviction. It becomes
// established in one of three ways:
//
//   - It fetches a slice on this tracker's trial order, and then passes trialAudits audits.
//   - It passes every audit for longProbation. That is for a donor that cannot be
//     given a trial, as when it came with every slice.
//   - It shows a voucher from one of the swarm's trackers.
//
// Progress belongs to the session, so a donor that hangs up starts again.
const (
	trialAudits   = 2
	longProbation = 10 * time.Minute
)

// probation is a donor's progress toward being established.
type probation struct {
	// passedSince is when the donor's unbroken run of passed audits began.
	passedSince time.Time
	// passedTrials counts the audits that the donor has passed in a row since it fetched its trial slice.
	passedTrials int
}

// noteAudit records an audit's result, and reports whether probation is over.
func (p *probation) noteAudit(passed, delivered bool, now time.Time) (over bool) {
	if !passed {
		*p = probation{}
		return false
	}
	if p.passedSince.IsZero() {
		p.passedSince = now
	}
	if delivered {
		p.passedTrials++
	}
	return p.passedTrials >= trialAudits || now.Sub(p.passedSince) >= longProbation
}

// noteAudit ends a donor's probation if an audit has completed it, and renews the voucher of a donor that has come from another tracker.
// Renewing it any sooner would, whenever a tracker died, have all donors show all trackers a new signature at once.
func (t *Tracker) noteAudit(s *session, passed bool, now time.Time) {
	switch {
	case !s.peer.OnProbation():
		if passed && s.owesVoucher() {
			s.vouchFor()
		}
	case s.probation.noteAudit(passed && !s.peer.Suspect(), s.peer.Delivered(), now):
		t.establish(s)
		s.vouchFor()
	case passed && s.peer.Delivered():
		t.auditor.makeDue(s.peer.ID, now)
	}
}

func (t *Tracker) establish(s *session) {
	t.index.SetProbation(s.peer, false)
	t.auditor.restore(s.peer.ID)
	t.unsettle()
}

// demote puts a donor back on probation.
func (t *Tracker) demote(s *session) {
	s.probation = probation{}
	t.index.SetProbation(s.peer, true)
	t.unsettle()
}

// dropForgedVoucher takes the voucher out of hello if it is forged. It is
// called outside the tracker's lock, since a signature takes time to check.
func dropForgedVoucher(hello *wire.Hello) {
	if !hello.Voucher.IsFor(hello.Self.ID) {
		hello.Voucher = wire.Voucher{}
	}
}

// checkVoucher ends the probation of a donor that has shown a valid voucher, and replaces a voucher whose signer has been retired.
func (t *Tracker) checkVoucher(s *session) {
	signedBy := func(tracker wire.Peer) bool { return tracker.ID == s.vouchedBy }
	mayUseVoucher := s.peer.OnProbation() && !t.auditor.forfeited(s.peer.ID)
	if mayUseVoucher && slices.ContainsFunc(t.cfg.Metadata.Trackers(), signedBy) {
		t.establish(s)
	}
	if s.owesVoucher() && !slices.ContainsFunc(t.cfg.Metadata.Trackers(), signedBy) {
		s.vouchFor()
	}
}

// owesVoucher reports whether an established donor takes this tracker's orders, but has no voucher from it.
// The donor should get one, so that it still has a valid one if the other tracker is retired.
func (s *session) owesVoucher() bool {
	lacksOurVoucher := !s.vouched && s.vouchedBy != s.tracker.id
	deservesVoucher := s.peer.Established() && s.peer.Following
	return deservesVoucher && lacksOurVoucher
}

func (s *session) vouchFor() {
	s.vouched = true
	s.out.push(wire.NewVoucher(s.tracker.cfg.Key, s.peer.ID))
}
