package limits

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

func TestADownloadFollowsALoweredCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Limits{MaxDownload: 2e6}
		d := NewDownload(filepath.Join(t.TempDir(), "traffic.json"), func() Limits { return l })
		readFor := func(span time.Duration) (bytes int) {
			for began := time.Now(); time.Since(began) < span; bytes += 10_000 {
				if err := d.Receive(t.Context(), 10_000); err != nil {
					t.Fatal(err)
				}
			}
			return bytes
		}
		readFor(time.Second)
		l.MaxDownload = 1e5
		readFor(checkEvery)
		if bytes := readFor(10 * time.Second); bytes < 0.9e6 || bytes > 1.1e6 {
			t.Errorf("it read %d bytes in 10 s", bytes)
		}
	})
}

func TestADownloadAsksForWhatItsCapAllowsToWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerS = 1e6
		d := NewDownload(filepath.Join(t.TempDir(), "traffic.json"), func() Limits { return Limits{MaxDownload: bytesPerS} })
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var asked atomic.Int64
		for range httprange.MaxRequests {
			readers.Go(func() {
				for ctx.Err() == nil {
					if bytes, err := d.Allow(ctx, 8<<20); err == nil {
						asked.Add(int64(bytes))
					}
				}
			})
		}
		for second := range 20 {
			time.Sleep(time.Second)
			if lag := int64(second+1)*bytesPerS - asked.Load(); lag < -httprange.PieceBytes || lag > bytesPerS+httprange.PieceBytes {
				t.Errorf("after %d s it was %d bytes behind the cap", second+1, lag)
			}
		}
	})
}
