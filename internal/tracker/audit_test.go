package tracker_test

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// unaudited answers audits from another node's store, so that its corrupt
// slices are found only when it reads them itself.
type unaudited struct {
	store.Reader
	other store.Reader
}

func (u unaudited) ReadChunks(s manifest.Slice, first, count int, buf []byte) ([]byte, error) {
	return u.other.ReadChunks(s, first, count, buf)
}

func TestHoldersReadTheirCopiesWhenOneIsLost(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(3, 50)
	m := s.Publish("m", 10)
	s.AwaitRest(s.Trackers[0], 3, 1)
	rotten := s.Add(wire.Donor, 50)
	rotten.Disguise = func(r store.Reader) store.Reader { return unaudited{r, donors[0].Store} }
	donors = append(donors, rotten.Start())
	s.Await("all four hold everything", func() bool { return minOnDisk(m, donors) == 4 })
	s.AwaitRest(s.Trackers[0], 4, 1)

	rot(t, store.FileOf(rotten.SlicesDir(), m.Slice(3)).Path)
	rot(t, store.FileOf(rotten.SlicesDir(), m.Slice(7)).Path)
	// Slice 3 loses a copy, so its holders read it. The one that finds it rotten then reads slice 7 too.
	s.Seed.Stop()
	storetest.Lose(donors[1].Store, m.Slice(3).Hash)
	s.Await("the rotten copies are replaced", func() bool { return minOnDisk(m, donors) == 4 })
}

// missingTenth is a donor that claims a whole model, and serves it from an origin that many
// share. Once lacking is set, it has lost every tenth slice.
type missingTenth struct {
	store.Reader
	model   *manifest.Manifest
	lacking *atomic.Bool
}

func (r missingTenth) ReadChunks(s manifest.Slice, first, count int, buf []byte) ([]byte, error) {
	if r.lacking.Load() && r.model.Refs(s.Hash)[0].Index%10 == 9 {
		return nil, store.ErrMissing
	}
	return r.Reader.ReadChunks(s, first, count, buf)
}

// BenchmarkAudits runs for over five minutes. Donors of real-size slices lose a tenth
// of them at the worst moment, just after their last audit.
func BenchmarkAudits(b *testing.B) {
	const donors, bar = 240, 5 * time.Minute
	s := trackertest.New(b, 1)
	spec := synth.DefaultSpec()
	// With the dense weights, the model has 20 slices.
	spec.Layers, spec.Experts, spec.Routing.Hot = 1, 19, 0
	spec.SliceBytes = 21_300_000
	spec.DenseBytes = 21_300_000
	path := filepath.Join(b.TempDir(), "m.gguf")
	if err := synth.Generate(path, spec); err != nil {
		b.Fatal(err)
	}
	m, err := s.Folder.Publish(b.Context(), path, publish.Options{})
	if err != nil || m.Len()%10 != 0 {
		b.Fatalf("%d slices, %v", m.Len(), err)
	}
	origin := make(chan store.Reader, 1)
	s.Seed.Stop()
	s.Seed.Disguise = func(r store.Reader) store.Reader { origin <- r; return r }
	s.Seed.Start()
	whole, lacking := <-origin, new(atomic.Bool)
	s.Await("the seed has the model", func() bool { return len(whole.List()) == m.Len() })

	var nodes []*trackertest.Node
	for range donors + 1 {
		n := s.Add(wire.Donor, 1)
		n.Disguise = func(store.Reader) store.Reader { return missingTenth{whole, m, lacking} }
		if len(nodes) == 0 {
			n.Disguise = func(store.Reader) store.Reader { return whole }
		}
		nodes = append(nodes, n.Start())
	}
	honest, tracker := nodes[0], s.Trackers[0]
	s.Await("all have been vetted", func() bool {
		_, before := tracker.ProofBytes()
		time.Sleep(time.Second)
		_, after := tracker.ProofBytes()
		return after == before && !slices.ContainsFunc(nodes, func(n *trackertest.Node) bool { _, audits := n.ProofBytes(); return audits < 4 })
	})

	bytesBefore, auditsBefore := honest.ProofBytes()
	lacking.Store(true)
	for began := time.Now(); time.Since(began) < bar; {
		time.Sleep(bar / 10)
		b.Logf("%3.0f s: %d of %d caught", time.Since(began).Seconds(), tracker.Tracker.Status().Suspects, donors)
	}
	bytes, audits := honest.ProofBytes()
	b.ReportMetric(100*float64(tracker.Tracker.Status().Suspects)/donors, "%caught")
	b.ReportMetric(float64(bytes-bytesBefore)/float64(audits-auditsBefore), "B/audit")
	b.ReportMetric(float64(bytes-bytesBefore)/bar.Seconds(), "B/s")
}
