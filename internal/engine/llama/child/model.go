//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	maxDefaultThreads = 16 // generating is bound by memory, and more only wait

	// The names that gguf.ExpertLayer accepts, and their small companions, which
	// on a GPU would cost a round trip between each two of an expert's matrices.
	expertsPattern    = `^blk\.\d+\.(?!ffn_norm_exps).*_exps\.weight$`
	companionsPattern = `_exps\.(bias|scale)$`
)

// A model is a loaded model and its one conversation.
type model struct {
	*library
	settings ipc.Settings
	device   string
	metadata gguf.Metadata
	gate     *gate // nil for a whole file

	handle        modelHandle
	context       contextHandle
	contextTokens int
	words         vocabulary

	template    *dialect.Template
	recommended engine.Sampling

	recurrent bool // some layers are
	history   []evaluatedBatch
}

func load(cmd ipc.Load, fetch fetcher) (m *model, err error) {
	m = &model{settings: cmd.Settings, device: "the CPU"}
	if m.library, err = openLibrary(cmd.Settings.Libraries); err != nil {
		return nil, err
	}
	m.takeError() // of GPU backends that have no driver here
	switch {
	case cmd.File != "":
		err = m.loadWhole(cmd.File)
	case cmd.Manifest != nil:
		err = m.loadPaged(cmd.Manifest, fetch)
	default:
		_, _, err = m.chooseGPU(1, 1)
		return m, err
	}
	if err == nil {
		err = m.openContext()
	}
	if err == nil && m.gate != nil {
		err = m.rehearse()
	}
	return m, err
}

func (m *model) loadWhole(path string) error {
	files, err := gguf.OpenModel(path)
	if err != nil {
		return err
	}
	defer files.Close()
	layout, err := manifest.LayOut(files, manifest.Options{})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	params, err := m.params(files[0].Metadata, layout.DenseBytes(), m.cpuBufferType())
	if err != nil {
		return err
	}
	if m.handle = m.loadFile(files[0].Name(), params); m.handle == 0 {
		return m.failure("load the model")
	}
	return nil
}

// params are the same for a whole file and a paged model, but for where the
// experts go.
func (m *model) params(metadata gguf.Metadata, denseBytes int64, experts *bufferType) (modelParams, error) {
	arch, _ := metadata.String(gguf.KeyArchitecture)
	trained, _ := metadata.Int(arch + ".context_length")
	m.metadata, m.contextTokens = metadata, cmp.Or(m.settings.ContextTokens, min(8192, int(trained)))
	blocks, _ := metadata.Int(arch + ".block_count")
	layers := int(blocks) + 1 // llama.cpp counts the output as a layer
	gpu, gpuLayers, err := m.chooseGPU(layers, denseBytes)
	if gpu != nil {
		m.device += fmt.Sprintf(" (%d of %d layers, without their experts)", gpuLayers, layers)
	}

	p := m.modelDefaults()
	p.devices, p.gpuLayers = keep(m.library, gpu, nil), int32(gpuLayers)
	p.overrides = keep(m.library,
		override{pattern: m.cString(expertsPattern), to: experts},
		override{pattern: m.cString(companionsPattern), to: m.cpuBufferType()},
		override{})
	// Both would move weights to other buffers as they load, reading every expert.
	p.repack, p.noHost = false, true
	return p, err
}

func (m *model) openContext() (err error) {
	threads := cmp.Or(m.settings.Threads, min(max(runtime.GOMAXPROCS(0)/2, 1), maxDefaultThreads))

	p := m.contextDefaults()
	p.contextTokens, p.batchTokens, p.microBatchTokens = uint32(m.contextTokens), maxBatchTokens, maxBatchTokens
	p.threads, p.batchThreads = int32(threads), int32(threads)
	p.opOffload = false // it would copy experts to the GPU behind the gate's back
	if m.context = m.newContext(m.handle, p); m.context == 0 {
		return m.failure(fmt.Sprintf("make a context of %d tokens on %s", m.contextTokens, m.device))
	}
	pool := m.newThreadPool(threads)
	m.attachPool(m.context, pool, pool)
	m.words, m.recurrent = newVocabulary(m.library, m.handle), m.isHybrid(m.handle) || m.isRecurrent(m.handle)
	m.template, err = dialect.Compile(m.chatTemplate(m.handle, nil), m.words.text(m.bos(m.words.handle)), m.words.text(m.eos(m.words.handle)))
	if err == nil {
		m.recommended = withDefaults(samplingIn(m.metadata), m.template.Recommended())
	}
	return err
}

// evaluate appends tokens to the conversation, and computes the logits of the last.
func (m *model) evaluate(tokens []token) error {
	if m.decode(m.context, batch{count: int32(len(tokens)), tokens: &tokens[0]}) == 0 {
		return nil
	}
	// Some layers have seen the tokens, and some have not.
	m.forget()
	err := m.failure("compute a token")
	if m.gate != nil && m.gate.err != nil {
		err, m.gate.err = m.gate.err, nil
	}
	return err
}
