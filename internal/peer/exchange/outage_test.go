package exchange_test

import (
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAnOutageShowsNoLaterTurnToAnOnlooker(t *testing.T) {
	t.Parallel()
	n := trackertest.New(t, 1).Add(wire.Donor, 50)
	n.Start()
	x := exchange.New(exchange.Config{Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Reader: n.Store, Store: n.Store, Private: true})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { x.Run(t.Context()) })
	x.NeedsOnlooker(true)
	if x.BeginTurn(); x.NeedsOnlooker(false) {
		t.Error("the next turn does not wait for the web server")
	}
}
