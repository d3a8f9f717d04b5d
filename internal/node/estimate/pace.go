package estimate

import (
	"cmp"
	"math"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// usualExpertsUsed stands in for the number that an older manifest does not state.
	usualExpertsUsed = 8
	// layerS is what a layer costs however small it is.
	layerS = 40e-6
	// copyBytesPerS is the speed at which weights pass from the page cache into fresh memory.
	copyBytesPerS = 10e9
	// sliceS is what reading an expert costs however small it is.
	sliceS = 60e-6
	// stopS is what it costs a layer to stop for any experts that are on the disk.
	stopS = 400e-6
	// askS is how long the swarm takes to begin sending what a layer lacks.
	askS = 0.15
	// hopelessTokenS makes a paragraph take five minutes.
	hopelessTokenS = 2
)

// Machine is what decides how fast a model runs on a processor.
type Machine struct {
	// MemoryBytes is the size of the RAM.
	MemoryBytes int64
	// ExpertMemoryBytes, if not zero, is the user's limit on the experts that are kept in RAM.
	ExpertMemoryBytes int64
	// RoomBytes is how much of the model the disk can hold.
	RoomBytes int64

	// ComputeBytesPerS is how fast the engine's threads get through weights that are in RAM.
	ComputeBytesPerS float64
	HashBytesPerS    float64
	// DiskBytesPerS is called only for a model that does not fit in RAM, since measuring it takes a while.
	DiskBytesPerS     func() float64
	DownloadBytesPerS float64
}

// Pace is the time that each token of a reply takes, once the machine has fetched all that it has room for.
type Pace struct {
	ComputeS float64 `json:"compute_s"`
	// DiskS is for reading the experts that the RAM has no room for.
	DiskS float64 `json:"disk_s"`
	// DownloadS is for fetching again the experts that the disk has no room for.
	DownloadS float64 `json:"download_s"`
}

// TokenS returns the whole time.
func (p Pace) TokenS() float64 { return p.ComputeS + p.DiskS + p.DownloadS }

// Hopeless reports whether the model is too slow to chat with.
func (p Pace) Hopeless() bool { return p.TokenS() > hopelessTokenS }

// PaceOf forecasts the pace of a real model.
func PaceOf(model *manifest.Layout, machine Machine) (pace Pace) {
	traits := model.Traits()
	picks := float64(min(max(cmp.Or(traits.ExpertsUsed, usualExpertsUsed), 1), model.Experts()))
	layers := float64(model.Layers())
	denseBytes := float64(model.DenseBytes())
	expertBytes := float64(model.Bytes()-model.TableBytes()) - denseBytes
	pickedBytes := expertBytes * picks / float64(model.Experts())

	computedBytes := max(denseBytes-float64(traits.EmbeddingBytes), 0) + pickedBytes
	pace.ComputeS = computedBytes/machine.ComputeBytesPerS + layers*layerS

	// The engine leaves a tenth of the RAM to the system. Unless the model then fits, an eighth is for the context.
	memoryBytes := float64(machine.MemoryBytes)
	forExperts := memoryBytes*9/10 - denseBytes
	if forExperts < expertBytes {
		forExperts -= memoryBytes / 8
	}
	inEngine := forExperts
	if machine.ExpertMemoryBytes > 0 {
		inEngine = min(float64(machine.ExpertMemoryBytes), forExperts)
	}
	allPicksS := pickedBytes/machine.HashBytesPerS + pickedBytes/copyBytesPerS + layers*picks*sliceS
	stops := func(missed float64) float64 { return layers * (1 - math.Pow(1-missed, picks)) }
	missed := missRate(inEngine / expertBytes)
	pace.DiskS = allPicksS*missed + stops(missed)*stopS
	inPageCache := forExperts - inEngine
	if coldBytes := pickedBytes * missRate(max(inEngine, inPageCache)/expertBytes); coldBytes > 0 {
		pace.DiskS += coldBytes / machine.DiskBytesPerS()
	}

	onDisk := float64(machine.RoomBytes) - denseBytes
	lost := missRate(max(inEngine, onDisk) / expertBytes)
	pace.DownloadS = pickedBytes*lost/machine.DownloadBytesPerS + stops(lost)*askS
	return pace
}

// missRate returns the share of a token's picks that a cache lacks, if it has room for a share of the experts.
// The curve is fitted to the recorded routing of three models, and is within a factor of two of each.
func missRate(share float64) float64 {
	return math.Pow(1-math.Sqrt(min(max(share, 0), 1)), 1.4)
}
