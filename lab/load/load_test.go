//go:build linux

package main

import (
	"bytes"
	"cmp"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

// The run fails if a lookup finds no holder, a peer is dropped or suspected, or the restarted tracker orders too soon.
func TestASmallCrowdIsServedAndComesBack(t *testing.T) {
	runSmall(t, options{restarts: 1})
}

// The run also fails if a peer is dropped while the tracker is late, or if lookups go on failing afterwards.
func TestAPausedAndStarvedTrackerKeepsItsPeers(t *testing.T) {
	runSmall(t, options{pause: 20 * time.Second, starve: 10 * time.Second})
}

// The run also fails if a lookup finds no holder after the kill.
func TestAReleaseOutlivesOneTrackerOfThree(t *testing.T) {
	runSmall(t, options{release: true, peers: 3 * cohortPeers, elapsed: arrivalSpan, slices: 20_000, trackers: 3, kill: true})
}

// runSmall runs a small crowd, with the faults that o names.
func runSmall(t *testing.T, o options) {
	t.Parallel()
	// The crowd is built without the race detector, under which 200 peers in one process are too slow
	// to answer on a busy machine, and the tracker is then right to doubt them.
	bin := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", bin, "../../cmd/kestrel", ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	o.program = filepath.Join(bin, "kestrel")
	o.self = filepath.Join(bin, "load")
	o.peers = cmp.Or(o.peers, 200)
	o.slices = cmp.Or(o.slices, 1000)
	o.trackers = cmp.Or(o.trackers, 1)
	o.joinWithin = time.Second / 4
	o.busy = 10
	o.measure = 2 * time.Second

	var out bytes.Buffer
	err := run(t.Context(), o, &out)
	if err != nil || !regexp.MustCompile(`\np99 lookup: [0-9.]+ ms; memory: [1-9][0-9]* MB; cores: [0-9.]+\n$`).Match(out.Bytes()) {
		t.Fatalf("error %v, after:\n%s", err, &out)
	}
}

func TestQuantilesRoundUp(t *testing.T) {
	var h histogram
	for ms := range 1000 {
		h.add(time.Duration(1+ms) * time.Millisecond)
	}
	for q, want := range map[float64]float64{0.5: 500, 0.99: 990, 1: 1000} {
		if got := h.quantileMs(q); got < want || got > bucketRatio*want {
			t.Errorf("quantile %v is %v ms, want %v", q, got, want)
		}
	}
}
