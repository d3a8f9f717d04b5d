package linkspeed_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node/linkspeed"
)

var measured = network.Rates{UpBytesPerS: 110, DownBytesPerS: 1100, UpCapacityBytesPerS: 100, DownCapacityBytesPerS: 1000}

func open(path string, governed network.Rates) *linkspeed.Memory {
	return linkspeed.Open(path, func() network.Rates { return governed }, slog.New(slog.DiscardHandler))
}

func TestCapacitiesOutlastARestartUntilTheLinkShowsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "link.json")
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { _ = open(path, measured).Run(ctx) }()
		// The test goes on without stopping Run, as if the node had been killed before its last save.
		time.Sleep(2 * time.Minute)

		for name, c := range map[string]struct {
			governed network.Rates
			up, down int64
		}{
			"an idle link":      {network.Rates{}, 100, 1000},
			"a lightly used":    {network.Rates{UpBytesPerS: 20, DownBytesPerS: 1500}, 100, 1000},
			"a slower uplink":   {network.Rates{UpBytesPerS: 11, UpCapacityBytesPerS: 10}, 10, 1000},
			"a faster downlink": {network.Rates{DownBytesPerS: 2500}, 100, 0},
		} {
			got := open(path, c.governed).Rates()
			if got.UpCapacityBytesPerS != c.up || got.DownCapacityBytesPerS != c.down {
				t.Errorf("%s: the rates are %+v, but the capacities should be %d and %d", name, got, c.up, c.down)
			}
			if got.UpBytesPerS != c.governed.UpBytesPerS {
				t.Errorf("%s: the memory changed the rate that is allowed to %d", name, got.UpBytesPerS)
			}
		}
	})
}

func TestADamagedFileIsIgnored(t *testing.T) {
	for _, content := range []string{`{"up_bytes_per_s": 1`, `{"up_bytes_per_s": -5}`} {
		path := filepath.Join(t.TempDir(), "link.json")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := open(path, network.Rates{}).Rates(); got != (network.Rates{}) {
			t.Errorf("after reading %s, the rates are %+v", content, got)
		}
	}
}
