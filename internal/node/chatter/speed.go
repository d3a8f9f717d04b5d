package chatter

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

const (
	// speedFile holds the speed of the last long download, in bytes a second. Forecasts use it to estimate the time of
	// the next one.
	speedFile = "download-speed"
	// speedSeconds is for how many seconds in a row the chatter must be downloading weights that it waits for, before
	// the speed is recorded.
	speedSeconds = 10
	// assumedBytesPerS is the speed that forecasts assume until a download has been measured: 100 Mbit/s.
	assumedBytesPerS = 12_500_000
)

// DownloadLimit returns the owner's limit on the speed of downloads, in bytes a second. Zero means no limit.
func (c *Chatter) DownloadLimit() int64 { return c.cfg.DownloadCap.BytesPerS() }

// expectedSpeed returns how fast weights will probably download. If that is only the assumed speed, known is false.
func (f *fetcher) expectedSpeed() (bytesPerS int64, known bool) {
	text, _ := os.ReadFile(filepath.Join(f.cfg.DataDir, speedFile))
	bytesPerS, _ = strconv.ParseInt(string(text), 10, 64)
	known = bytesPerS > 0
	if !known {
		bytesPerS = assumedBytesPerS
	}
	if limit := f.cfg.DownloadCap.BytesPerS(); limit > 0 && limit < bytesPerS {
		return limit, true
	}
	return bytesPerS, known
}

// recordSpeed measures the speed of long downloads and writes it to speedFile, until ctx ends.
func (f *fetcher) recordSpeed(ctx context.Context) {
	var last, bytes, seconds int64
	for range ctxtime.Tick(ctx, time.Second) {
		stats := f.cfg.Exchange.Stats()
		arrived := stats.ReceivedBytes - last
		last = stats.ReceivedBytes
		waiting := stats.AwaitedSlices != 0 || f.pulling.slices.Load() != 0
		if arrived == 0 || !waiting {
			bytes = 0
			seconds = 0
			continue
		}
		bytes += arrived
		seconds++
		if seconds%speedSeconds == 0 {
			// The error is ignored. If the download speed is not saved, the next forecast is merely less accurate.
			_ = os.WriteFile(filepath.Join(f.cfg.DataDir, speedFile), strconv.AppendInt(nil, bytes/seconds, 10), 0o600)
		}
	}
}
