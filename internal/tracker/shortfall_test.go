package tracker_test

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTrackerWarnsWhenSlicesStayBelowTheFloor(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true, Log: slog.New(slog.NewTextHandler(&log, nil))})
		tr.Step()
		seed := join(t, tr, 1, hello(1, wire.Seed), &wire.Report{News: []wire.News{{Model: m.ID(), Held: indextest.Model{Slices: m.Len()}.All()}}})
		for _, c := range []struct{ seconds, warnings int }{{50, 0}, {20, 1}, {200, 1}, {100, 2}} {
			for range c.seconds {
				time.Sleep(time.Second)
				wire.Write(seed, new(wire.Report))
				tr.Step()
			}
			if got := strings.Count(log.String(), "level=WARN"); got != c.warnings {
				t.Fatalf("want %d warnings by now, and the log is:\n%s", c.warnings, &log)
			}
		}
		if !strings.Contains(log.String(), `model=m slices=201`) || !strings.Contains(log.String(), `slices_by_cause="too few donors: 201"`) {
			t.Errorf("the warning does not say what is wrong:\n%s", &log)
		}
	})
}

func TestStatusSaysWhatDiskIsNeededBeforeTheManifestArrives(t *testing.T) {
	complete, m := published(t)
	meta, err := metadata.Open(t.TempDir(), complete.Catalog().Invite())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := meta.Offer(complete.Envelope()); err != nil {
		t.Fatal(err)
	}
	tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
	tr.Step()
	if status := tr.Status(); status.Models[0].AtRisk != m.Len() || status.Lack.Bytes != wire.Floor*m.Bytes() {
		t.Errorf("with no donors, status is %+v", status)
	}
}

func TestStatusSaysWhenAModelWillBeReady(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		all := indextest.Model{Slices: m.Len()}.All()
		report := func(held []uint32) *wire.Report {
			vitals := wire.Vitals{Standing: wire.Keeping, DiskBytes: m.Bytes()}
			if held != nil {
				vitals.FreeBytes = m.Bytes() / int64(m.Len()) * int64(m.Len()-len(held))
			}
			return &wire.Report{Vitals: vitals, News: []wire.News{{Model: m.ID(), Held: held}}}
		}
		first := join(t, tr, 2, vouched(2), report(all))
		second := join(t, tr, 3, vouched(3), report(all))
		if status := tr.Status(); status.Lack.Bytes != m.Bytes() || status.Lack.Donors != 1 || status.Models[0].ReadyInS != 0 {
			t.Errorf("with two donors, status is %+v", status)
		}

		// The third copies a slice a second.
		const seconds = 40
		r, w := io.Pipe()
		defer w.Close()
		go tr.Serve(t.Context(), &stream{n: 4, Reader: r})
		wire.Write(w, vouched(4))
		for i := range seconds + 1 {
			wire.Write(first, report(nil))
			wire.Write(second, report(nil))
			wire.Write(w, report(all[:i]))
			synctest.Wait()
			tr.Measure()
			time.Sleep(time.Second)
		}
		if status := tr.Status(); status.Lack.Bytes != 0 || status.Models[0].ReadyInS != m.Len()-seconds {
			t.Errorf("want it ready in %d s, and status is %+v", m.Len()-seconds, status)
		}
	})
}
