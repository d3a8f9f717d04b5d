package trackerclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTheFirstTrackerToAnswerDoesNotSettleTheCatalogue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, sessions := withSessions(t, 3)
		speak := func(s *session) {
			s.noteHeard(time.Now())
			s.handle(&wire.State{CatalogConfirmed: true}, time.Now())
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

func TestATrackerWhoseCatalogueWasRefusedConfirmsNothing(t *testing.T) {
	client, sessions := withSessions(t, 1)
	sessions[0].noteHeard(time.Now())
	sessions[0].handle(&wire.State{CatalogConfirmed: true, CatalogVersion: 7}, time.Now())
	if client.Fresh() {
		t.Error("the node's catalogue counts as the newest")
	}
}
