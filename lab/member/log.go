//go:build linux

package member

import (
	"io"
	"log/slog"
	"time"
)

// maxLogBytes bounds the log of one process, since a run has thousands.
const maxLogBytes, maxDebugLogBytes = 256 << 10, 16 << 20

func newLog(w io.Writer, debug bool) *slog.Logger {
	level := slog.LevelInfo
	capped := &cappedWriter{w: w, left: maxLogBytes}
	if debug {
		level = slog.LevelDebug
		capped.left = maxDebugLogBytes
	}
	return slog.New(slog.NewTextHandler(capped, &slog.HandlerOptions{Level: level}))
}

// cappedWriter passes on every write until left is used up, and then one a second.
type cappedWriter struct {
	w    io.Writer
	left int
	last time.Time
}

func (c *cappedWriter) Write(p []byte) (int, error) {
	c.left -= len(p)
	if c.left < 0 && time.Since(c.last) < time.Second {
		return len(p), nil
	}
	c.last = time.Now()
	return c.w.Write(p)
}
