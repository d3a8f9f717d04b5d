package exchange

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAnOnlookerIsASourceOnlyOfWhatNobodyElseHas(t *testing.T) {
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
