package chatter

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

const (
	// speedFile keeps the bytes a second of the last long download, from which the next one's time is foretold.
	speedFile = "download-speed"
	// A speed is measured over speedSeconds in a row in which the node was waiting for weights.
	speedSeconds = 10
	// assumedBytesPerS stands in before the first download: 100 Mbit/s.
	assumedBytesPerS = 12_500_000
)

// expectedSpeed returns how fast weights are likely to come, and whether that is more than an assumption.
func (c *Chatter) expectedSpeed() (bytesPerS int64, known bool) {
	text, _ := os.ReadFile(filepath.Join(c.cfg.DataDir, speedFile))
	bytesPerS, _ = strconv.ParseInt(string(text), 10, 64)
	known = bytesPerS > 0
	if !known {
		bytesPerS = assumedBytesPerS
	}
	if limit := c.cfg.DownloadCap.BytesPerS(); limit > 0 && limit < bytesPerS {
		return limit, true
	}
	return bytesPerS, known
}

// recordSpeed keeps speedFile up to date until ctx ends.
func (c *Chatter) recordSpeed(ctx context.Context) {
	var last, bytes, seconds int64
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		stats := c.cfg.Exchange.Stats()
		arrived := stats.ReceivedBytes - last
		last = stats.ReceivedBytes
		if arrived == 0 || (stats.AwaitedSlices == 0 && c.fetcher.pulling.slices.Load() == 0) {
			bytes, seconds = 0, 0
			continue
		}
		bytes, seconds = bytes+arrived, seconds+1
		if seconds%speedSeconds == 0 { // a write that fails, or is torn, only spoils a guess
			_ = os.WriteFile(filepath.Join(c.cfg.DataDir, speedFile), strconv.AppendInt(nil, bytes/seconds, 10), 0o600)
		}
	}
}
