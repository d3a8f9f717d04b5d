//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

const (
	// The names that gguf.ExpertLayer accepts, and their small companions, which
	// on a GPU would cost a round trip between each two of an expert's matrices.
	expertsPattern    = `(?!ffn_norm_exps).*_exps\.weight$`
	companionsPattern = `.*_exps\.(bias|scale)$`
)

// A model is a loaded model and its conversations.
type model struct {
	*library
	ipc.Load
	metadata gguf.Metadata
	plan
	gpu *device // nil if none is used

	used      *usage
	cancelled func() bool // reports whether the current command has been

	// These are nil for a whole file, and gpuGate is also nil without a GPU.
	dense   *denseStream
	experts *experts
	gpuGate *gpuGate

	// cleanPasses counts the latest passes that found all their experts on the GPU.
	cleanPasses int
	// undo, if not nil, is where an optimistic pass that fails goes back to.
	undo *undoPoint
	// cannotUndo is set once going back has failed, after which no pass is optimistic.
	cannotUndo bool

	handle      modelHandle
	context     contextHandle
	pool        uintptr // of threads
	words       vocabulary
	template    *dialect.Template
	recommended engine.Sampling

	recurrent bool // some layers are
	windowed  bool // some layers attend only to a sliding window
	history   []evaluatedBatch
	parked    []parkedConversation // the oldest first
}

func load(cmd ipc.Load, p *parent) (m *model, err error) {
	m = &model{Load: cmd, used: &p.used, cancelled: p.cancelled}
	m.library, err = openLibrary(cmd.Settings.Libraries)
	if err != nil {
		return nil, err
	}
	m.takeError() // of GPU backends that have no driver here
	m.gpu, err = m.chooseGPU(cmd.Settings)
	if err != nil {
		return nil, err
	}
	switch {
	case cmd.File != "":
		err = m.loadWhole(cmd.File)
	case cmd.Manifest != nil:
		err = m.loadPaged(cmd.Manifest, p.fetch)
	default:
		return m, nil
	}
	if err == nil {
		err = m.openContext()
	}
	if err == nil && m.experts != nil {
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
	var tensors []gguf.Tensor
	for _, f := range files {
		tensors = append(tensors, f.Tensors...)
	}
	m.makePlan(files[0].Metadata, tensors)
	m.handle = m.loadFile(files[0].Name(), m.params(m.cpuBufferType()))
	if m.handle == 0 {
		return m.loadFailure("load the model")
	}
	return nil
}

func (m *model) makePlan(metadata gguf.Metadata, tensors []gguf.Tensor) {
	needs := shapeOf(metadata, tensors)
	here := m.machineWith(m.gpu)
	here.ramBytes = cmp.Or(m.RAMBytes, here.ramBytes)
	m.metadata = metadata
	m.plan = newPlan(needs, here, m.Settings)
	if m.gpuLayers == 0 {
		here.gpuBytes = 0
		m.gpu = nil
		m.plan = newPlan(needs, here, m.Settings)
	}
}

// device says where the model is.
func (m *model) device() string {
	switch {
	case m.gpu == nil:
		return "the CPU"
	case m.layers == 0:
		return m.deviceName(m.gpu)
	}
	return fmt.Sprintf("%s (%d of %d layers, %d with their experts)", m.deviceName(m.gpu), m.gpuLayers, m.layers, m.layers-1-m.firstGPUExperts)
}

// loadFailure adds advice, since the plan cannot know what other programs have taken of a GPU.
func (m *model) loadFailure(what string) error {
	if m.gpu == nil {
		return m.failure(what)
	}
	return fmt.Errorf("%w; if %s is short of memory, lower --gpu-experts or --context", m.failure(what), m.device())
}

// params are the same for a whole file and a paged model, but for the buffers of the experts in RAM.
func (m *model) params(inRAM *bufferType) modelParams {
	p := m.modelDefaults()
	p.devices = keep(m.library, m.gpu, nil)
	p.gpuLayers = int32(m.gpuLayers)
	overrides := []override{
		{pattern: m.cString(m.inRAM() + expertsPattern), to: inRAM},
		{pattern: m.cString(m.inRAM() + companionsPattern), to: m.cpuBufferType()},
	}
	if m.experts != nil && m.experts.layout.TableBytes() > 0 {
		overrides = append(overrides, override{pattern: m.cString("^" + regexp.QuoteMeta(gguf.LookupTable) + "$"), to: inRAM})
	}
	p.overrides = keep(m.library, append(overrides, override{})...)
	if !m.Stock {
		// Both would move weights to other buffers as they load, reading every expert.
		p.repack = false
		p.noHost = true
	}
	return p
}

func (m *model) openContext() (err error) {
	p := m.contextDefaults()
	p.contextTokens = uint32(m.contextTokens)
	p.batchTokens = uint32(m.batchTokens)
	p.microBatchTokens = p.batchTokens
	p.maxOutputs = 1 // Otherwise room is set aside for the logits of every token of a batch, which is gigabytes.
	p.threads = int32(m.threads)
	p.batchThreads = int32(m.threads)
	p.opOffload = m.gpu != nil // only the GPU has a gate that can supply it with experts from RAM
	m.context = m.newContext(m.handle, p)
	if m.context == 0 {
		return m.loadFailure(fmt.Sprintf("make a context of %d tokens", m.contextTokens))
	}
	m.pool = m.newThreadPool(m.threads)
	m.attachPool(m.context, m.pool, m.pool)

	// DeepSeek V4's attention compresses old tokens, and so cannot drop them either.
	arch, _ := m.metadata.String(gguf.KeyArchitecture)
	compresses := strings.HasPrefix(arch, "deepseek4")
	m.recurrent = m.isHybrid(m.handle) || m.isRecurrent(m.handle) || compresses
	m.windowed = m.slidingWindow(m.handle) > 0 || compresses
	m.words = newVocabulary(m.library, m.handle)
	bos := m.words.text(m.bos(m.words.handle))
	eos := m.words.text(m.eos(m.words.handle))
	m.template, err = dialect.Compile(m.chatTemplate(m.handle, nil), bos, eos)
	if err != nil {
		return err
	}
	m.recommended = withDefaults(samplingIn(m.metadata), m.template.Recommended())
	return nil
}

// evaluate appends tokens to the conversation, and computes the logits of the last.
func (m *model) evaluate(tokens []token) error { return m.forgetAfter(m.compute(tokens)) }

// forgetAfter empties the conversation if a pass has failed, since some layers have then seen its tokens and some have not.
func (m *model) forgetAfter(err error) error {
	if err != nil {
		m.forget()
	}
	return err
}

func (m *model) compute(tokens []token) error {
	if m.experts != nil {
		m.experts.arena.passes++
	}
	if m.gpuGate == nil {
		return m.decodeOnce(tokens)
	}
	return m.decodeOnGPU(tokens)
}

func (m *model) decodeOnce(tokens []token) error {
	status := m.decode(m.context, batch{count: int32(len(tokens)), tokens: &tokens[0]})
	var absent error
	if m.gpuGate != nil {
		absent = m.gpuGate.audit()
	}
	if status == 0 {
		return absent
	}
	err := m.failure("compute a token")
	if m.experts != nil && m.experts.err != nil {
		err = m.experts.err
		m.experts.err = nil
	}
	return err
}
