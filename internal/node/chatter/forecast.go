package chatter

import (
	"context"
	"runtime"
	"time"

	"github.com/shirou/gopsutil/v4/mem"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// forecastTimeout bounds what a guess may add to a first chat.
const forecastTimeout = 2 * time.Second

// Forecast says what a first chat with a model is likely to take on this machine.
type Forecast struct {
	Model inventory.Model `json:"model,omitzero"`
	// First says that no chat has got as far as an expert on this machine.
	First bool `json:"first"`

	// These count only what has yet to be downloaded.
	LeastBytes      int64 `json:"least_bytes"` // the dense weights
	FirstTokenBytes int64 `json:"first_token_bytes"`
	FirstReplyBytes int64 `json:"first_reply_bytes"`

	// BytesPerS is the speed of the last long download, or the cap. If there is neither, it is assumed.
	BytesPerS    int64 `json:"bytes_per_s"`
	SpeedAssumed bool  `json:"speed_assumed"`

	DiskBytes int64 `json:"disk_bytes"` // that the model takes in the cache after the reply
	RoomBytes int64 `json:"room_bytes"`

	// LeastMemoryBytes holds the dense weights and one layer's experts. The engine is faster with more.
	LeastMemoryBytes int64 `json:"least_memory_bytes"`
	MemoryBytes      int64 `json:"memory_bytes"` // that the machine has; zero if unknown

	// Pace is that of a real model's reply on this machine's processor, with no GPU. It is zero if unknown.
	Pace estimate.Pace `json:"pace,omitzero"`
	// TokensPerS and Hopeless sum up the Pace.
	TokensPerS float64 `json:"tokens_per_s,omitzero"`
	Hopeless   bool    `json:"hopeless"`
	// Unsupported, if not empty, says why this program cannot run the model at all.
	Unsupported string `json:"unsupported,omitzero"`
}

// FitsDisk reports whether a first chat can keep all that it downloads.
func (f Forecast) FitsDisk() bool { return f.DiskBytes <= f.RoomBytes }

// FitsMemory reports whether the engine can run without swapping.
func (f Forecast) FitsMemory() bool { return f.MemoryBytes == 0 || f.LeastMemoryBytes <= f.MemoryBytes }

// Forecast fetches the model's manifest if need be, but no weights.
func (c *Chatter) Forecast(ctx context.Context, model string) (Forecast, error) {
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return Forecast{}, err
	}
	f := Forecast{Model: c.describe(m), RoomBytes: c.disk.roomFor(m, allSlices(m))}
	if memory, err := mem.VirtualMemoryWithContext(ctx); err == nil {
		f.MemoryBytes = ipc.UsableRAM(int64(memory.Total))
	}
	f.First = f.Model.LocalSlices <= m.Dense()
	speed, known := c.expectedSpeed()
	f.BytesPerS, f.SpeedAssumed = speed, !known

	f.LeastBytes = bytesOf(m, c.disk.toDownload(m, m.DenseSlices()))
	all := allSlices(m)
	missingPages := float64(bytesOf(m, c.disk.toDownload(m, all[m.Dense():m.FirstExpert()])))
	missingExperts := float64(bytesOf(m, c.disk.toDownload(m, all[m.FirstExpert():])))
	downloadFor := func(tokens int) int64 {
		return f.LeastBytes + int64(estimate.PageShare(m.Layout, tokens)*missingPages+expertShare(m, tokens)*missingExperts)
	}
	f.FirstTokenBytes = downloadFor(estimate.PromptTokens)
	f.FirstReplyBytes = downloadFor(estimate.ChatTokens)
	if f.First && m.Engine() == manifest.EngineSynth { // its routing is known only from the chats that others have had
		ctx, cancel := context.WithTimeout(ctx, forecastTimeout)
		defer cancel()
		hot, _ := c.fetcher.hotSet(ctx, m) // without the trackers' counts, the guess is only rougher
		f.FirstReplyBytes = max(f.FirstReplyBytes, bytesOf(m, c.disk.toDownload(m, hot)))
	}

	f.DiskBytes = f.FirstReplyBytes
	var importedBytes int64 // which take no room in the cache
	for i := range m.Len() {
		switch slice := m.Slice(i); {
		case c.cfg.Store.Linked(slice.Hash):
			importedBytes += int64(slice.Bytes)
		case c.cfg.Store.Has(slice.Hash):
			f.DiskBytes += int64(slice.Bytes)
		}
	}
	f.LeastMemoryBytes = m.DenseBytes() + int64(m.Experts())*int64(m.SliceBytes(m.Len()-1))
	if m.Engine() == manifest.EngineSynth { // it reads one slice at a time
		f.LeastMemoryBytes = int64(m.SliceBytes(0))
	}
	if err := checkRunnable(m); err != nil {
		f.Unsupported = err.Error()
	} else if m.Engine() == manifest.EngineLlama && f.MemoryBytes > 0 {
		f.Pace = c.forecastPace(m, f, importedBytes)
		f.TokensPerS = 1 / f.Pace.TokenS()
		f.Hopeless = f.Pace.Hopeless()
	}
	return f, nil
}

// forecastPace measures this machine, which takes a fraction of a second.
func (c *Chatter) forecastPace(m *manifest.Manifest, f Forecast, importedBytes int64) estimate.Pace {
	settings := c.cfg.Llama.Settings
	return estimate.PaceOf(m.Layout, estimate.Machine{
		MemoryBytes:       f.MemoryBytes,
		ExpertMemoryBytes: settings.MemoryBytes,
		RoomBytes:         min(f.RoomBytes, m.Bytes()) + importedBytes,
		ComputeBytesPerS:  estimate.MeasureCompute(settings.ThreadsFor(m.DenseBytes(), runtime.NumCPU()), m.Bytes()),
		HashBytesPerS:     estimate.MeasureHashing(),
		DiskBytesPerS:     func() float64 { return estimate.MeasureDisk(c.cfg.DataDir) },
		DownloadBytesPerS: float64(f.BytesPerS),
	})
}

// checkRunnable returns an error if no engine of this program could load a model.
func checkRunnable(m *manifest.Manifest) error {
	return libs.CheckArchitecture(m.Traits().Architecture)
}
