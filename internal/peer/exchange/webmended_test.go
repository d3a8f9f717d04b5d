package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAServerThatSentWrongBytesIsAskedAgainWithinAUsersPatience(t *testing.T) {
	for _, c := range []struct {
		class    wire.Class
		after    time.Duration
		askedNow bool
	}{
		{wire.ClassDemand, time.Second, false}, {wire.ClassDemand, DefaultPatience / 2, true}, {wire.ClassRepair, DefaultPatience / 2, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &webServer{wrongAt: time.Now(), backoffUntil: time.Now().Add(time.Second << maxMismatches)}
			x := &Exchange{cfg: Config{Patience: DefaultPatience}, web: map[manifest.ModelID]*webServer{0: s}}
			time.Sleep(c.after)
			if (webServers{x}).forgive(&fetch{class: c.class, missing: []manifest.Ref{{}}}); (time.Until(s.backoffUntil) <= 0) != c.askedNow {
				t.Errorf("%+v did not hold", c)
			}
		})
	}
}
