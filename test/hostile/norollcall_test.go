//go:build linux

package hostile

import (
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorThatKnowsNoRollCallIsAskedForItsInventory(t *testing.T) {
	o := newOrphan(t, quickRound)
	older := o.donors[len(o.donors)-1].Host()
	older.Handle(network.RollCall, func(conn network.Conn) { conn.Close() })
	var asked atomic.Bool
	older.Handle(network.Proof, func(conn network.Conn) {
		defer conn.Close()
		if question, _ := wire.NewReader(conn).Read(); question != nil && question.Kind() == wire.KindHave {
			asked.Store(true)
		}
	})
	o.await("another donor asks for its inventory", asked.Load)
}
