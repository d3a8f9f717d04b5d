// Package draw makes swarms at random, from all that a scenario can say and in any combination: several models, recorded routing,
// long replies, small caches, chatters that leave, liars, churn and events. Nobody chose them, so nothing can be tuned to them.
//
// Every swarm is one in which no turn need fail: a fault that hits the seed or all trackers ends well within a chat's patience.
package draw

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Options says what kind of swarm to draw.
type Options struct {
	// MaxGB is the most that all chats may need together. It decides how long the swarm takes to run.
	MaxGB float64
	// Traces lists the files of recorded routing that a model may replay. It may be empty.
	Traces []string
	// Hard adds the troubles that only packets show, and keeps slices at their drawn size. Only virtual links play all such swarms.
	Hard bool
}

// Swarm draws the swarm of a number. The same number and options always give the same one.
func Swarm(ctx context.Context, number int64, opts Options) (*scenario.Scenario, error) {
	if !(opts.MaxGB >= minMaxGB) || math.IsInf(opts.MaxGB, 1) {
		return nil, fmt.Errorf("a swarm's chats must be allowed %d GB or more, not %v", minMaxGB, opts.MaxGB)
	}
	d := &drawer{Options: opts, rng: rand.New(rand.NewPCG(uint64(number), 0))}
	for {
		d.s = &scenario.Scenario{Name: fmt.Sprintf("wide-%d", number), Seed: number, Scale: 1000}
		d.compose()
		if d.Hard {
			d.s.Name = fmt.Sprintf("hard-%d", number)
			d.harden()
		}
		if fits, err := d.fit(ctx); fits || err != nil {
			return d.s, err
		}
	}
}

// drawer holds a swarm while it is being drawn.
type drawer struct {
	Options
	rng *rand.Rand
	s   *scenario.Scenario
	// lastArrivalS is when the last chatter may arrive.
	lastArrivalS float64
}

// compose draws all but the sizes of the disks, which depend on the models' final sizes.
func (d *drawer) compose() {
	d.lastArrivalS = 0
	people := d.people()
	// Larger swarms have more people, and not only larger models.
	chatters := d.whole(8, 12*math.Sqrt(d.MaxGB))
	d.addOperator()
	d.addDonors(people, min(max(10, int(float64(chatters)*d.between(0.2, 3))), 2*chatters+40))
	for i := range oneOf(d, 1, 1, 2, 3) {
		m := d.model(i)
		d.s.Models = append(d.s.Models, m)
		d.addChatters(people, "crowd-"+m.Name, &m, max(3, chatters/(1+2*i)), m.Published.AtS)
	}
	if d.chance(0.25) {
		d.addChatters(people, "second-wave", &d.s.Models[0], max(3, chatters/6), d.lastArrivalS+float64(d.whole(30, 200)))
	}
	for range oneOf(d, 0, 0, 1, 2, 3) {
		d.s.Events = append(d.s.Events, d.event())
	}
	d.s.LimitS = d.lastArrivalS + 12*servingS
}

func (d *drawer) chance(p float64) bool { return d.rng.Float64() < p }

// between draws log-uniformly.
func (d *drawer) between(lo, hi float64) float64 {
	return rounded(scenario.Range{Lo: lo, Hi: hi}.At(d.rng.Float64()))
}

func (d *drawer) whole(lo, hi float64) int { return int(math.Round(d.between(lo, hi))) }

// span draws a range that starts between lo and hi, and ends at up to most times that.
func (d *drawer) span(lo, hi, most float64) scenario.Range {
	first := float64(d.whole(lo, hi))
	return scenario.Range{Lo: first, Hi: math.Round(first * d.between(1.5, most))}
}

func oneOf[T any](d *drawer, choices ...T) T { return choices[d.rng.IntN(len(choices))] }

// rounded keeps three digits of a number, so that the file can be read.
func rounded(x float64) float64 {
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64) // What FormatFloat writes always parses.
	return x
}
