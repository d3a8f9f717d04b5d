package exchange

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAnOnlookerIsASourceOnlyOfWhatNobodyElseHas(t *testing.T) {
	onlooker := wire.Source{Peer: wire.Peer{ID: wire.PeerID{1}}, Whole: true}
	isOnlooker := func(p wire.Peer) bool { return p.ID == onlooker.ID }
	for name, c := range map[string]struct {
		other          wire.Source
		onTheWeb, used bool
	}{
		"another holder":            {other: wire.Source{Whole: true}},
		"a web server":              {onTheWeb: true},
		"a peer that has only part": {used: true},
	} {
		left := withoutOnlookers([]wire.Source{onlooker, c.other}, isOnlooker, c.onTheWeb)
		if isOnlooker(left[0].Peer) != c.used {
			t.Errorf("beside %s, the sources are %v", name, left)
		}
	}
}
