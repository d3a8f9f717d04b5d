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

// The context that is chosen unasked is within these bounds, unless the model's own limit is lower.
const (
	leastContextTokens = 8192
	mostContextTokens  = 131072
)

// A full batch of a prompt is within these bounds. Each batch reads nearly every expert, and that may
// be from the disk or over the bus to a GPU, so it is made as large as memory allows.
const (
	smallBatchTokens = 512
	largeBatchTokens = 4096
)

const (
	// scratchBytes is for the activations of a small batch, and for this program.
	scratchBytes = 384 << 20
	// maskBytes is what attention's masks take for one token of a batch and one of the context.
	maskBytes = 6
)

// A shape is what a model needs of memory.
type shape struct {
	trainedTokens   int
	tokenBytes      int64   // for each token of context
	activationBytes int64   // for each token of a batch
	denseBytes      int64   // all weights but the experts and the lookup tables
	expertBytes     []int64 // by block
}

// A machine is where a model is to run. Its sizes are totals, and not what happens to be
// free, so that every run there makes the same plan and so computes the same logits.
type machine struct {
	cpus     int
	ramBytes int64
	gpuBytes int64 // zero if no GPU is to be used
	// unified says that the GPU's memory is part of the RAM.
	unified bool
}

// A plan says where each part of a model goes.
type plan struct {
	contextTokens int
	// batchTokens is the most of a prompt that is evaluated at once.
	batchTokens int
	// The last gpuLayers layers are on the GPU. llama.cpp counts the output as one.
	layers, gpuLayers int
	// The experts of the blocks from firstGPUExperts on are on the GPU, and the others in RAM.
	firstGPUExperts int
	// arenaBytes limits the experts that are in RAM at once.
	arenaBytes int64
	// parkedBytes limits the conversations that are saved outside the context.
	parkedBytes int64
	threads     int
}

func shapeOf(metadata gguf.Metadata, tensors []gguf.Tensor) shape {
	arch, _ := metadata.String(gguf.KeyArchitecture)
	number := func(key string) int64 {
		n, _ := metadata.Int(arch + "." + key)
		return max(n, 0)
	}
	s := shape{trainedTokens: int(number("context_length")), expertBytes: make([]int64, min(number("block_count"), int64(len(tensors))))}
	attending := int64(len(s.expertBytes))
	for _, t := range tensors {
		if block, ok := gguf.ExpertLayer(t.Name); ok && block < len(s.expertBytes) {
			s.expertBytes[block] += t.Bytes()
		} else if !t.IsLookupTable() { // which is read from the disk, a few rows at a time
			s.denseBytes += t.Bytes()
		}
		if strings.HasSuffix(t.Name, ".ssm_out.weight") {
			attending-- // a recurrent layer's state does not grow
		}
	}

	// Some models list the heads layer by layer, and few have more than eight.
	heads := cmp.Or(number("attention.head_count_kv"), 8)
	keyWidth := cmp.Or(number("attention.key_length"), number("embedding_length")/max(number("attention.head_count"), 1))
	valueWidth := cmp.Or(number("attention.value_length"), keyWidth)
	if number("attention.key_length_mla") > 0 {
		valueWidth = 0 // latent attention keeps its values in its keys
	}
	s.tokenBytes = 2*max(attending, 0)*heads*(keyWidth+valueWidth) + maskBytes*smallBatchTokens
	// Each picked expert has an output before and after weighting, beside some eight vectors for the rest of a layer.
	s.activationBytes = 4 * number("embedding_length") * (2*number("expert_used_count") + 8)
	return s
}

func newPlan(s shape, m machine, settings ipc.Settings) plan {
	blocks := len(s.expertBytes)
	p := plan{layers: blocks + 1, firstGPUExperts: blocks, parkedBytes: m.ramBytes / 8}
	p.threads = settings.ThreadsFor(s.denseBytes, m.cpus)
	ramRoom := m.ramBytes*9/10 - scratchBytes // the rest is the system's
	if m.gpuBytes == 0 {
		p.contextTokens = cmp.Or(settings.ContextTokens, s.contextFor(m.ramBytes/8, ramRoom))
		p.batchTokens = s.batchFor(p.contextTokens, ramRoom)
		p.arenaBytes = cmp.Or(settings.MemoryBytes, ramRoom-s.denseAndContext(p.contextTokens)-s.batchBytes(p.batchTokens, p.contextTokens))
		return p
	}

	// Beside the desktop, a GPU holds one block's experts on their way from RAM.
	gpuRoom := m.gpuBytes*7/8 - scratchBytes - slices.Max(append([]int64{0}, s.expertBytes...))/2
	p.contextTokens = cmp.Or(settings.ContextTokens, s.contextFor(gpuRoom/4, gpuRoom))
	p.batchTokens = s.batchFor(p.contextTokens, gpuRoom)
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
	if m.unified {
		inRAM += onGPU + s.batchBytes(p.batchTokens, p.contextTokens)
	}
	p.arenaBytes = cmp.Or(settings.MemoryBytes, ramRoom-inRAM)
	return p
}

// contextFor returns as many tokens as fit in shareBytes. It settles for fewer if that
// lets the whole model fit in roomBytes.
func (s shape) contextFor(shareBytes, roomBytes int64) int {
	spare := roomBytes - s.denseBytes - s.allExpertBytes()
	if spare >= leastContextTokens*s.tokenBytes {
		shareBytes = min(shareBytes, spare)
	}
	tokens := min(max(shareBytes/s.tokenBytes/1024*1024, leastContextTokens), mostContextTokens)
	return min(int(tokens), cmp.Or(s.trainedTokens, leastContextTokens))
}

// batchFor returns the largest batch that takes no more than a quarter of what the dense weights and the
// context leave of roomBytes. It settles for a smaller one if that lets the whole model fit.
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

// batchBytes returns how much more memory a batch takes than a small one.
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

// inRAM returns the start of a regular expression for the tensors of the blocks whose experts are in RAM.
func (p plan) inRAM() string {
	blocks := []string{"none"}
	for block := range p.firstGPUExperts {
		blocks = append(blocks, fmt.Sprint(block))
	}
	return `^blk\.(` + strings.Join(blocks, "|") + `)\.`
}
