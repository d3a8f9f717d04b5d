package progress

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

func TestDownloadSaysWhy(t *testing.T) {
	for _, test := range []struct {
		name       string
		firstToken *estimate.FirstToken
		bytesPerS  int64
		want       string
	}{
		{"flowing", nil, 2e6, "need 3 slices (60 MB) · about 30 s · 2.0 MB/s from 5 sources · 20 MB so far"},
		{"a first chat", &estimate.FirstToken{Share: 0.25, LeftBytes: 18e9, LeftS: 9000}, 2e6,
			"first token ██░░░░░░░░ 25% · about 2.5 h · 2.0 MB/s from 5 sources · 18 GB to go"},
		{"stuck", nil, 0, "need 3 slices (60 MB) · looking for a source for 10 s · 0 B so far"},
	} {
		d, start := download{}, time.Now()
		for s := range int64(11) {
			p := chatter.Progress{Slices: 3, Bytes: 60e6, Peers: 5, ReceivedBytes: 1e9 + s*test.bytesPerS, FirstToken: test.firstToken}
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
		stop := NewLine(&log).Follow(t.Context(), func(context.Context) (chatter.Progress, error) {
			return chatter.Progress{Slices: 1}, nil
		})
		time.Sleep(2*quietEvery + time.Second)
		stop()
		if got := log.String(); strings.Count(got, "\n") != 2 || strings.ContainsAny(got, "\x1b\r") {
			t.Errorf("want two plain lines, got %q", got)
		}
	})
}
