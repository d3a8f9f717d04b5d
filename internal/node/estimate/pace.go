package estimate

import (
	"cmp"
	"math"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// usualExpertsUsed is how many experts a token is assumed to use in each layer, if the manifest is too old to say.
	usualExpertsUsed = 8
	// layerS is the fixed time that computing one layer takes, whatever its size.
	layerS = 40e-6
	// copyBytesPerS is the speed at which weights are copied from the page cache to the engine's memory.
	copyBytesPerS = 10e9
	// sliceS is the fixed time that reading one expert takes, whatever its size.
	sliceS = 60e-6
	// stopS is the fixed time that a layer loses when it has to stop and read any experts from the disk.
	stopS = 400e-6
	// askS is the time from asking the swarm for a layer's missing experts until the first bytes arrive.
	askS = 0.15
	// hopelessTokenS is the time for each token above which a model is too slow to chat with. A paragraph then takes
	// five minutes.
	hopelessTokenS = 2
)

// Machine holds the sizes and speeds that decide how fast a model runs on a computer without a GPU.
type Machine struct {
	// MemoryBytes is the size of the RAM.
	MemoryBytes int64
	// ExpertMemoryBytes, if not zero, is the user's limit on the experts that are kept in RAM.
	ExpertMemoryBytes int64
	// RoomBytes is how much of the model the disk can hold.
	RoomBytes int64

	// ComputeBytesPerS is how many bytes of weights in RAM the engine's threads compute with in a second.
	ComputeBytesPerS float64
	// HashBytesPerS is how fast the machine verifies the weights that it reads from the disk.
	HashBytesPerS float64
	// DiskBytesPerS returns the speed of the disk. Measuring that takes a while, so it is called only for a model that
	// does not fit in RAM.
	DiskBytesPerS     func() float64
	DownloadBytesPerS float64
}

// Pace is the time that each token of a reply takes, split by cause. It assumes that the machine has already fetched
// all that it has room for.
type Pace struct {
	// ComputeS is the time spent computing.
	ComputeS float64 `json:"compute_s"`
	// DiskS is the time spent reading the experts that do not fit in RAM from the disk.
	DiskS float64 `json:"disk_s"`
	// DownloadS is the time spent downloading again the experts that do not fit on the disk.
	DownloadS float64 `json:"download_s"`
}

// TokenS returns the total time for each token.
func (p Pace) TokenS() float64 { return p.ComputeS + p.DiskS + p.DownloadS }

// Hopeless reports whether the model is too slow to chat with.
func (p Pace) Hopeless() bool { return p.TokenS() > hopelessTokenS }

// PaceOf predicts the time for each token of a real model on a machine.
func PaceOf(model *manifest.Layout, machine Machine) (pace Pace) {
	traits := model.Traits()
	picks := float64(min(max(cmp.Or(traits.ExpertsUsed, usualExpertsUsed), 1), model.Experts()))
	layers := float64(model.Layers())
	denseBytes := float64(model.DenseBytes())
	expertBytes := float64(model.Bytes()-model.TableBytes()) - denseBytes
	pickedBytes := expertBytes * picks / float64(model.Experts())

	computedBytes := max(denseBytes-float64(traits.EmbeddingBytes), 0) + pickedBytes
	pace.ComputeS = computedBytes/machine.ComputeBytesPerS + layers*layerS

	// The engine leaves a tenth of the RAM to the system. If the model does not fit in the rest, the engine also sets
	// aside an eighth of the RAM for the conversation's context.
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

// missRate returns the fraction of a token's experts that are not in a cache which has room for the given share of all
// experts. The curve is fitted to the recorded routing of three models, and is within a factor of two of each.
func missRate(share float64) float64 {
	return math.Pow(1-math.Sqrt(min(max(share, 0), 1)), 1.4)
}
