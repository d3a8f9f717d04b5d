package chatter

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/shirou/gopsutil/v4/mem"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// forecastTimeout is how long a forecast waits for the trackers, and so the most that it can delay a first chat.
const forecastTimeout = 2 * time.Second

// maxForecastTokens is the length beyond which a prompt is expected to need no more of a model.
const maxForecastTokens = 1 << 15

// Forecast estimates the download, disk space, memory and time that a first chat with a model needs on this machine.
type Forecast struct {
	Model inventory.Model `json:"model,omitzero"`
	// First means that this machine has no more of the model than its dense weights, so no chat with it has run here
	// yet.
	First bool `json:"first"`

	// MinBytes is the download that every chat needs: the dense weights that are not yet on this machine.
	MinBytes int64 `json:"least_bytes"`
	// FirstTokenBytes is the expected download before the first token of a typical reply.
	FirstTokenBytes int64 `json:"first_token_bytes"`
	// FirstReplyBytes is the expected download by the end of a typical first reply.
	FirstReplyBytes int64 `json:"first_reply_bytes"`

	// ByTokens is the expected download for a chat of 1 token, then of 2, 4 and so on.
	ByTokens []int64 `json:"bytes_by_tokens"`

	// BytesPerS is the expected speed of the download: that of the last long download, or the user's cap if that is
	// lower.
	BytesPerS int64 `json:"bytes_per_s"`
	// SpeedAssumed means that no download has been measured yet, so BytesPerS is only a default.
	SpeedAssumed bool `json:"speed_assumed"`

	// DiskBytes is how much of the cache the model will take after the first reply.
	DiskBytes int64 `json:"disk_bytes"`
	// RoomBytes is how much of the model the disk and the cache's cap have room for.
	RoomBytes int64 `json:"room_bytes"`

	// MinMemoryBytes is the RAM that the dense weights and one layer's experts need. The engine is faster with more.
	MinMemoryBytes int64 `json:"least_memory_bytes"`
	// MemoryBytes is the RAM that this machine has, or zero if that is unknown.
	MemoryBytes int64 `json:"memory_bytes"`

	// Pace is the expected time for each token of a real model's reply on this machine's processor, without a GPU. It
	// is zero if unknown.
	Pace estimate.Pace `json:"pace,omitzero"`
	// TokensPerS is the expected speed of a reply, in tokens a second. It is the reciprocal of Pace.
	TokensPerS float64 `json:"tokens_per_s,omitzero"`
	// Hopeless means that the model would be too slow on this machine to chat with.
	Hopeless bool `json:"hopeless"`
	// PresetContext, unless it is zero, is the context that presets give the model in place of the setting.
	PresetContext int `json:"preset_context,omitzero"`
	// Unsupported, if not empty, says why this program cannot run the model at all.
	Unsupported string `json:"unsupported,omitzero"`
}

// ForPrompt returns the forecast for a prompt of some length, if that is longer than a typical one.
func (f Forecast) ForPrompt(promptBytes int) Forecast {
	after := func(tokens int) int64 {
		doublings := min(math.Log2(float64(max(tokens, 1))), float64(len(f.ByTokens)-1))
		below, above := f.ByTokens[int(doublings)], f.ByTokens[int(math.Ceil(doublings))]
		return below + int64((doublings-math.Floor(doublings))*float64(above-below))
	}
	if tokens := promptBytes / estimate.BytesPerToken; tokens > estimate.PromptTokens && len(f.ByTokens) > 0 {
		replyBytes := max(f.FirstReplyBytes, after(tokens+estimate.ChatTokens-estimate.PromptTokens))
		f.FirstTokenBytes = max(f.FirstTokenBytes, after(tokens))
		f.DiskBytes += replyBytes - f.FirstReplyBytes
		f.FirstReplyBytes = replyBytes
	}
	return f
}

// MemoryBytes returns the RAM that this machine has, or zero if that is unknown.
func MemoryBytes() int64 {
	memory, err := mem.VirtualMemory()
	if err != nil {
		return 0
	}
	return ipc.UsableRAM(int64(memory.Total))
}

// FitsDisk reports whether a first chat can keep all that it downloads.
func (f Forecast) FitsDisk() bool { return f.DiskBytes <= f.RoomBytes }

// FitsMemory reports whether the engine can run without swapping.
func (f Forecast) FitsMemory() bool { return f.MemoryBytes == 0 || f.MinMemoryBytes <= f.MemoryBytes }

// Forecast estimates what a first chat with a model needs. It fetches the model's manifest if need be, but no weights.
func (c *Chatter) Forecast(ctx context.Context, model string) (Forecast, error) {
	_, m, _, err := c.resolver.settle(ctx, model, nil)
	if err != nil {
		return Forecast{}, err
	}
	f := Forecast{Model: c.describe(m), RoomBytes: c.disk.roomFor(m, allSlices(m)), MemoryBytes: MemoryBytes()}
	f.First = f.Model.LocalSlices <= m.Dense()
	if contextFor := c.cfg.Llama.ContextFor; contextFor != nil && m.Engine() == manifest.EngineLlama {
		f.PresetContext = contextFor(m.Name(), c.resolver.isListed)
	}
	speed, known := c.fetcher.expectedSpeed()
	f.BytesPerS = speed
	f.SpeedAssumed = !known

	f.MinBytes = bytesOf(m, c.disk.toDownload(m, m.DenseSlices()))
	all := allSlices(m)
	missingPages := float64(bytesOf(m, c.disk.toDownload(m, all[m.Dense():m.FirstExpert()])))
	missingExperts := float64(bytesOf(m, c.disk.toDownload(m, all[m.FirstExpert():])))
	downloadFor := func(tokens int) int64 {
		return f.MinBytes + int64(estimate.PageShare(m.Layout, tokens)*missingPages+expertShare(m, tokens)*missingExperts)
	}
	f.FirstTokenBytes = downloadFor(estimate.PromptTokens)
	f.FirstReplyBytes = downloadFor(estimate.ChatTokens)
	for tokens := 1; tokens <= maxForecastTokens; tokens *= 2 {
		f.ByTokens = append(f.ByTokens, downloadFor(tokens))
	}
	// Which experts a synthetic model uses can be learnt only from other users' chats.
	if f.First && m.Engine() == manifest.EngineSynth {
		ctx, cancel := context.WithTimeout(ctx, forecastTimeout)
		defer cancel()
		// If no tracker says which experts are popular, the forecast is only less accurate.
		hot := c.fetcher.hotSet(ctx, m)
		f.FirstReplyBytes = max(f.FirstReplyBytes, bytesOf(m, c.disk.toDownload(m, hot)))
	}

	f.DiskBytes = f.FirstReplyBytes
	// Imported slices stay in the user's own file, so they take no room in the cache.
	var importedBytes int64
	for i := range m.Len() {
		switch slice := m.Slice(i); {
		case c.cfg.Store.Imports.Linked(slice.Hash):
			importedBytes += int64(slice.Bytes)
		case c.cfg.Store.Has(slice.Hash):
			f.DiskBytes += int64(slice.Bytes)
		}
	}
	f.MinMemoryBytes = m.DenseBytes() + int64(m.Experts())*int64(m.SliceBytes(m.Len()-1))
	// The synthetic engine holds only one slice in memory at a time.
	if m.Engine() == manifest.EngineSynth {
		f.MinMemoryBytes = int64(m.SliceBytes(0))
	}
	if err := c.checkRunnable(m); err != nil {
		f.Unsupported = err.Error()
	} else if m.Engine() == manifest.EngineLlama && f.MemoryBytes > 0 {
		f.Pace = forecastPace(&c.cfg, m, f, importedBytes)
		f.TokensPerS = 1 / f.Pace.TokenS()
		f.Hopeless = f.Pace.Hopeless()
	}
	return f, nil
}

// forecastPace estimates the time for each token. It measures this machine's speed, which takes a fraction of a
// second.
func forecastPace(cfg *Config, m *manifest.Manifest, f Forecast, importedBytes int64) estimate.Pace {
	settings := cfg.Llama.Settings
	return estimate.PaceOf(m.Layout, estimate.Machine{
		MemoryBytes:       f.MemoryBytes,
		ExpertMemoryBytes: settings.MemoryBytes,
		RoomBytes:         min(f.RoomBytes, m.Bytes()) + importedBytes,
		ComputeBytesPerS:  estimate.MeasureCompute(settings.ThreadsFor(m.DenseBytes(), runtime.NumCPU()), m.Bytes()),
		HashBytesPerS:     estimate.MeasureHashing(),
		DiskBytesPerS:     func() float64 { return estimate.MeasureDisk(cfg.DataDir) },
		DownloadBytesPerS: float64(f.BytesPerS),
	})
}

// checkRunnable returns an error if no engine of this program could load a model.
func (c *Chatter) checkRunnable(m *manifest.Manifest) error {
	return c.cfg.Llama.CheckArchitecture(m.Traits().Architecture)
}
