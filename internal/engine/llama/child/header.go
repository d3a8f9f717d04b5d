//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// llama.cpp's ordinary loader needs a model's files, so the engine uses another, which builds a
// model from its metadata alone. That one checks no shapes, and cannot see which tensors the model
// has, by which some architectures choose their form. This file makes up for both.

import (
	"bytes"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// checkHeader returns a *engine.RequestError if the model with this header cannot be loaded, whether
// from a whole file or on demand. It needs no weights, and no memory for them.
func (m *model) checkHeader(raw []byte) error {
	header, err := gguf.Read(bytes.NewReader(raw))
	if err != nil {
		return err
	}
	if err := m.judge(header); err != nil {
		return engine.Refuse("%v", err)
	}
	if err := checkClassifier(header.Metadata, header.Tensors); err != nil {
		return err
	}
	pooling := gguf.PoolingOf(header.Metadata, header.Tensors)
	template, _ := header.Metadata.String("tokenizer.chat_template")
	if _, err := usableTemplate(template, pooling); err != nil {
		return engine.Refuse("%v", err)
	}
	p := m.onCPU()
	p.overrides = keep(m.library, override{pattern: m.cString("."), to: m.unreadableBuffers()}, override{})
	if _, err := m.declare(header, p); err != nil {
		return engine.Refuse("llama.cpp can load it only from a whole file: %v", err)
	}
	return m.checkKind(header.Metadata, pooling)
}

// checkClassifier refuses a BERT that reranks, if its file has the classifier but not the layer before that. llama.cpp would go
// without it, and give scores that mean nothing.
func checkClassifier(metadata gguf.Metadata, tensors []gguf.Tensor) error {
	has := func(name string) bool {
		return slices.ContainsFunc(tensors, func(t gguf.Tensor) bool { return t.Name == name })
	}
	arch, _ := metadata.String(gguf.KeyArchitecture)
	reranks := gguf.PoolingOf(metadata, tensors) == gguf.RankPooling
	if arch != "bert" || !reranks || !has("cls.output.weight") || has("cls.weight") {
		return nil
	}
	return engine.Refuse("this reranker's file lacks BERT's pooler, so its scores would mean nothing; use another, such as bge-reranker-v2-m3, " +
		"or convert it again with the tensors bert.pooler.dense renamed classifier.dense")
}

// usableTemplate checks a model's chat template, and returns it. A model that computes vectors never uses its own, and gets none.
func usableTemplate(source string, pooling gguf.Pooling) (string, error) {
	if pooling != gguf.NoPooling {
		return "", nil
	}
	return source, dialect.CheckTemplate(source)
}

// checkKind refuses a loaded model that neither computes vectors nor continues a text token by token. llama.cpp would abort on
// some of those, and give nonsense with others.
func (m *model) checkKind(metadata gguf.Metadata, pooling gguf.Pooling) error {
	continuesText := isCausal(metadata) && !m.hasEncoder(m.handle) && !m.isDiffusion(m.handle)
	if continuesText || pooling != gguf.NoPooling {
		return nil
	}
	return engine.Refuse("this is an encoder or a diffusion model, and its file states no pooling_type for embeddings; Kestrel cannot run it")
}

// encoders matches the architectures that llama.cpp computes with no memory of earlier batches, whatever their files state.
var encoders = regexp.MustCompile(`bert|^gemma-embedding|^llama-embed$|^t5encoder$`)

// isCausal reports whether each of a model's tokens attends only to those before it, so that a text can be read in several batches.
func isCausal(metadata gguf.Metadata) bool {
	arch, _ := metadata.String(gguf.KeyArchitecture)
	return metadata.Value(arch+".attention.causal") != false && !encoders.MatchString(arch)
}

// onCPU returns llama.cpp's parameters for loading a model as it is, with no GPU.
func (l *library) onCPU() modelParams {
	p := l.modelDefaults()
	p.devices = keep[*device](l, nil)
	p.gpuLayers = 0
	p.repack = false
	return p
}

// judge has llama.cpp's ordinary loader check a model's header, by giving it a file with holes in
// place of the weights, which it does not read.
func (l *library) judge(header *gguf.Header) error {
	isAboutParts := func(kv gguf.KV) bool { return strings.HasPrefix(kv.Key, "split.") }
	whole, err := gguf.NewHeader(slices.DeleteFunc(slices.Clone(header.Metadata), isAboutParts), header.Tensors)
	if err != nil {
		return err
	}
	raw, err := whole.MarshalBinary()
	if err != nil {
		return err
	}
	size := whole.DataOffset
	for _, t := range whole.Tensors {
		size = max(size, t.Offset+t.Bytes())
	}
	path, remove, err := hollowFile(raw, size)
	if err != nil {
		// A machine that can make no such file, perhaps because its disk is full, must still be able
		// to chat. The model was judged when it was published.
		return nil
	}
	defer remove()
	p := l.onCPU()
	p.loadMode = loadWithoutMapping
	p.noAlloc = true
	handle := l.loadFile(path, p)
	if handle == 0 {
		return l.failure("load the model")
	}
	l.freeModel(handle)
	return nil
}

var blockNumber = regexp.MustCompile(`^blk\.(\d+)\.`)

// withoutUnusedBlocks returns a header without DeepSeek V4's blocks for multi-token prediction. The
// ordinary loader skips them, but the other would take them for ordinary layers.
func withoutUnusedBlocks(header *gguf.Header) (*gguf.Header, error) {
	const (
		arch      = "deepseek4"
		keyBlocks = arch + ".block_count"
		keyUnused = arch + ".nextn_predict_layers"
	)
	blocks, _ := header.Metadata.Int(keyBlocks)
	unused, _ := header.Metadata.Int(keyUnused)
	used := blocks - unused
	_, hasUnused := header.Tensor(fmt.Sprintf("blk.%d.nextn.eh_proj.weight", used))
	if name, _ := header.Metadata.String(gguf.KeyArchitecture); name != arch || unused <= 0 || !hasUnused {
		return header, nil
	}
	var metadata gguf.Metadata
	for _, kv := range header.Metadata {
		list := reflect.ValueOf(kv.Value)
		isForEachBlock := strings.HasPrefix(kv.Key, arch+".") && list.Kind() == reflect.Slice && int64(list.Len()) == blocks
		switch {
		case kv.Key == keyUnused:
			continue
		case kv.Key == keyBlocks:
			kv.Value = uint32(used)
		case isForEachBlock:
			kv.Value = list.Slice(0, int(used)).Interface()
		}
		metadata = append(metadata, kv)
	}
	return gguf.NewHeader(metadata, slices.DeleteFunc(slices.Clone(header.Tensors), func(t gguf.Tensor) bool {
		found := blockNumber.FindStringSubmatch(t.Name)
		if found == nil {
			return false
		}
		block, err := strconv.ParseInt(found[1], 10, 64)
		return err == nil && block >= used
	}))
}

// widen gives a tensor the width that it has in the model's files, where the ordinary loader would look there. The other always makes
// the narrower form, and the graph goes by the tensor's shape. Laguna M.1's attention gate has a row for each element, and not each
// head. Jina's embedder for code keeps a layer's gate and its way up in one tensor.
func (l *library) widen(header *gguf.Header, t *tensor, described gguf.Tensor) error {
	arch, _ := header.Metadata.String(gguf.KeyArchitecture)
	part, hasTwoForms := map[string]string{"laguna": ".attn_gate.weight", "jina-bert-v2": ".ffn_up."}[arch]
	last := len(described.Dims) - 1
	isWider := (last == 0 || last == 1) && slices.Equal(described.Dims[:last], t.dims[:last]) && described.Dims[last] > t.dims[last]
	if !hasTwoForms || !strings.Contains(described.Name, part) || !isWider {
		return nil
	}
	kind := l.bufferTypeOf(t.buffer)
	for outer := last + 1; outer < len(t.strides); outer++ {
		t.strides[outer] = t.strides[outer] / t.dims[last] * described.Dims[last]
	}
	t.dims[last] = described.Dims[last]
	buffer := l.allocate(kind, l.allocationBytes(kind, t))
	t.buffer = 0
	t.data = 0
	if buffer == 0 || l.place(buffer, t, l.bufferBase(buffer)) != int32(statusSuccess) {
		return l.failure("allocate the tensor " + described.Name)
	}
	l.setUsage(buffer, usageWeights)
	return nil
}
