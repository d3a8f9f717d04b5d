package limits

import (
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An uploader is a fake node that records its cap on upload.
type uploader struct {
	sender
	bytesPerS atomic.Int64
}

func (u *uploader) SetLimits(l node.Limits) { u.bytesPerS.Store(l.UpBytesPerS) }

func TestAFoldersProcessesShareTheCapOnUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1000
		dir := t.TempDir()
		paths := []string{filepath.Join(dir, "donor.json"), filepath.Join(dir, "seed.json")}
		var donor, seed uploader
		for i, u := range []*uploader{&donor, &seed} {
			e := Open(paths[i], Limits{MaxUpload: limit}, slog.New(slog.DiscardHandler), paths[1-i])
			defer e.Close()
			e.Add(u, wire.Donor)
		}
		time.Sleep(checkEvery / 2)
		for _, busy := range [][]*uploader{{&donor}, {&donor, &seed}, {&seed}} {
			var sent int64
			for range 3 {
				sent = 0
				for _, u := range busy {
					sent += u.bytesPerS.Load()
					u.sent.Add(u.bytesPerS.Load())
				}
				time.Sleep(time.Second)
			}
			if sent != limit {
				t.Errorf("in their third second, %d busy processes send %d bytes, want %d", len(busy), sent, limit)
			}
		}
	})
}

func TestWeightsMakeRoomUnderTheCapForOtherTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 100_000
		e := Open(filepath.Join(t.TempDir(), "donor.json"), Limits{MaxUpload: limit}, slog.New(slog.DiscardHandler))
		defer e.Close()
		var donor uploader
		e.Add(&donor, wire.Donor)
		time.Sleep(checkEvery / 2)
		for _, c := range []struct{ other, weights int64 }{{30_000, 70_000}, {5_000, 95_000}, {900_000, 50_000}, {0, limit}} {
			for range 8 {
				donor.sent.Add(donor.bytesPerS.Load() + c.other)
				time.Sleep(time.Second)
			}
			if got := donor.bytesPerS.Load(); got > c.weights+limit/100 || got < c.weights-limit/100 {
				t.Errorf("beside %d other bytes a second, weights get %d, want %d", c.other, got, c.weights)
			}
		}
	})
}

// A downloader is a fake node that records its cap on download.
type downloader struct{ bytesPerS, received atomic.Int64 }

func (d *downloader) SetLimits(l node.Limits) { d.bytesPerS.Store(l.DownBytesPerS) }
func (*downloader) SetPaused(string)          {}
func (d *downloader) Traffic() (int64, int64) { return 0, d.received.Load() }

func TestAFoldersProcessesShareTheCapOnDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, pieceBytes = 600_000, 1000
		l := Limits{MaxDownload: limit}
		dir := t.TempDir()
		nodesLedger, publishersLedger := filepath.Join(dir, "node.json"), filepath.Join(dir, "publishing.json")
		e := Open(nodesLedger, l, slog.New(slog.DiscardHandler), publishersLedger)
		defer e.Close()
		var chatter downloader
		e.Add(&chatter, wire.Chatter)
		pull := func() {
			time.Sleep(pieceBytes * time.Second / time.Duration(chatter.bytesPerS.Load()))
			chatter.received.Add(pieceBytes)
		}
		newPublish := func() func() {
			d := NewDownload(publishersLedger, func() Limits { return l }, nodesLedger)
			return func() {
				if err := d.Receive(t.Context(), pieceBytes); err != nil {
					t.Error(err)
				}
			}
		}
		first, second := newPublish(), newPublish()
		for step, busy := range [][]func(){{pull}, {pull, first}, {pull, first, second}, {second}, {pull}} {
			var received atomic.Int64
			var readers sync.WaitGroup
			settled := time.Now().Add(5 * time.Second)
			for _, read := range busy {
				readers.Go(func() {
					for ; time.Since(settled) < 10*time.Second; read() {
						if time.Now().After(settled) {
							received.Add(pieceBytes)
						}
					}
				})
			}
			readers.Wait()
			if bytesPerS := received.Load() / 10; bytesPerS < 0.99*limit || bytesPerS > 1.01*limit {
				t.Errorf("in step %d, %d busy processes receive %d bytes a second, want %d", step, len(busy), bytesPerS, limit)
			}
		}
	})
}
