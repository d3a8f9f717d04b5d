package tracker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// audited is an auditor with one donor.
type audited struct {
	auditor
	peer *index.Peer
	now  time.Time
}

func newAudited() *audited {
	a := &audited{auditor{records: make(map[wire.PeerID]*record)}, &index.Peer{Peer: wire.Peer{Role: wire.Donor}}, time.Unix(0, 0)}
	a.noteClaims(a.peer, 1, 1, a.now)
	return a
}

// next waits for the donor's turn, and ends its audit with v.
func (a *audited) next(v auditOutcome) (suspect bool) {
	a.now = a.records[a.peer.ID].due
	a.begin(a.peer.ID)
	a.conclude(a.peer.ID, true, v, a.now)
	return a.suspects(a.peer.ID)
}

func TestOneWrongAnswerTakesALongRunToClear(t *testing.T) {
	a := newAudited()
	if a.next(passed) || !a.next(failed) {
		t.Fatal("it must be a suspect after a wrong answer, and not before")
	}
	a.noteLeaving(a.peer.ID)
	for i := 1; i <= clearingRun; i++ {
		if suspect := a.next(passed); suspect != (i < clearingRun) {
			t.Fatalf("after %d right answers, suspect is %v", i, suspect)
		}
	}
}

func TestAPauseDoesNotMakeItsAuditsDueAtOnce(t *testing.T) {
	const donors = 120
	a := auditor{records: make(map[wire.PeerID]*record)}
	now := time.Unix(0, 0)
	a.noteTick(now)
	for n := range donors {
		a.records[wire.PeerID{byte(n)}] = &record{due: now.Add(time.Duration(n+1) * time.Second)}
	}
	now = now.Add(time.Minute)
	boaster := wire.PeerID{donors - 1}
	a.makeDue(boaster, now)
	a.noteTick(now)
	if due := slices.Collect(a.due(now)); len(due) != 2 || !slices.Contains(due, boaster) {
		t.Errorf("after the pause %d audits are due; want that of its first second, and the urgent one", len(due))
	}
	for range auditPeriod / tick {
		now = now.Add(tick)
		a.noteTick(now)
	}
	if due := slices.Collect(a.due(now)); len(due) != donors {
		t.Errorf("one period after the pause, only %d of %d donors are due", len(due), donors)
	}
}

func TestSilenceIsForgivenTwice(t *testing.T) {
	a := newAudited()
	var got []bool
	for _, v := range []auditOutcome{unanswered, unanswered, passed, unanswered, unanswered, unanswered, passed, passed, passed} {
		got = append(got, a.next(v))
	}
	if want := []bool{5: true, 6: true, 7: true, 8: false}; !slices.Equal(got, want) {
		t.Errorf("suspect after each: %v, want %v", got, want)
	}
}

func TestRediallingDoesNotWipeTheRecord(t *testing.T) {
	a := newAudited()
	for range maxUnanswered {
		a.next(unanswered)
		// The donor reports no slices for a moment.
		a.excuse(a.peer.ID, a.now)
		a.noteLeaving(a.peer.ID)
		a.noteClaims(a.peer, 1, 1, a.now)
	}
	if !a.forfeited(a.peer.ID) {
		t.Error("a donor that answered no audit has kept its standing")
	}
}

func TestWithdrawingWhatIsAskedForGainsLittleTime(t *testing.T) {
	a := newAudited()
	for i := 1; i <= maxVoid+maxUnanswered; i++ {
		if suspect := a.next(void); suspect != (i == maxVoid+maxUnanswered) {
			t.Fatalf("after %d such audits, suspect is %v", i, suspect)
		}
	}
}

func TestSuddenClaimIsAuditedAtOnce(t *testing.T) {
	a := newAudited()
	chatter := &index.Peer{Peer: wire.Peer{ID: wire.PeerID{1}}}
	a.noteClaims(chatter, 10, 0, a.now)
	if a.records[chatter.ID] != nil {
		t.Error("an ordinary chatter is to be audited")
	}
	a.noteClaims(chatter, suddenClaim, 0, a.now)
	if !slices.Contains(slices.Collect(a.due(a.now)), chatter.ID) {
		t.Error("a boastful chatter is not")
	}
	a.noteClaims(a.peer, 3, 1, a.now)
	if !slices.Contains(slices.Collect(a.due(a.now)), a.peer.ID) {
		t.Error("nor is a donor that claims more than it was told to take")
	}
}

// The documents promise that a donor which lacks a tenth of its slices is caught within five minutes, 99 times in 100.
func TestDonorThatLacksATenthIsCaughtInTime(t *testing.T) {
	const donors, claims = 20_000, 100
	x := index.New(rand.New(rand.NewPCG(1, 1)))
	m := indextest.Model{Name: 1, Slices: claims, SliceBytes: manifest.DefaultChunkBytes}
	x.SetModels(m)
	p := x.Join(wire.Peer{Role: wire.Donor}, indextest.Network(1))
	x.Report(p, &wire.Report{News: []wire.News{{Model: m.Name, Held: m.All()}}}, time.Time{})
	passes := func() bool {
		claim, _ := randomClaim(p, false)
		return !slices.ContainsFunc(claim.Samples, func(s audit.Sample) bool { return s.Ref.Index%10 == 0 })
	}

	late := 0
	for range donors {
		a := newAudited()
		a.next(passed)
		// The slices are lost at the worst moment, when the next audit is a whole period away.
		lostAt := a.now
		for passes() {
			a.next(passed)
		}
		if !a.next(failed) || a.now.Add(audit.Timeout).Sub(lostAt) > 5*time.Minute {
			late++
		}
	}
	// 0.64% of the donors are expected to be caught late, so 1% is six standard deviations away.
	if late > donors/100 {
		t.Errorf("%d of %d were not caught in time", late, donors)
	}
}

func TestFailuresLongAgoDoNotLengthenTheWait(t *testing.T) {
	a := newAudited()
	for range 20 {
		a.next(failed)
		if wait := a.records[a.peer.ID].due.Sub(a.now); wait != firstWait {
			t.Fatalf("a donor that fails once in an hour waits %v", wait)
		}
		for range forgivingRun {
			a.next(passed)
		}
	}
}
