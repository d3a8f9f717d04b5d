package webseed

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// testQueue is for a model whose experts have 3 tensors and 10 chunks, so that some chunks lie across two tensors.
func testQueue(t *testing.T) (q queue, firstExpert int) {
	t.Helper()
	spec := synth.DefaultSpec()
	path := filepath.Join(t.TempDir(), "model.gguf")
	spec.Layers = 2
	spec.Experts = 8
	spec.SliceBytes = 3000
	spec.DenseBytes = 6000
	if err := synth.Generate(path, spec); err != nil {
		t.Fatal(err)
	}
	model, err := gguf.OpenModel(path)
	if err != nil {
		t.Fatal(err)
	}
	defer model.Close()
	layout, err := manifest.LayOut(model, manifest.Options{ChunkBytes: 300})
	if err != nil {
		t.Fatal(err)
	}
	return newQueue(layout), layout.Dense()
}

var whole = manifest.ChunkRange(0, 10)

func TestNeighbouringExpertsShareRequests(t *testing.T) {
	q, first := testQueue(t)
	now := time.Now()
	for _, expert := range []int{2, 0, 1, 5} {
		q.ask(first+expert, whole, wire.ClassPrefetch, now)
	}
	due, _ := q.takeDue(now)
	if want := 2 * len(q.layout.Extents(first)); len(due) != want {
		t.Errorf("made %d requests, want %d: two for each tensor", len(due), want)
	}
	chunks := 0
	for _, r := range due {
		for _, p := range r {
			if q.received(p) {
				chunks++
			}
		}
		q.end(nil)
	}
	if chunks != 40 || len(q.chunks) > 0 || q.inFlightBytes != 0 || q.requests != 0 {
		t.Errorf("%d chunks came, and the queue is left as %+v", chunks, q)
	}
}

func TestAsksAreHeldOnlyWhileTheLinkIsBusy(t *testing.T) {
	q, first := testQueue(t)
	now := time.Now()
	q.ask(first, whole, wire.ClassDemand, now)
	if due, _ := q.takeDue(now); len(due) == 0 {
		t.Fatal("an ask was held while nothing was on its way")
	}
	q.ask(first+4, manifest.ChunkRange(0, 1), wire.ClassDemand, now)
	if due, wait := q.takeDue(now); len(due) > 0 || wait != demandHold {
		t.Fatalf("made %d requests and waits %v, want none and %v", len(due), wait, demandHold)
	}
	q.ask(first+4, manifest.ChunkRange(1, 2), wire.ClassDemand, now)
	q.cancel(first+4, manifest.ChunkRange(2, 1))
	if due, _ := q.takeDue(now.Add(demandHold)); len(due) != 1 || due[0].extent().Length != 600 {
		t.Errorf("got %v, want one request for two chunks", due)
	}
}

func TestAChunkFailsOnceWithAnyOfItsPieces(t *testing.T) {
	q, first := testQueue(t)
	across := manifest.ChunkRange(3, 1)
	q.ask(first, across, wire.ClassDemand, time.Now())
	due, _ := q.takeDue(time.Now())
	if len(due) != 2 {
		t.Fatalf("made %d requests, want 2", len(due))
	}
	if failed := q.end(due[0]); failed[first] != across {
		t.Errorf("got %v", failed)
	}
	if q.received(due[1][0]) {
		t.Error("half a chunk passed for a whole one")
	}
}

func TestPacedRequestsAreSmallAndEven(t *testing.T) {
	q, first := testQueue(t)
	const bytesPerS, grainBytes, pieceBytes = 30_000, 600, 300
	q.pace.bytesPerS = bytesPerS
	began := time.Now()
	for expert := range 8 {
		q.ask(first+expert, whole, wire.ClassDemand, began)
	}
	var asked int64
	for now := began; q.waitingBytes > 0; {
		due, wait := q.takeDue(now)
		if len(due) != 1 || due[0].extent().Length > grainBytes+pieceBytes {
			t.Fatalf("made the requests %v at once", due)
		}
		if want := bytesPerS * now.Sub(began).Seconds(); math.Abs(float64(asked)-want) > 1 {
			t.Fatalf("had asked for %d bytes after %v, want %.0f", asked, now.Sub(began), want)
		}
		asked = asked + due[0].extent().Length
		now = now.Add(wait)
		q.end(nil)
	}
}

func TestASlowServerGetsLargerRequests(t *testing.T) {
	q, first := testQueue(t)
	q.pace.bytesPerS = 30_000
	now := time.Now()
	for expert := range 8 {
		q.ask(first+expert, whole, wire.ClassDemand, now)
	}
	q.requests = httprange.MaxRequests
	now = now.Add(time.Minute)
	q.end(nil)
	due, _ := q.takeDue(now)
	if got := due[0].extent().Length; got < 6000 || got > 6300 {
		t.Errorf("asked for %d bytes, want the 6000 of %v", got, maxSaved)
	}
}
