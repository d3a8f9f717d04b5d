package schedule

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Receipts that take a second, whatever the load, must not pass for a full link.
func TestASeedFindsItsUplinkBehindSlowReceivers(t *testing.T) {
	const (
		stepS    = 0.01
		receiptS = 1.0
		wanted   = 400 // chunks a second
	)
	u := newUplink(wire.Seed)
	receivers := make([]*neighbour, 50)
	for i := range receivers {
		receivers[i] = &neighbour{rttS: 0.1}
	}
	next := 0
	for now := instant(1e4); now < 1e4+60; now += stepS {
		for _, n := range receivers {
			for len(n.flights) > 0 && now.since(n.flights[0].at) > receiptS {
				n.reported++
				u.land(now, n, false)
			}
		}
		for ; u.open(now); next++ {
			u.launch(now, receivers[next%len(receivers)], 1, false)
		}
		if u.rate(now) >= wanted {
			return
		}
	}
	t.Errorf("after a minute the seed believes in %.0f chunks a second, on a link without limit", u.peak)
}
