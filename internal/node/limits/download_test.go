package limits

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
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
