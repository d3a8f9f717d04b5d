package progress

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
)

func TestDownloadSaysWhy(t *testing.T) {
	for _, test := range []struct {
		name        string
		likelyBytes int64
		bytesPerS   int64
		want        string
	}{
		{"flowing", 0, 2e6, "need 3 slices (60 MB) · 2.0 MB/s from 5 peers · about 30 s · 20 MB so far"},
		{"a first chat", 18e9, 2e6, "need 3 slices (60 MB) · 2.0 MB/s from 5 peers · about 2.5 h · 20 MB so far"},
		{"stuck", 0, 0, "need 3 slices (60 MB) · looking for a holder for 10 s · 0 B so far"},
	} {
		d, start := download{likelyBytes: test.likelyBytes}, time.Now()
		for s := range int64(11) {
			p := node.Progress{Slices: 3, Bytes: 60e6, Peers: 5, ReceivedBytes: 1e9 + s*test.bytesPerS}
			d.observe(start.Add(time.Duration(s)*time.Second), p)
		}
		if got := d.String(); got != test.want {
			t.Errorf("%s:\n got %s\nwant %s", test.name, got, test.want)
		}
	}
}

func TestQuietWithoutATerminal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		stop := NewLine(&log).Follow(t.Context(), func(context.Context) (node.Progress, error) {
			return node.Progress{Slices: 1}, nil
		}, 0)
		time.Sleep(2*quietEvery + time.Second)
		stop()
		if got := log.String(); strings.Count(got, "\n") != 2 || strings.ContainsAny(got, "\x1b\r") {
			t.Errorf("want two plain lines, got %q", got)
		}
	})
}
