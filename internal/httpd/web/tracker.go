package web

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The tracker's charts show the last hour. They have one sample for each loadInterval, which is how often a seed reports its
// upload rate.
const (
	loadInterval = 5 * time.Second
	loadSamples  = int(time.Hour / loadInterval)
)

// Tracker returns the page of a tracker, whose load it records until ctx ends. It also shows the problems of the tracker,
// and of any nodes that run beside it.
// The page has only counts and the names of enrolled invites: no volunteer's address or id reaches this package.
func Tracker(ctx context.Context, n *node.Tracker, beside ...node.Member) http.Handler {
	t := &trackerPage{node: n, members: append([]node.Member{n}, beside...)}
	go t.load.record(ctx, n.Tracker().SeedBytesPerS, n.Host().RelayedBytes)
	return selfContained(newSite("tracker.html", t.state, t.grid))
}

type trackerPage struct {
	node    *node.Tracker
	members []node.Member
	load    history
}

func (t *trackerPage) state(*http.Request) (any, error) {
	return struct {
		Status        wire.Status    `json:"status"`
		Load          []load         `json:"load"`
		LoadIntervalS float64        `json:"load_interval_s"`
		Problems      []string       `json:"problems"`
		Unseeded      map[string]int `json:"unseeded"`
		Gifts         []node.Gift    `json:"enrolled_donors"`
	}{t.node.Tracker().Status(), t.load.all(), loadInterval.Seconds(), monitor.Problems(t.members...), t.node.Tracker().Unseeded(), t.node.Gifts()}, nil
}

func (t *trackerPage) grid(r *http.Request) (any, error) {
	name := r.FormValue("model")
	if m, ok := t.node.Metadata().WithKey(name); ok {
		if copies := t.node.Tracker().Copies(m.ID()); copies != nil {
			return newGrid(m, copies), nil
		}
	}
	return nil, fmt.Errorf("the tracker has not yet received the list of slices for %.100q", name)
}

type load struct {
	SeedBytesPerS  int64 `json:"seed_bytes_per_s"`
	RelayBytesPerS int64 `json:"relay_bytes_per_s"`
}

// history holds the latest samples of load, oldest first.
type history struct {
	mu      sync.Mutex
	samples []load
}

func (h *history) record(ctx context.Context, seedBytesPerS, relayedBytes func() int64) {
	ticker := time.NewTicker(loadInterval)
	defer ticker.Stop()
	for before := relayedBytes(); ; {
		relayed := relayedBytes()
		h.add(load{seedBytesPerS(), int64(float64(relayed-before) / loadInterval.Seconds())})
		before = relayed
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (h *history) add(sample load) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.samples) == loadSamples {
		h.samples = slices.Delete(h.samples, 0, 1)
	}
	h.samples = append(h.samples, sample)
}

func (h *history) all() []load {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]load{}, h.samples...)
}
