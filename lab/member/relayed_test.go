//go:build linux

package member

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// totals is a relayCounter that gives each of its answers in turn.
type totals []int64

func (t *totals) relayedBytes() (total int64, err error) {
	total, *t = (*t)[0], (*t)[1:]
	return total, nil
}

func TestEachRelayedByteIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*relayedEvery+time.Millisecond)
		defer cancel()
		var line bytes.Buffer
		m := &member{notes: json.NewEncoder(&line)}
		m.reportRelayed(ctx, &totals{10, 10, 30, 35})

		var got []int64
		for notes, n := json.NewDecoder(&line), (Note{}); notes.Decode(&n) == nil; {
			got = append(got, n.Bytes)
		}
		if want := []int64{10, 20, 5}; !slices.Equal(got, want) {
			t.Errorf("told %v, want %v", got, want)
		}
	})
}

func TestTheProgramsMetricsCountRelayedBytes(t *testing.T) {
	donor := nodetest.New(t).StartDonor(node.Config{DiskBytes: 1 << 20})
	mux := http.NewServeMux()
	monitor.Mount(mux, monitor.Always(donor))
	server := httptest.NewServer(mux)
	defer server.Close()
	if _, err := (&binary{url: server.URL}).relayedBytes(); err != nil {
		t.Error(err)
	}
}
