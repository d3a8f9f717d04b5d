package tracker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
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
func (a *audited) next(v verdict) (suspect bool) {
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

func TestSilenceIsForgivenTwice(t *testing.T) {
	a := newAudited()
	var got []bool
	for _, v := range []verdict{unanswered, unanswered, passed, unanswered, unanswered, unanswered, passed, passed, passed} {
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
		a.excuse(a.peer.ID, a.now) // it claims nothing for a moment
		a.noteLeaving(a.peer.ID)
		a.noteClaims(a.peer, 1, 1, a.now)
	}
	if !a.forfeited(a.peer.ID) {
		t.Error("a donor that answered no audit has kept its standing")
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
	if a.noteClaims(a.peer, 3, 1, a.now); !slices.Contains(slices.Collect(a.due(a.now)), a.peer.ID) {
		t.Error("nor is a donor that claims more than it was told to take")
	}
}

// The documents promise 88 minutes, 99 times in 100.
func TestDonorThatLacksATenthIsCaughtInTime(t *testing.T) {
	const donors = 20_000
	rng, late := rand.New(rand.NewPCG(1, 1)), 0
	for range donors {
		a := newAudited()
		for rng.IntN(10) > 0 {
			a.next(passed)
		}
		if !a.next(failed) || a.now.Sub(time.Unix(0, 0)) > 88*time.Minute {
			late++
		}
	}
	if late > donors*12/1000 { // 1%, and three deviations
		t.Errorf("%d of %d were not caught in time", late, donors)
	}
}
