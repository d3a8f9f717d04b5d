package trackerclient

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATrackerThatIsBehindIsToldWhichQueriesHaveTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{started: time.Now()}
		l := &link{client: c, tried: true}
		s := &session{
			client: c, link: l, conn: new(network.TrackerSession), owedSince: time.Now(), silent: true,
			timer: time.NewTimer(time.Hour), urgent: make(chan struct{}, 1),
		}
		l.session = s
		c.trackers.links = []*link{l}
		for range 2 {
			go ask[*wire.Sources](t.Context(), c, about(askedModel), new(wire.Lookup))
			<-s.urgent
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		if sent := s.outgoing(time.Now()); len(sent) > 0 {
			t.Fatalf("while both queries were awaited, the tracker was sent %v", sent)
		}
		for _, awaited := range []int{1, 0} {
			<-s.urgent
			if sent := s.outgoing(time.Now()); !reflect.DeepEqual(sent, []wire.Message{&wire.Abandon{Except: awaited}}) {
				t.Errorf("with %d queries still awaited, the tracker was sent %v", awaited, sent)
			}
		}
		if sent := s.outgoing(time.Now()); len(sent) > 0 {
			t.Errorf("the tracker was told again: %v", sent)
		}
		for range 2 {
			if err := s.handle(new(wire.Sources), time.Now()); err != nil {
				t.Errorf("the empty answer to an abandoned query ended the session: %v", err)
			}
		}
	})
}
