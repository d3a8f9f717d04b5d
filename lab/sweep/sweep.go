// Package sweep simulates many swarms side by side, sums up how they did, and
// compares two such sweeps swarm by swarm.
package sweep

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/sim"
	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

// Outcome is how one swarm did.
type Outcome struct {
	Name  string `json:"name"`
	Seed  int64  `json:"seed"`
	Nodes int    `json:"nodes"`
	// Profile says that some model was published with a usage profile.
	Profile bool `json:"profile"`
	// TookS is how many seconds of real time the simulation took.
	TookS    float64        `json:"took_s"`
	RepairsS []float64      `json:"repairs_s"`
	SpreadS  []float64      `json:"spread_s,omitempty"`
	Traffic  sim.Traffic    `json:"traffic"`
	Uplinks  uplinks.Ledger `json:"uplinks"`
	// UntilS is the time at which the run was stopped early, or zero if it was not.
	UntilS float64 `json:"until_s,omitempty"`
	Turns  []Turn  `json:"turns"`
}

// Turn is a turn that counts, with its stalls in the two ideal swarms.
type Turn struct {
	sim.Turn
	// Liar means that the turn's chatter exaggerates its waits, so the turn counts only if it fails.
	Liar        bool    `json:"liar,omitempty"`
	IdealStallS float64 `json:"ideal_stall_s"`
	BestStallS  float64 `json:"best_stall_s"`
}

func (o *Outcome) label() string { return fmt.Sprintf("%s/%d", o.Name, o.Seed) }

// PrepareAll is Prepare for many plans, on all cores.
func PrepareAll(ctx context.Context, plans []*plan.Plan, cacheDir string) ([]*Swarm, error) {
	swarms := make([]*Swarm, len(plans))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range plans {
		g.Go(func() (err error) {
			swarms[i], err = Prepare(ctx, p, cacheDir)
			return err
		})
	}
	return swarms, g.Wait()
}

// Run simulates each swarm, on all cores. It begins with the largest, so that the cores finish together.
func Run(ctx context.Context, swarms []*Swarm, opts sim.Options) ([]Outcome, error) {
	order := make([]int, len(swarms))
	sizes := make([]float64, len(swarms))
	for i, s := range swarms {
		order[i] = i
		sizes[i] = s.neededMB()
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })

	outcomes := make([]Outcome, len(swarms))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, i := range order {
		g.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			outcomes[i], err = swarms[i].run(ctx, opts)
			return err
		})
	}
	return outcomes, g.Wait()
}

// run turns a policy's panic into an error that names the swarm, so that it can be run again alone.
func (s *Swarm) run(ctx context.Context, opts sim.Options) (o Outcome, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
		if err != nil {
			err = fmt.Errorf("%s, seed %d: %w", s.Plan.Scenario.Name, s.Plan.Seed, err)
		}
	}()
	began := time.Now()
	r, err := s.Simulate(ctx, opts)
	o = s.Outcome(r)
	o.TookS = time.Since(began).Seconds()
	return o, err
}

// Save writes outcomes to a file, one line of JSON each.
func Save(path string, outcomes []Outcome) error {
	var lines []byte
	for _, o := range outcomes {
		line, err := json.Marshal(o)
		if err != nil {
			return err
		}
		lines = append(append(lines, line...), '\n')
	}
	return os.WriteFile(path, lines, 0o644)
}

// Load reads what Save wrote.
func Load(path string) (outcomes []Outcome, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for decoder := json.NewDecoder(f); decoder.More(); {
		var o Outcome
		if err := decoder.Decode(&o); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		outcomes = append(outcomes, o)
	}
	return outcomes, nil
}
