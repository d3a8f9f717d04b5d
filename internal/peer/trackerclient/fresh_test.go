package trackerclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTheFirstTrackerToAnswerDoesNotSettleTheCatalogue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, sessions := withSessions(t, 3)
		speak := func(s *session) {
			s.handle(&wire.State{CatalogConfirmed: true}, time.Now())
			answerQuestion(s)
		}
		freshen := func(want time.Duration, why string) {
			t.Helper()
			began := time.Now()
			if !client.Freshen(t.Context()) || (time.Since(began)-want).Abs() > 10*time.Millisecond {
				t.Errorf("%s: it waited %v", why, time.Since(began))
			}
		}
		speak(sessions[0])
		client.setSession(sessions[2].link, nil, ErrNoTracker)
		time.AfterFunc(300*time.Millisecond, func() { speak(sessions[1]) })
		freshen(300*time.Millisecond, "a distant tracker is waited for, and a failed one is not")

		time.Sleep(time.Minute)
		speak(sessions[0])
		freshen(othersPatience, "a silent tracker is waited for briefly")
		freshen(0, "it is not waited for again")
	})
}

func TestAChatSoonAfterAFailedWaitNoticesATrackerThatIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, sessions := withSessions(t, 1)
		s := sessions[0]
		s.link.network = new(network.TrackerLink)
		client.setSession(s.link, nil, ErrNoTracker)
		client.Freshen(t.Context())
		began := time.Now()
		if client.Freshen(t.Context()) || time.Since(began) > probePatience {
			t.Errorf("with the tracker still away, it waited %v", time.Since(began))
		}
		time.AfterFunc(100*time.Millisecond, func() {
			client.setSession(s.link, s, nil)
			s.noteHeard(time.Now())
		})
		time.AfterFunc(time.Second, func() {
			s.handle(&wire.State{CatalogConfirmed: true}, time.Now())
			answerQuestion(s)
		})
		if !client.Freshen(t.Context()) {
			t.Error("the tracker was not waited for")
		}
	})
}

func TestATrackerWhoseCatalogueWasRefusedConfirmsNothing(t *testing.T) {
	client, sessions := withSessions(t, 1)
	answerQuestion(sessions[0])
	sessions[0].handle(&wire.State{CatalogConfirmed: true, CatalogVersion: 7}, time.Now())
	if client.Fresh() {
		t.Error("the node's catalogue counts as the newest")
	}
}

func TestACatalogueThatIsOnItsWayIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, sessions := withSessions(t, 2)
		sessions[1].handle(&wire.State{CatalogConfirmed: true}, time.Now())
		// send has the first tracker send a part of a catalogue each second, while the second confirms the old one.
		send := func(seconds int) {
			for s := 1; s <= seconds && t.Context().Err() == nil; s++ {
				answerQuestion(sessions[1])
				client.NoteProgress(sessions[0].link.tracker, wire.Header{Kind: wire.KindCatalog}, s*10_000)
				ctxtime.Sleep(t.Context(), time.Second)
			}
			client.NoteEnd(sessions[0].link.tracker)
		}
		freshen := func(want time.Duration, why string) {
			t.Helper()
			synctest.Wait()
			began := time.Now()
			client.Freshen(t.Context())
			if (time.Since(began) - want).Abs() > 2*othersPatience {
				t.Errorf("%s: it waited %v", why, time.Since(began))
			}
		}
		go send(20)
		freshen(20*time.Second, "a slow catalogue is waited for")

		time.Sleep(time.Hour)
		go send(1000)
		freshen(defaultPatience, "an endless one is waited for only as long as a chat waits")
		freshen(0, "the next chat does not wait for it")
	})
}

func TestATrackerOnAnotherBranchOfTheCatalogueBearsOutNoDeletion(t *testing.T) {
	client, sessions := withSessions(t, 1)
	own := client.metadata.Catalog().Stamp()
	for _, digest := range []uint64{own.Digest, own.Digest + 1} {
		sessions[0].noteHeard(time.Now())
		sessions[0].handle(&wire.State{Ready: true, CatalogVersion: own.Version, CatalogDigest: digest}, time.Now())
		client.trackers.leader = sessions[0]
		if same := digest == own.Digest; client.Current() != same || client.Corroborated() != same {
			t.Errorf("the digests are equal: %v; current: %v; corroborated: %v", same, client.Current(), client.Corroborated())
		}
	}
}

// answerQuestion has the node ask its tracker something, and the tracker answer all that it has been asked.
func answerQuestion(s *session) {
	s.client.mu.Lock()
	s.checkCurrency(time.Now())
	for len(s.calls) > 0 {
		s.answer(new(wire.Sources), time.Now())
	}
	s.client.mu.Unlock()
	s.noteHeard(time.Now())
}

func TestMessagesThatWaitedOutAPauseConfirmNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, sessions := withSessions(t, 1)
		s := sessions[0]
		s.checkCurrency(time.Now())
		time.Sleep(45 * time.Second)
		for _, waited := range []wire.Message{&wire.State{CatalogConfirmed: true}, new(wire.Sources)} {
			s.noteHeard(time.Now())
			if err := s.handle(waited, time.Now()); err != nil || client.Fresh() {
				t.Errorf("after an old %T, the catalogue counts as the newest, or: %v", waited, err)
			}
		}
		if answerQuestion(s); !client.Fresh() {
			t.Error("the answer to a new question confirms nothing")
		}
	})
}

func TestATrackerThatHasLongBeenUnableToConfirmIsNotWaitedFor(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for name, c := range map[string]struct {
		state         wire.State
		doubted, want time.Duration
	}{
		"its seed is away":         {wire.State{Ready: true}, 5 * time.Second, roundTrip},
		"it has only just lost it": {wire.State{Ready: true}, 0, freshenPatience},
		"it is catching up":        {wire.State{}, 5 * time.Second, freshenPatience},
		"it has a newer catalogue": {wire.State{Ready: true, CatalogVersion: 7}, 5 * time.Second, freshenPatience},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, sessions := withSessions(t, 1)
			sessions[0].handle(&wire.State{Ready: true, CatalogConfirmed: true}, time.Now())
			time.Sleep(time.Minute)
			sessions[0].handle(&c.state, time.Now())
			time.Sleep(c.doubted)
			began := time.Now()
			time.AfterFunc(roundTrip, func() { answerQuestion(sessions[0]) })
			if client.redialUntil(t.Context(), client.Fresh) || (time.Since(began)-c.want).Abs() > 20*time.Millisecond {
				t.Errorf("%s: it waited %v", name, time.Since(began))
			}
		})
	}
}
