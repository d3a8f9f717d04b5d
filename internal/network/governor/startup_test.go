package governor

import "testing"

func TestAFastLinkIsSoonFullAndOvershootsLittle(t *testing.T) {
	for _, direction := range []string{"up", "down"} {
		t.Run(direction, func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 1000, 1000)
			server := w.node(Greedy, 10_000, 10_000)
			home.delay = ms / 2
			server.delay = ms / 2
			server.Governor.up.rate = 10_000 * mbit
			server.Governor.down.rate = 10_000 * mbit
			receivers := []*end{w.connect(home, server)}
			link := home.down
			ramp := 250 * ms
			if direction == "up" {
				receivers = others(receivers)
				link = home.up
				ramp = 500 * ms
			}
			download(receivers)
			w.run(ramp)
			w.run(50 * ms)
			if got := mbitTo(receivers, 50*ms); got < 900 {
				t.Errorf("%.0f Mbit/s after %v", got, ramp)
			}
			w.run(400 * ms)
			if longest := link.waitMs(1); longest > 100 || link.drops > 0 {
				t.Errorf("the queue reached %.0f ms, and dropped %d packets", longest, link.drops)
			}
		})
	}
}

func TestOnlyALinkThatHasNeverBeenFullRunsAhead(t *testing.T) {
	cases := map[string]struct {
		link      controller
		delivered float64
		runsAhead bool
	}{
		"fast and empty":   {controller{}, 100 * mbit, true},
		"slow":             {controller{}, 20 * mbit, false},
		"a queue":          {controller{queue: 3 * ms}, 100 * mbit, false},
		"once full":        {controller{fullAt: 200 * mbit}, 100 * mbit, false},
		"a shallow buffer": {controller{shallow: shallowBuffer{until: s}}, 100 * mbit, false},
	}
	for name, c := range cases {
		if rate := c.link.startupRate(0, c.delivered); (rate > 0) != c.runsAhead {
			t.Errorf("%s: it may send %.0f Mbit/s", name, rate/mbit)
		}
	}
}
