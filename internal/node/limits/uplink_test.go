package limits

import (
	"log/slog"
	"path/filepath"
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
