package progress

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// rateWindow is long enough to smooth over the pauses between an engine's asks.
const rateWindow = 4 * time.Second

// Follow keeps the line up to date with what poll says, until stop is called. The whole download is expected to be
// at least likelyBytes, which may be zero: a chat's needs are known only one layer at a time.
func (l *Line) Follow(ctx context.Context, poll func(context.Context) (node.Progress, error), likelyBytes int64) (stop func()) {
	d := download{likelyBytes: likelyBytes}
	status := func(ctx context.Context) string {
		p, err := poll(ctx)
		if err != nil {
			return "" // the work itself will report the same
		}
		if d.observe(time.Now(), p); p.Slices == 0 {
			return ""
		}
		return d.String()
	}
	status(ctx) // to count from here
	return l.Keep(ctx, status)
}

// download turns a series of readings into a sentence.
type download struct {
	likelyBytes int64
	startBytes  int64
	stirredAt   time.Time // when something last arrived, or nothing was awaited
	recent      []reading // oldest first, spanning rateWindow
}

type reading struct {
	at time.Time
	node.Progress
}

func (d *download) observe(now time.Time, p node.Progress) {
	if len(d.recent) == 0 {
		d.startBytes = p.ReceivedBytes
	}
	if len(d.recent) == 0 || p.Slices == 0 || p.ReceivedBytes > d.recent[len(d.recent)-1].ReceivedBytes {
		d.stirredAt = now
	}
	d.recent = append(d.recent, reading{now, p})
	for now.Sub(d.recent[0].at) > rateWindow {
		d.recent = d.recent[1:]
	}
}

func (d *download) String() string {
	first, last := d.recent[0], d.recent[len(d.recent)-1]
	fetched := last.ReceivedBytes - d.startBytes
	parts := []string{fmt.Sprintf("need %s (%s)", english.Plural(last.Slices, "slice", ""), units.Bytes(last.Bytes))}
	if last.ReceivedBytes == first.ReceivedBytes {
		parts = append(parts, "looking for a holder for "+roughly(last.at.Sub(d.stirredAt)))
	} else {
		rate := float64(last.ReceivedBytes-first.ReceivedBytes) / last.at.Sub(first.at).Seconds()
		left := time.Duration(float64(max(last.Bytes, d.likelyBytes-fetched)) / rate * float64(time.Second))
		parts = append(parts,
			fmt.Sprintf("%s from %s", units.BytesPerS(rate), english.Plural(last.Peers, "peer", "")), "about "+roughly(left))
	}
	return strings.Join(append(parts, units.Bytes(fetched).String()+" so far"), " · ")
}

// roughly writes d no more exactly than an estimate deserves.
func roughly(d time.Duration) string {
	switch {
	case d < 100*time.Second:
		return fmt.Sprintf("%.0f s", max(d.Seconds(), 1))
	case d < 100*time.Minute:
		return fmt.Sprintf("%.0f min", d.Minutes())
	default:
		return fmt.Sprintf("%.1f h", d.Hours())
	}
}

// Work keeps the line up to date with how much a long job has left, until stop is called.
func (l *Line) Work(ctx context.Context, doing string, poll func(context.Context) (node.Progress, error)) (stop func()) {
	return l.Keep(ctx, func(ctx context.Context) string {
		p, err := poll(ctx)
		if err != nil || p.Bytes == 0 {
			return "" // the work itself will report any error
		}
		return fmt.Sprintf("%s · %s to go", doing, units.Bytes(p.Bytes))
	})
}
