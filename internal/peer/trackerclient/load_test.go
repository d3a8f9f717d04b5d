package trackerclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASeedWhoseLoadHasRisenBeatsEarly(t *testing.T) {
	for name, c := range map[string]struct {
		role  wire.Role
		load  float64
		early bool
	}{
		"a seed that a crowd has come to": {wire.Seed, 1, true},
		"one that is a little busier":     {wire.Seed, 0.2, false},
		"a donor":                         {wire.Donor, 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{role: c.role, started: time.Now(), load: func() (int64, float64) { return 1e6, c.load }}
			// A session whose tracker is behind writes nothing. It only notes that it has held a heartbeat back.
			s := &session{
				client: client, conn: new(network.TrackerSession), owedSince: time.Now().Add(-time.Hour), silent: true,
				timer: time.NewTimer(wire.Heartbeat), nextHeartbeat: client.nextHeartbeat(time.Now()),
			}
			ctx, cancel := context.WithTimeout(t.Context(), wire.Heartbeat/2)
			defer cancel()
			if err := s.write(ctx); err != nil || s.heldBack != c.early {
				t.Errorf("%s: an early heartbeat: %t, %v", name, s.heldBack, err)
			}
		})
	}
}
