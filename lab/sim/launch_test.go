package sim_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/sim"
)

// spreading has no chats. Its seed needs 100 s to send the model once, and stops at 200 s.
const spreading = `
name: spreading
seed: 1
scale: 1000
limit_s: 201
models:
  - {name: m, layers: 1, experts: %d, top_k: 2, slice_mb: 21, dense_mb: 21, token_ms: 50, published: 0, routing: {hot: 0, zipf: 0.8, topics: 1}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: %g, delay_ms: 7}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000, delay_ms: 7}]}
  - {name: donors, role: donor, count: %d, disk_gb: 5, links: [%s]}
events:
  - {at_s: 200, do: kill, who: seed, count: 1}
`

func TestAModelLeavesItsSeedOnceAndWithoutAPause(t *testing.T) {
	const home = "{down: 300, up: 25, delay_ms: 8}"
	for name, c := range map[string]struct {
		slices, donors int
		links          string
		// oneS and threeS are the simulated times by which every slice must have one copy, and three.
		oneS, threeS float64
	}{
		"many donors at a slow seed": {slices: 18, donors: 60, links: home, oneS: 108, threeS: 125},
		"donors that cannot keep up": {slices: 180, donors: 4, links: home, oneS: 108},
		"donors that trickle": {slices: 180, donors: 20, oneS: 150, threeS: 160,
			links: "{share: 0.5, down: 300, up: 100, delay_ms: 8}, {share: 0.5, down: 0.5, up: 0.5, delay_ms: 8}"},
		"a few fast uplinks": {slices: 300, donors: 24, oneS: 108, threeS: 135,
			links: "{share: 0.8, down: 300, up: 15, delay_ms: 15}, {share: 0.2, down: 500, up: 500, delay_ms: 8}"},
		"slow downlinks": {slices: 120, donors: 30, links: "{down: 25, up: 25, delay_ms: 8}", oneS: 125, threeS: 150},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seedMbit := float64(c.slices) * 21 * 8 / 100
			r := run(t, sim.DefaultOptions(), launch, fmt.Sprintf(spreading, c.slices-1, seedMbit, c.donors, c.links))
			t.Log(r.SpreadS)
			late := func(copies int, limitS float64) bool {
				return limitS > 0 && (len(r.SpreadS) < copies || r.SpreadS[copies-1] > limitS)
			}
			if late(1, c.oneS) || late(wire.Floor, c.threeS) {
				t.Errorf("every slice had one copy, two and three after %v s", r.SpreadS)
			}
		})
	}
}

// Only the fast donors can pass this model on as quickly as the seed sends it, and they are behind NAT.
const uneven = `
name: uneven
seed: 1
scale: 1000
limit_s: 201
models:
  - {name: m, layers: 1, experts: 1249, top_k: 2, slice_mb: 5, dense_mb: 5, token_ms: 50, published: 0, routing: {hot: 0, zipf: 0.8, topics: 1}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 500, delay_ms: 7}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000, delay_ms: 7}]}
  - {name: slow, role: donor, count: 3, disk_gb: 10, links: [{down: 100, up: 10, delay_ms: 20}]}
  - {name: homes, role: donor, count: 7, disk_gb: 10, links: [{down: 300, up: 25, delay_ms: 15}]}
  - {name: fast, role: donor, count: 2, disk_gb: 10, links: [{down: 500, up: 500, delay_ms: 8}], nat: {cone: 1}}
events:
  - {at_s: 200, do: kill, who: seed, count: 1}
`

func TestDonorsPassAModelOnInProportionToTheirUplinks(t *testing.T) {
	t.Parallel()
	r := run(t, sim.DefaultOptions(), launch, uneven)
	t.Log(r.SpreadS)
	if len(r.SpreadS) < wire.Floor || r.SpreadS[0] > 110 || r.SpreadS[wire.Floor-1] > 150 {
		t.Errorf("every slice had one copy, two and three after %v simulated seconds, and the seed needs 100", r.SpreadS)
	}
}

func TestTwoDonorsThatCopyFromOneHolderTrade(t *testing.T) {
	t.Parallel()
	// The seed sends 30 slices in 100 s. A holder needs 17 s to send one, and the last two copies come through one holder.
	r := run(t, sim.DefaultOptions(), launch, fmt.Sprintf(spreading, 29, 50.4, 100, "{down: 100, up: 10, delay_ms: 8}"))
	t.Log(r.SpreadS)
	if len(r.SpreadS) < wire.Floor || r.SpreadS[wire.Floor-1]-r.SpreadS[0] > 24 {
		t.Errorf("every slice had one copy, two and three after %v s", r.SpreadS)
	}
}
