package report

import (
	"runtime"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Host says what the run cost the machine.
type Host struct {
	Cores   int                        `json:"cores"`
	SetupS  Seconds                    `json:"setup_seconds"`
	RunS    Seconds                    `json:"run_seconds"`
	ChunkUs float64                    `json:"cpu_us_per_chunk"`
	ByRole  map[scenario.Role]RoleCost `json:"by_role"`
}

// RoleCost is the mean cost of a node of one role from time 0.
type RoleCost struct {
	Nodes   int     `json:"nodes"`
	CPUS    Seconds `json:"cpu_seconds"`
	PeakMB  float64 `json:"peak_private_mb"`
	Threads float64 `json:"peak_threads"`
}

func hostOf(rec *Record) Host {
	h := Host{
		Cores: runtime.NumCPU(), SetupS: Seconds(rec.SetupS), RunS: Seconds(rec.RunS),
		ByRole: map[scenario.Role]RoleCost{},
	}
	var cpuUs, chunks float64
	for _, n := range rec.Nodes {
		cpuUs += float64(n.CPU.Microseconds())
		chunks += ratio(float64(n.Received)*rec.Plan.Scenario.Scale, float64(rec.ChunkKiB)*1024)
		c := h.ByRole[n.Role]
		c.Nodes++
		weight := 1 / float64(c.Nodes)
		c.CPUS += Seconds(weight * (n.CPU.Seconds() - float64(c.CPUS)))
		c.PeakMB += weight * (float64(n.PeakHeldBytes)/1e6 - c.PeakMB)
		c.Threads += weight * (float64(n.PeakThreads) - c.Threads)
		h.ByRole[n.Role] = c
	}
	h.ChunkUs = ratio(cpuUs, chunks)
	return h
}
