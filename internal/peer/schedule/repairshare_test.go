package schedule

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor moves a repair's ask between two busy holders, so each of them sees it only now and then.
func TestARepairThatComesAndGoesGetsItsShareAndNoMore(t *testing.T) {
	const chunks = 120
	l := newLone()
	chatter := wire.PeerID{2}
	l.Connected(chatter, subnet(1))
	heir, chat, shares := l.byID[other], l.byID[chatter], &l.upload.shares
	repairs := 0
	for i := range chunks {
		shares.now = shares.now.plus(2 * shares.StaleAskS)
		shares.activate(chat, wire.ClassDemand)
		asking := i%2 == 0
		if asking {
			shares.activate(heir, wire.ClassRepair)
		}
		if asking && shares.owed(&shares.copying[wire.ClassRepair]) {
			shares.charge(heir, wire.ClassRepair, loneChunkBytes)
			repairs++
		} else {
			shares.charge(chat, wire.ClassDemand, loneChunkBytes)
		}
	}
	if repairs != chunks/4 {
		t.Errorf("the repair got %d of %d chunks", repairs, chunks)
	}
}
