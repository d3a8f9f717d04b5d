package sim_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/lab/sim"
)

func exactRates() sim.Options {
	opts := sim.DefaultOptions()
	opts.Settings.RateError = sim.RateError{}
	return opts
}

func TestSchedulersSeeTheErrorInTheirRates(t *testing.T) {
	small := []string{"count: 40", "count: 12"}
	exact := run(t, exactRates(), small...)
	for name, e := range map[string]sim.RateError{
		"the default": sim.DefaultSettings().RateError, "a bias alone": {Bias: -0.05}, "a spread alone": {Spread: 0.05},
	} {
		opts := sim.DefaultOptions()
		opts.Settings.RateError = e
		if r := run(t, opts, small...); r.Traffic == exact.Traffic {
			t.Errorf("%s changed nothing", name)
		}
	}
}
