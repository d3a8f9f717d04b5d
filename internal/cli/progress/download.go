package progress

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// rateWindow is the period over which the download speed is averaged. It is long enough to hide the pauses between an
// engine's requests for slices.
const rateWindow = 4 * time.Second

// Follow shows a download's progress on the line, calling poll for the figures, until stop is called.
func (l *Line) Follow(ctx context.Context, poll func(context.Context) (chatter.Progress, error)) (stop func()) {
	var d download
	status := func(ctx context.Context) string {
		p, err := poll(ctx)
		if err != nil {
			return "" // Show no progress. The download itself will fail with the same error, and report it.
		}
		d.observe(time.Now(), p)
		if p.Slices == 0 && p.FirstToken == nil {
			return diskStatus(p)
		}
		return d.String()
	}
	status(ctx) // Take one reading of the progress now, as the baseline from which downloaded bytes are counted.
	return l.Keep(ctx, status)
}

// download turns a series of progress readings into one line of text.
type download struct {
	startBytes int64
	// lastProgressAt is the last time at which data arrived, or at which no slice was awaited.
	lastProgressAt time.Time
	// recent holds the readings of the last rateWindow, oldest first.
	recent []reading
}

type reading struct {
	at time.Time
	chatter.Progress
}

func (d *download) observe(now time.Time, p chatter.Progress) {
	if len(d.recent) == 0 {
		d.startBytes = p.ReceivedBytes
	}
	stalled := len(d.recent) > 0 && p.Slices != 0 && p.ReceivedBytes <= d.recent[len(d.recent)-1].ReceivedBytes
	if !stalled {
		d.lastProgressAt = now
	}
	d.recent = append(d.recent, reading{now, p})
	for now.Sub(d.recent[0].at) > rateWindow {
		d.recent = d.recent[1:]
	}
}

func (d *download) String() string {
	first := d.recent[0]
	last := d.recent[len(d.recent)-1]
	head := fmt.Sprintf("need %s (%s)", english.Plural(last.Slices, "slice", ""), units.Bytes(last.Bytes))
	tail := units.Bytes(last.ReceivedBytes-d.startBytes).String() + " so far"
	if last.Filling {
		tail += " · fetching the rest of the model too"
	}
	if f := last.FirstToken; f != nil {
		head = "first token " + bar(f.Share)
		tail = units.Bytes(f.LeftBytes).String() + " to go"
	}
	if last.ReceivedBytes == first.ReceivedBytes {
		if last.Slices == 0 {
			return head + " · computing"
		}
		if last.ShutOut != "" {
			return last.ShutOut + " · still trying"
		}
		if last.WebWaitS > 0 {
			return fmt.Sprintf("%s · the web server allows no requests for another %s · %s", head, Roughly(last.WebWaitS), tail)
		}
		if last.NoTracker {
			head += " · no tracker answers"
		}
		return fmt.Sprintf("%s · looking for a source for %s · %s", head, Roughly(last.at.Sub(d.lastProgressAt).Seconds()), tail)
	}

	rate := float64(last.ReceivedBytes-first.ReceivedBytes) / last.at.Sub(first.at).Seconds()
	parts := []string{head}
	leftS := float64(last.Bytes) / rate
	if last.FirstToken != nil {
		leftS = last.FirstToken.LeftS
	}
	if leftS > 0 {
		parts = append(parts, "about "+Roughly(leftS))
	}
	speed := fmt.Sprintf("%s from %s", units.BytesPerS(rate), english.Plural(last.Peers, "source", ""))
	return strings.Join(append(parts, speed, tail), " · ")
}

func bar(share float64) string {
	const cells = 10
	full := min(int(share*cells), cells)
	return fmt.Sprintf("%s%s %d%%", strings.Repeat("█", full), strings.Repeat("░", cells-full), int(100*share))
}

// Roughly writes an estimated time, rounded to seconds, minutes or tenths of an hour.
func Roughly(seconds float64) string {
	switch {
	case seconds < 100:
		return fmt.Sprintf("%.0f s", max(seconds, 1))
	case seconds < 100*60:
		return fmt.Sprintf("%.0f min", seconds/60)
	default:
		return fmt.Sprintf("%.1f h", seconds/3600)
	}
}

// Work shows how many bytes a long job, such as an export, has left, until stop is called.
func (l *Line) Work(ctx context.Context, doing string, poll func(context.Context) (chatter.Progress, error)) (stop func()) {
	return l.Keep(ctx, func(ctx context.Context) string {
		p, err := poll(ctx)
		if err != nil {
			return "" // Show no progress. The job itself reports the error.
		}
		if p.Bytes == 0 {
			return diskStatus(p)
		}
		return fmt.Sprintf("%s · %s to go", doing, units.Bytes(p.Bytes))
	})
}

// diskStatus returns the line for a job that has nothing left to fetch.
func diskStatus(p chatter.Progress) string {
	if p.Saving {
		return "saving to disk"
	}
	return ""
}
