package sim_test

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/sim"
	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

func explained() sim.Options {
	opts := sim.DefaultOptions()
	opts.Explain = true
	return opts
}

// lone is one turn of one chatter with no donors, beside a seed of a tenth of its downlink.
var lone = []string{
	"count: 40", "count: 1", "count: 8", "count: 0", "turns: 2", "turns: 1", "count: 1, links: [{down: 200, up: 200", "count: 1, links: [{down: 200, up: 20",
}

func TestALoneChatUsesTheSeedAndHasNoUseForItsOwnUplink(t *testing.T) {
	r := run(t, explained(), lone...)
	seed := r.Uplinks.Waiting.Accounts[uplinks.Seed]
	if neededBytes := seed.Bytes[uplinks.Needed]; math.Abs(neededBytes/float64(r.NeededBytes)-1) > 0.02 || seed.Share(uplinks.Needed) < 0.85 {
		t.Errorf("the turn needed %d bytes, and the seed's account is %+v", r.NeededBytes, seed)
	}
	all := r.Uplinks.Waiting.Total()
	if ownBytes := all.CapacityBytes - seed.CapacityBytes; all.Bytes[uplinks.Useless] < 0.99*ownBytes {
		t.Errorf("the chatter's uplink could carry %.0f bytes, and all accounts come to %+v", ownBytes, all)
	}
}

func TestAllOfACrowdsUplinkIsAccountedFor(t *testing.T) {
	r := run(t, explained())
	all := r.Uplinks.Waiting.Total()
	sum := 0.0
	for fate := range uplinks.Fates {
		sum += all.Share(fate)
		if happens := fate < uplinks.Sending && fate != uplinks.Early; happens && all.Bytes[fate] <= 0 {
			t.Errorf("nothing was %s", fate)
		}
	}
	if math.Abs(sum-1) > 0.02 || all.Bytes[uplinks.Needed]+all.Bytes[uplinks.Early] > float64(r.NeededBytes) {
		t.Errorf("the shares come to %.3f, and the turns needed %d bytes: %+v", sum, r.NeededBytes, all)
	}
	if plain := run(t, sim.DefaultOptions()); plain.Uplinks.Efficiency() != r.Uplinks.Efficiency() || r.Uplinks.Efficiency() == 0 {
		t.Errorf("the efficiency is %v, and explained it is %v", plain.Uplinks.Efficiency(), r.Uplinks.Efficiency())
	}
}

func TestAnEarlyStopKeepsEndedTurnsAndBoundsOpenOnes(t *testing.T) {
	opts := sim.DefaultOptions()
	whole := run(t, opts, "count: 40", "count: 16", "over_s: 20", "over_s: 60")
	opts.UntilS = 40
	stopped := run(t, opts, "count: 40", "count: 16", "over_s: 20", "over_s: 60")
	var ended, open, unbegun int
	for i, turn := range stopped.Turns {
		switch full := whole.Turns[i]; {
		case full.BeganS > opts.UntilS:
			unbegun++
			if !turn.Struck {
				t.Errorf("%+v counts, although it never began", turn)
			}
		case turn.Open:
			open++
			if computeS := 21 * 0.05; turn.Failed || turn.StallS > full.StallS+computeS {
				t.Errorf("%+v was to become %+v", turn, full)
			}
		default:
			ended++
			if turn != full {
				t.Errorf("%+v differs from %+v", turn, full)
			}
		}
	}
	if stopped.NeededBytes > stopped.ChatterBytes {
		t.Errorf("the turns count as having needed %d bytes so far, but only %d came", stopped.NeededBytes, stopped.ChatterBytes)
	}
	if stopped.RunS != opts.UntilS || min(ended, open, unbegun) == 0 {
		t.Errorf("after %v s, %d turns had ended, %d were open and %d had not begun", stopped.RunS, ended, open, unbegun)
	}
}

func TestAnInterruptionIsAnEarlyStopWhoseBoundProgressHasGiven(t *testing.T) {
	small := []string{"count: 40", "count: 16", "over_s: 20", "over_s: 60"}
	opts := sim.DefaultOptions()
	opts.UntilS = 10
	planned := run(t, opts, small...)

	opts = sim.DefaultOptions()
	stop := make(chan struct{})
	opts.Stop = stop
	var last sim.Progress
	opts.Progress = func(p sim.Progress) {
		last = p
		close(stop)
	}
	if interrupted := run(t, opts, small...); !reflect.DeepEqual(interrupted, planned) {
		t.Errorf("the run that was interrupted at %v s differs from one that stops at 10 s", interrupted.UntilS)
	}
	worstS := 0.0
	for _, turn := range planned.Turns {
		if !turn.Struck {
			worstS = max(worstS, turn.ExcessS())
		}
	}
	if len(last.ExcessS) != len(planned.Turns) || slices.Max(last.ExcessS) != worstS || worstS == 0 {
		t.Errorf("the worst of %d turns had %v s, and progress gave %v", len(planned.Turns), worstS, last.ExcessS)
	}
}
