package sim

import (
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// troubled has all that makes one host depend on another: relays, punches, liars, evictions, churn and each kind of event.
const troubled = `
name: troubled
seed: 1
scale: 1000
limit_s: 45
models:
  - {name: m, layers: 3, experts: 16, top_k: 2, slice_mb: 3, dense_mb: 6, token_ms: 50, published: 0, routing: {hot: 0, zipf: 0.8, topics: 2}}
  - {name: old, layers: 2, experts: 10, top_k: 2, slice_mb: 2, dense_mb: 2, token_ms: 50, published: before, routing: {hot: 0, zipf: 0.8, topics: 2}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 200, up: 200, delay_ms: 10}]}
  - name: donors
    role: donor
    count: 12
    disk_gb: 0.05
    links: [{down: 200, up: 50, delay_ms: 15}]
    nat: {cone: 0.4, symmetric: 0.6}
    churn: {per_hour: 40, how: leave, replaced: true}
  - name: crowd
    role: chatter
    count: 16
    disk_gb: 1
    links: [{share: 0.8, down: 200, up: 25, delay_ms: 15}, {share: 0.2, down: 500, up: 500, delay_ms: 8}]
    nat: {cone: 0.4, symmetric: 0.6}
    misbehave: {corrupt: 0.06, boast: 0.06, stall: 0.06, leech: 0.06}
    exaggerate: 0.2
    arrive: {from_s: 0, over_s: 10, shape: even}
    chat: {model: m, turns: 2, prompt_tokens: 8, reply_tokens: 5, think_s: 1}
    stay_s: 3
events:
  - {at_s: 3, do: rot, who: donors, count: 2, factor: 0.3}
  - {at_s: 4, do: pause, who: crowd, count: 2, for_s: 3}
  - {at_s: 5, do: kill, who: donors, count: 2, pick: busiest, for_s: 5}
  - {at_s: 6, do: cut, who: donors, count: 2, for_s: 4}
  - {at_s: 7, do: wipe, who: trackers, count: 1, for_s: 3}
  - {at_s: 8, do: slow, who: seed, count: 1, factor: 0.5, for_s: 3}
  - {at_s: 9, do: rewind, who: crowd, count: 1, for_s: 1}
  - {at_s: 9, do: kill, who: seed, count: 1, for_s: 12}
`

func TestTheResultIsTheSameOnAnyNumberOfCores(t *testing.T) {
	for name, text := range map[string]string{
		"ideal links":           troubled,
		"short and lossy links": strings.Replace(troubled, "delay_ms: 8", "delay_ms: 2, loss_percent: 1", 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse([]byte(text), "")
			if err != nil {
				t.Fatal(err)
			}
			p := plan.New(s, s.Seed)
			needs, err := workload.Needs(t.Context(), p, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			runOn := func(cores int) Result {
				opts := DefaultOptions()
				opts.Cores = cores
				opts.Explain = true
				opts.alwaysSplit = true
				r, err := Run(p, needs, opts)
				if err != nil {
					t.Fatal(err)
				}
				return r
			}
			alone := runOn(1)
			if alone.CircuitBytes == 0 || alone.CopiedBytes == 0 || len(alone.RepairsS) == 0 {
				t.Fatalf("the swarm must relay, copy and repair, but had %+v and repairs of %v s", alone.Traffic, alone.RepairsS)
			}
			for _, cores := range []int{2, 7} {
				if r := runOn(cores); !reflect.DeepEqual(r, alone) {
					t.Errorf("the traffic was %+v on one core, and %+v on %d", alone.Traffic, r.Traffic, cores)
				}
			}
		})
	}
}

func TestAPanicOnAnotherCoreReachesTheCaller(t *testing.T) {
	w := &world{Options: Options{Cores: 2}}
	defer func() {
		if cause, _ := recover().(string); !strings.Contains(cause, "the policy is broken") {
			t.Errorf("the caller recovered %q", cause)
		}
	}()
	var calls atomic.Int32
	both := make(chan struct{})
	w.inParallel(2, 1, func(int) {
		if calls.Add(1) == 2 {
			close(both)
		}
		<-both
		panic("the policy is broken")
	})
}
