package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestUnsureGuessesSpareTheSeedWhileANeighbourChats(t *testing.T) {
	l := newLone()
	chatter := wire.PeerID{2}
	l.Connected(chatter, netip.MustParsePrefix("198.51.100.0/24"))
	l.Receive(chatter, &wire.Greeting{Self: wire.Peer{ID: chatter, Role: wire.Chatter}})
	l.Receive(chatter, &wire.Request{UrgencyMs: 1000})
	p := l.download.prefetch
	p.watchRivals()
	seed := &neighbour{kind: seedSource}
	if atSeed, atVolunteer := p.price(seed), p.price(l.byID[other]); atSeed == 0 || atVolunteer > 0 {
		t.Errorf("beside a chat, a guess costs %v at the seed and %v at an idle volunteer", atSeed, atVolunteer)
	}
	l.pass((evidenceS + 1) * time.Second)
	if atSeed := p.price(seed); atSeed > 0 {
		t.Errorf("long after that chat, a guess costs %v at the seed", atSeed)
	}
}
