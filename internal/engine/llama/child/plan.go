//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// When the user does not choose a context size, the engine picks one between these bounds, unless
// the model's own limit is lower.
const (
	minContextTokens = 8192
	maxContextTokens = 131072
)

// The engine evaluates a prompt in batches whose size is between these bounds. It picks the largest
// that memory allows, because each batch reads nearly every expert, perhaps from the disk or over
// the bus to a GPU.
const (
	smallBatchTokens = 512
	largeBatchTokens = 4096
	// sweepTokens is the batch of a GPU whose model is larger than the RAM. There each batch reads all the experts from the disk.
	sweepTokens = 8192
)

const (
	// scratchBytes is the memory set aside for the activations of a small batch, and for this
	// program itself.
	scratchBytes = 384 << 20
	// maskBytes is the memory that attention masks take for each pair of a token in the batch and a
	// token in the context.
	maskBytes = 6
)

// A shape summarizes how much memory a model needs.
type shape struct {
	trainedTokens int
	// positions is the number of rows in the model's table of positions, or zero if it has none. llama.cpp aborts beyond its end.
	positions int
	// tokenBytes is the memory needed for each token of the context.
	tokenBytes int64
	// activationBytes is the memory needed for each token of a batch.
	activationBytes int64
	// denseBytes is the size of all weights other than the experts and the lookup tables.
	denseBytes int64
	// expertBytes holds the total size of the experts in each block, which is GGUF's word for a
	// layer.
	expertBytes []int64
}

// A machine describes the hardware that a model is to run on. Its sizes are totals, and not what
// happens to be free, so that every run on it makes the same plan and so computes the same logits.
type machine struct {
	cpus     int
	ramBytes int64
	// gpuBytes is the size of the GPU's memory, or zero if no GPU is to be used.
	gpuBytes int64
	// unified means that the GPU has no memory of its own, and uses part of the RAM.
	unified bool
}

// A plan says which parts of a model go in RAM and which on the GPU, and how much memory each use
// gets.
type plan struct {
	contextTokens int
	// batchTokens is the most tokens of a prompt that are evaluated at once.
	batchTokens int
	// layers is the number of layers in the model, counting the output as one, as llama.cpp does.
	// The last gpuLayers of them are on the GPU.
	layers, gpuLayers int
	// firstGPUExperts is the first block whose experts are on the GPU. Those of all later blocks
	// are there too, and those of earlier blocks are in RAM.
	firstGPUExperts int
	// arenaBytes limits the total size of the experts that are in RAM at once.
	arenaBytes int64
	// parkedBytes limits the total size of the conversations that are saved outside the context.
	parkedBytes int64
	// slotBytes is the memory that one more chat at a time needs, and layerBytes is the size of the largest layer's experts.
	slotBytes, layerBytes int64
	// beyondRAM means that the experts that are not on a GPU are larger than the machine's RAM.
	beyondRAM bool
	// replyArenaBytes takes the place of arenaBytes between prompts. It adds what a batch and the rest of the context do not need
	// then, as far as that is really free.
	replyArenaBytes int64
	// promptTokenBytes is the memory that a token of a batch takes, in activations and in the context.
	promptTokenBytes int64
	threads          int
	// gpuBytes is how much of the GPU's memory the plan takes.
	gpuBytes int64
}

func shapeOf(metadata gguf.Metadata, tensors []gguf.Tensor, settings ipc.Settings) shape {
	arch, _ := metadata.String(gguf.KeyArchitecture)
	number := func(key string) int64 {
		n, _ := metadata.Int(arch + "." + key)
		return max(n, 0)
	}
	facts := gguf.FactsOf(metadata, tensors)
	s := shape{trainedTokens: int(facts.TrainedTokens), expertBytes: make([]int64, min(number("block_count"), int64(len(tensors))))}
	for _, t := range tensors {
		if t.Name == "position_embd.weight" {
			s.positions = int(t.Dims[len(t.Dims)-1])
		}
		if block, ok := gguf.ExpertLayer(t.Name); ok && block < len(s.expertBytes) {
			s.expertBytes[block] += t.Bytes()
		} else if !t.IsLookupTable() {
			// A lookup table needs no memory, because it is read from the disk a few rows at a
			// time.
			s.denseBytes += t.Bytes()
		}
	}
	s.tokenBytes = tokenBytes(facts.Attention, settings)
	// For each token, every picked expert has two output vectors, one before and one after
	// weighting. The rest of a layer needs about eight more vectors.
	s.activationBytes = 4 * number("embedding_length") * (2*number("expert_used_count") + 8)
	return s
}

// tokenBytes returns the memory that each token of a context needs.
func tokenBytes(a gguf.Attention, settings ipc.Settings) int64 {
	return max(a.Layers*(settings.KeyType.Bytes(a.Keys)+settings.ValueType.Bytes(a.Values)), 0) + maskBytes*smallBatchTokens
}

// ExpectedContext returns the context, in tokens, that a model of so many bytes would get on a machine with so much RAM and no GPU.
// It returns zero if that depends on facts that are not known.
func ExpectedContext(facts gguf.Facts, denseBytes, bytes, ramBytes int64, settings ipc.Settings) int {
	if facts.TrainedTokens <= 0 {
		return settings.ContextTokens
	}
	s := shape{
		trainedTokens: int(facts.TrainedTokens), tokenBytes: max(tokenBytes(facts.Attention, settings), 1),
		denseBytes: denseBytes, expertBytes: []int64{bytes - denseBytes},
	}
	if facts.Architecture == "gpt2" || facts.Architecture == "starcoder" {
		s.positions = s.trainedTokens
	}
	tokens := divideMemory(s, machine{cpus: 1, ramBytes: ramBytes}, settings, 0).contextTokens
	if facts.Purpose != gguf.Chat {
		return vectorsContext(tokens, int(facts.TrainedTokens), settings)
	}
	return tokens
}

func newPlan(s shape, m machine, settings ipc.Settings) plan {
	p := divideMemory(s, m, settings, 0)
	if p.beyondRAM && p.gpuLayers > 0 {
		// The CPU computes a prompt layer by layer, and so reads the experts once. A GPU that has no room for a whole sweep would read
		// them several times, which takes longer than it saves. So it then gets no layers, unless the user has asked for some.
		if swept := divideMemory(s, m, settings, sweepTokens); swept.gpuBytes <= m.gpuBytes*7/8 || settings.GPULayers == 0 {
			p = swept
		}
	}
	p.slotBytes = int64(p.contextTokens)*s.tokenBytes + smallBatchTokens*s.activationBytes
	p.layerBytes = s.layerBytes()
	p.promptTokenBytes = s.activationBytes + s.tokenBytes
	p.replyArenaBytes = p.arenaBytes
	if m.gpuBytes == 0 && settings.MemoryBytes == 0 {
		p.replyArenaBytes = m.ramBytes*9/10 - s.denseBytes
	}
	return p
}

func (s shape) layerBytes() int64 { return slices.Max(append([]int64{0}, s.expertBytes...)) }

// divideMemory makes most of a plan. On a GPU, a batch has gpuBatchTokens, unless that is zero.
func divideMemory(s shape, m machine, settings ipc.Settings, gpuBatchTokens int) plan {
	if s.positions > 0 {
		settings.ContextTokens = min(settings.ContextTokens, s.positions)
	}
	blocks := len(s.expertBytes)
	p := plan{layers: blocks + 1, firstGPUExperts: blocks, parkedBytes: m.ramBytes / 8}
	p.threads = settings.ThreadsFor(s.denseBytes, m.cpus)
	// Leave a tenth of the RAM to the operating system.
	ramRoom := m.ramBytes*9/10 - scratchBytes
	if m.gpuBytes == 0 {
		p.contextTokens = cmp.Or(settings.ContextTokens, s.contextFor(m.ramBytes/8, ramRoom))
		p.batchTokens = s.batchFor(p.contextTokens, ramRoom)
		p.arenaBytes = cmp.Or(settings.MemoryBytes, ramRoom-s.denseAndContext(p.contextTokens)-s.batchBytes(p.batchTokens, p.contextTokens))
		p.beyondRAM = s.allExpertBytes() > m.ramBytes
		return p
	}

	// Leave an eighth of the GPU's memory to the desktop, and room for the experts that are copied
	// from RAM for one block's multiplication.
	gpuRoom := m.gpuBytes*7/8 - scratchBytes - s.layerBytes()/2
	p.contextTokens = cmp.Or(settings.ContextTokens, s.contextFor(gpuRoom/4, gpuRoom))
	p.batchTokens = cmp.Or(gpuBatchTokens, s.batchFor(p.contextTokens, gpuRoom))
	gpuRoom -= s.batchBytes(p.batchTokens, p.contextTokens)
	base := s.denseAndContext(p.contextTokens)
	p.gpuLayers = min(cmp.Or(settings.GPULayers, int(int64(p.layers)*max(gpuRoom, 0)/base)), p.layers)
	onGPU := base * int64(p.gpuLayers) / int64(p.layers)
	inRAM := base - onGPU
	for ; p.firstGPUExperts > p.layers-p.gpuLayers; p.firstGPUExperts-- {
		next := s.expertBytes[p.firstGPUExperts-1]
		fits := onGPU+next <= gpuRoom
		if settings.GPUExperts.Given {
			fits = blocks-p.firstGPUExperts < settings.GPUExperts.Value
		}
		if !fits {
			break
		}
		onGPU += next
	}
	p.gpuBytes = m.gpuBytes*7/8 - gpuRoom + onGPU
	p.beyondRAM = shape{expertBytes: s.expertBytes[:p.firstGPUExperts]}.allExpertBytes() > m.ramBytes
	if m.unified {
		inRAM += onGPU + s.batchBytes(p.batchTokens, p.contextTokens)
	}
	p.arenaBytes = cmp.Or(settings.MemoryBytes, ramRoom-inRAM)
	return p
}

// contextFor returns the largest context, in tokens, that fits in shareBytes. It returns a smaller
// one if that lets the whole model fit in roomBytes.
func (s shape) contextFor(shareBytes, roomBytes int64) int {
	spare := roomBytes - s.denseBytes - s.allExpertBytes()
	if spare >= minContextTokens*s.tokenBytes {
		shareBytes = min(shareBytes, spare)
	}
	tokens := min(max(shareBytes/s.tokenBytes/1024*1024, minContextTokens), maxContextTokens)
	return min(int(tokens), cmp.Or(s.trainedTokens, minContextTokens))
}

// batchFor returns the size of a batch, in tokens. It is the largest that takes at most a quarter
// of the memory that is left of roomBytes after the dense weights and the context. If all the
// experts fit in that memory, the batch instead gets whatever they leave.
func (s shape) batchFor(contextTokens int, roomBytes int64) int {
	forExperts := roomBytes - s.denseAndContext(contextTokens)
	allowed := forExperts / 4
	if spare := forExperts - s.allExpertBytes(); spare >= 0 {
		allowed = spare
	}
	tokens := largeBatchTokens
	for tokens > smallBatchTokens && s.batchBytes(tokens, contextTokens) > allowed {
		tokens /= 2
	}
	return tokens
}

// batchBytes returns how much more memory a batch of batchTokens takes than one of
// smallBatchTokens.
func (s shape) batchBytes(batchTokens, contextTokens int) int64 {
	return int64(batchTokens-smallBatchTokens) * (s.activationBytes + maskBytes*int64(contextTokens))
}

func (s shape) allExpertBytes() (total int64) {
	for _, bytes := range s.expertBytes {
		total += bytes
	}
	return total
}

func (s shape) denseAndContext(tokens int) int64 { return s.denseBytes + int64(tokens)*s.tokenBytes }

// inRAM returns the start of a regular expression that matches the tensors of the blocks whose
// experts are in RAM.
func (p plan) inRAM() string {
	blocks := []string{"none"}
	for block := range p.firstGPUExperts {
		blocks = append(blocks, fmt.Sprint(block))
	}
	return `^blk\.(` + strings.Join(blocks, "|") + `)\.`
}
