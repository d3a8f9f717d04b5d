package sweep

import (
	"fmt"
	"io"
	"runtime/metrics"
	"time"

	"github.com/kestrel-commons/kestrel/lab/sim"
)

// ProgressPrinter returns a sim.Options.Progress that prints a line for each call.
func ProgressPrinter(w io.Writer) func(sim.Progress) {
	began := time.Now()
	return func(p sim.Progress) {
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(heap)
		fmt.Fprintf(w, "at %.0f s: %d online, %d turns open, late by %.0f s (p50) and %.0f s (p99), %d failed; "+
			"%.0f GB to chatters, %.1f GB of first copies, %d dials; %.0f s of real time, %d MB of live heap; "+
			"p99 of all turns at least %.1f s\n",
			p.AtS, p.Online, len(p.LateS), Percentile(p.LateS, 50), Percentile(p.LateS, 99), p.Failed,
			float64(p.ChatterBytes)/1e9, float64(p.SeedDistinctBytes)/1e9, p.Dials, time.Since(began).Seconds(), heap[0].Value.Uint64()>>20,
			Percentile(p.ExcessS, 99))
	}
}
