package exchange

import (
	"testing"
	"time"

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
		need := sliceNeed{onTheWeb: c.onTheWeb, isOnlooker: isOnlooker, isConnected: func(wire.PeerID) bool { return false }}
		left := failedHolders{}.shun([]wire.Source{onlooker, c.other}, need, time.Unix(1, 0))
		if isOnlooker(left[0].Peer) != c.used {
			t.Errorf("beside %s, the sources are %v", name, left)
		}
	}
}

func TestHoldersThatHaveFailedAreNotWaitedForAgain(t *testing.T) {
	donor, web := holder{peer: wire.PeerID{1}}, holder{webServerOf: 1}
	failed := failedHolders{}
	for _, step := range []struct {
		name          string
		holders       []holder
		minute        int64
		starved, used bool
	}{
		{name: "nobody has the whole slice", used: true},
		{name: "another holder", holders: []holder{donor}},
		{name: "a web server", holders: []holder{web}},
		{name: "both let a fetch starve", holders: []holder{donor, web}, starved: true, used: true},
		{name: "the next fetch", holders: []holder{donor, web}, used: true},
		{name: "a third holder", holders: []holder{donor, {peer: wire.PeerID{2}}}},
		{name: "the donor is back", holders: []holder{{peer: donor.peer, connected: true}}},
		{name: "minutes later", holders: []holder{web}, minute: 3},
	} {
		if used := failed.needOnlooker(step.holders, step.starved, time.Unix(60*step.minute, 0)); used != step.used {
			t.Errorf("%s: used is %v", step.name, used)
		}
	}
}
