package chatter

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
)

func TestPrefetchingEndsTenMinutesAfterTheLastUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := &idler{goals: idleGoals{UsedAt: time.Now()}, turns: 1}
		inUse, stop := i.whileInUse(t.Context())
		defer stop()
		time.Sleep(idleTimeout * 5 / 2)
		i.edit(func(i *idler) {
			i.turns--
			i.goals.UsedAt = time.Now()
		})
		ended := time.Now()
		<-inUse.Done()
		if after := time.Since(ended); after != idleTimeout {
			t.Errorf("prefetching ended %v after a long turn", after)
		}
	})
}

func TestARestartDoesNotRenewPrefetching(t *testing.T) {
	dir := t.TempDir()
	for age, wantKept := range map[time.Duration]bool{time.Minute: true, idleTimeout + time.Minute: false} {
		raw, _ := json.Marshal(idleGoals{Likely: 1, UsedAt: time.Now().Add(-age)})
		if err := os.WriteFile(filepath.Join(dir, swarmdir.Idle), raw, 0o600); err != nil {
			t.Fatal(err)
		}
		if kept := readIdleGoals(dir).Likely != 0; kept != wantKept {
			t.Errorf("%v after the last use, the goal was kept: %t", age, kept)
		}
	}
}
