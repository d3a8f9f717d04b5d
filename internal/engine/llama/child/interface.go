//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"unsafe"

	"github.com/ebitengine/purego"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// checkInterface returns an error if the library's structures are seen to differ from their mirrors in abi.go.
func (l *library) checkInterface() error {
	// ggml puts a header of this size before each tensor.
	const objectBytes = 32
	if theirs, ours := l.tensorOverhead()-objectBytes, unsafe.Sizeof(tensor{}); theirs != ours {
		return fmt.Errorf("its struct ggml_tensor has %d bytes, and not %d", theirs, ours)
	}
	for function, ours := range map[string]uintptr{
		"llama_model_default_params": unsafe.Sizeof(modelParams{}), "llama_context_default_params": unsafe.Sizeof(contextParams{}),
	} {
		if theirs := l.resultBytes(function); theirs > int(ours) {
			return fmt.Errorf("its %s returns %d bytes, and not %d", function, theirs, ours)
		}
	}
	model := l.modelDefaults()
	if isUsual := model.gpuLayers == -1 && model.repack && !model.noHost && !model.noAlloc; !isUsual {
		return errors.New("its struct llama_model_params has other fields or defaults")
	}
	context := l.contextDefaults()
	hasUsualSizes := context.contextTokens == 512 && context.batchTokens == 2048 && context.threads == 4 && context.batchThreads == 4
	hasUsualCache := context.keyType == gguf.F16 && context.valueType == gguf.F16 && context.opOffload
	hasUsualOutput := context.pooling == -1 && !context.embeddings
	if !hasUsualSizes || !hasUsualCache || !hasUsualOutput {
		return errors.New("its struct llama_context_params has other fields or defaults")
	}
	return nil
}

// resultBytes returns how much of a large structure is written by a function that takes no arguments. It returns zero except
// on x86-64, where the place for such a result is passed like an argument.
func (l *library) resultBytes(function string) int {
	address, err := l.find(function)
	if err != nil || runtime.GOARCH != "amd64" {
		return 0
	}
	const unwritten = "\x5a"
	result := bytes.Repeat([]byte(unwritten), 4096)
	purego.SyscallN(address, uintptr(unsafe.Pointer(&result[0])))
	return len(bytes.TrimRight(result, unwritten))
}
