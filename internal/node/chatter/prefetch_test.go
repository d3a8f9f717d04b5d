package chatter

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

type hintedExchange struct {
	pager.Exchange
	hinted bool
}

func (x *hintedExchange) Prefetch(manifest.ModelID, []wire.Demand) { x.hinted = true }

func TestAPrivateChatterPrefetchesNothingOnATrackersWord(t *testing.T) {
	for _, private := range []bool{false, true} {
		x := new(hintedExchange)
		f := fetcher{Exchange: x, cfg: &Config{Private: private}}
		if f.Prefetch(1, nil); x.hinted == private {
			t.Errorf("when private is %v, hinted is %v", private, x.hinted)
		}
	}
}
