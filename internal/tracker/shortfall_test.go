package tracker_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTrackerWarnsWhenSlicesStayBelowTheFloor(t *testing.T) {
	lib, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		tr := tracker.New(tracker.Config{Key: trackerKey, Library: lib, NewSwarm: true, Log: slog.New(slog.NewTextHandler(&log, nil))})
		tr.Step()
		join(t, tr, 1, hello(1, wire.Seed), &wire.Report{News: []wire.News{{Model: m.ID(), Held: indextest.Model{Slices: m.Len()}.All()}}})
		for _, c := range []struct{ seconds, warnings int }{{50, 0}, {20, 1}, {200, 1}, {100, 2}} {
			for range c.seconds {
				time.Sleep(time.Second)
				tr.Step()
			}
			if got := strings.Count(log.String(), "level=WARN"); got != c.warnings {
				t.Fatalf("want %d warnings by now, and the log is:\n%s", c.warnings, &log)
			}
		}
		if !strings.Contains(log.String(), `model=m slices=201`) || !strings.Contains(log.String(), "too few donors") {
			t.Errorf("the warning does not say what is wrong:\n%s", &log)
		}
	})
}
