package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestHeldByLoss(t *testing.T) {
	for name, c := range map[string]struct {
		info unix.TCPInfo
		want bool
	}{
		"cubic at 0.5% loss":     {unix.TCPInfo{Total_retrans: 74, Snd_cwnd: 16, Rtt: 54_464, Min_rtt: 50_000}, true},
		"a new connection":       {unix.TCPInfo{Snd_cwnd: 10, Rtt: 51_706, Min_rtt: 50_000}, false},
		"a full uplink's queue":  {unix.TCPInfo{Total_retrans: 74, Snd_cwnd: 16, Rtt: 140_000, Min_rtt: 50_000}, false},
		"BBR, which is not held": {unix.TCPInfo{Total_retrans: 177, Snd_cwnd: 509, Rtt: 55_000, Min_rtt: 50_000}, false},
	} {
		if got := heldByLoss(&c.info); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
