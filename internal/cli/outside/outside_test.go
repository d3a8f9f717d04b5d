package outside

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSiteAndItsOutlook(t *testing.T) {
	ip := netip.MustParseAddr
	home, public, other := ip("192.168.1.2"), ip("203.0.113.5"), ip("203.0.113.6")
	const cannot, cannotTell = "cannot be reached", "cannot tell"
	for name, c := range map[string]struct {
		own     netip.Addr
		facts   facts
		addrs   string
		outlook []string
	}{
		"a server":               {public, facts{}, "203.0.113.5:4100 203.0.113.5:4101 ", []string{cannotTell, "firewall"}},
		"a helpful router":       {home, facts{router: routerAnswer{public, 7000, 6000}}, "203.0.113.5:7000 203.0.113.5:6000 192.168.1.2:4100", []string{cannotTell, "agreed"}},
		"a router that refuses":  {home, facts{router: routerAnswer{outer: public}}, "203.0.113.5:4100 203.0.113.5:4101 192.168.1.2:4100", []string{cannotTell, "must forward"}},
		"a silent router":        {home, facts{}, "192.168.1.2:4100 192.168.1.2:4101 ", []string{cannot, "--address"}},
		"a provider's NAT":       {home, facts{router: routerAnswer{ip("100.64.0.9"), 4100, 4101}}, "192.168.1.2:4100 192.168.1.2:4101 ", []string{cannot, "another NAT"}},
		"forwarded by hand":      {home, facts{given: "a.example:5000", givenIP: public}, "a.example:5000 a.example:5001 192.168.1.2:4100", []string{cannotTell, "ports 5000 and 5001"}},
		"other ports than given": {home, facts{given: "a.example:5000", givenIP: public, router: routerAnswer{public, 7000, 6000}}, "a.example:5000 a.example:5001 192.168.1.2:4100", []string{"must forward"}},
		"a stale name":           {home, facts{given: "a.example:4100", givenIP: other, router: routerAnswer{public, 4100, 4101}}, "a.example:4100 a.example:4101 192.168.1.2:4100", []string{"Probably it cannot"}},
		"a mistyped name":        {home, facts{given: "a.example:4100"}, "a.example:4100 a.example:4101 ", []string{cannot, "no address"}},
		"a VPN":                  {home, facts{given: "100.64.0.9:4100", givenIP: ip("100.64.0.9")}, "100.64.0.9:4100 100.64.0.9:4101 ", []string{cannot, "VPN"}},
	} {
		c.facts.listen = netip.AddrPortFrom(c.own, 4100)
		c.facts.ownIPs = []netip.Addr{c.own}
		s := c.facts.site()
		if got := s.Tracker + " " + s.Seed + " " + s.Local; got != c.addrs {
			t.Errorf("%s: the addresses are %q, want %q", name, got, c.addrs)
		}
		for _, want := range c.outlook {
			if !strings.Contains(s.Outlook, want) {
				t.Errorf("%s: the outlook lacks %q: %s", name, want, s.Outlook)
			}
		}
	}
}

func TestANewAddressIsToldOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var notes []string
		r := &Router{Note: func(format string, args ...any) { notes = append(notes, fmt.Sprintf(format, args...)) }}
		answers := []string{"203.0.113.5", "0.0.0.0", "203.0.113.6"} // A router whose Internet connection is down answers 0.0.0.0.
		r.watchAddress(ctx, netip.MustParseAddr(answers[0]), func(context.Context, netip.Addr) (netip.Addr, error) {
			answer := answers[0]
			answers = answers[min(1, len(answers)-1):]
			return netip.ParseAddr(answer)
		})
		if len(notes) != 1 || !strings.Contains(notes[0], "from 203.0.113.5 to 203.0.113.6") {
			t.Errorf("the operator was told %q", notes)
		}
	})
}

func TestAMoveBehindAnotherNATIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var notes []string
		r := &Router{Note: func(format string, args ...any) { notes = append(notes, fmt.Sprintf(format, args...)) }}
		r.watchAddress(ctx, netip.MustParseAddr("203.0.113.5"), func(context.Context, netip.Addr) (netip.Addr, error) { return netip.ParseAddr("100.64.3.4") })
		if len(notes) != 1 || !strings.Contains(notes[0], "another NAT") {
			t.Errorf("got %q", notes)
		}
	})
}

func TestANameThatIsNotFoundYetStillGetsItsPorts(t *testing.T) {
	f := facts{given: "a.example:4100", listen: netip.MustParseAddrPort("192.168.1.2:4100")}
	if !f.mayNeedRouter() || !f.site().Guessed {
		t.Error("the router is not asked, or the swarm's addresses are replaced")
	}
}

func TestTheRouterHearsNothingDuringAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var paused, keeping atomic.Bool
		r := new(Router)
		r.FollowPauses(paused.Load)
		go r.whileUnpaused(t.Context(), func(ctx context.Context) {
			keeping.Store(true)
			<-ctx.Done()
			keeping.Store(false)
		})
		go r.watchAddress(t.Context(), netip.Addr{}, func(context.Context, netip.Addr) (netip.Addr, error) {
			if paused.Load() {
				t.Error("the router was asked for its address")
			}
			return netip.Addr{}, nil
		})
		for _, pause := range []bool{false, true, false} {
			paused.Store(pause)
			time.Sleep(recheckEvery + time.Second)
			if keeping.Load() == pause {
				t.Errorf("paused: %t, but keeping the ports: %t", pause, keeping.Load())
			}
		}
	})
}

func TestARouterIsNotAskedAtAPausedStart(t *testing.T) {
	var log strings.Builder
	r := &Router{Log: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))}
	r.FollowPauses(func() bool { return true })
	answer := r.ask(t.Context(), 4100)
	r.Close()
	if answer != (routerAnswer{}) || log.Len() > 0 {
		t.Errorf("the router answered %v, and the log has %q", answer, log.String())
	}
}
