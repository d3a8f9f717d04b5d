package trackerclient

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATrackerThatReadsNothingHoldsLittleOfAPeersMemory(t *testing.T) {
	_, sessions := withSessions(t, 1)
	s := sessions[0]
	for model := range manifest.ModelID(100) {
		orders := new(wire.Orders)
		for index := range uint32(wire.MaxOrders) {
			orders.Fetch = append(orders.Fetch, wire.Assignment{Ref: manifest.Ref{Model: model, Index: index}})
		}
		s.handle(orders, time.Now())
	}
	if declined := len(s.news.failed); declined > maxDeclined+wire.MaxOrders {
		t.Errorf("%d declined orders are waiting", declined)
	}
	if s.handle(&wire.State{Models: []manifest.ModelID{1, 2, 1}}, time.Now()) == nil {
		t.Error("a model may be listed twice")
	}
}
