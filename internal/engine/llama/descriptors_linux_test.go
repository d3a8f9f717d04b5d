package llama_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// The limit is the whole process's, so this test is not parallel.
func TestTheChildStartsOnceThereAreDescriptorsAgain(t *testing.T) {
	path := llamatest.Model{Arch: llamatest.Qwen3MoE}.Write(t)
	want := chat(t, closing(t, llama.NewFile(onCPU(t), path)), ask("Hi"))
	e := openWeights(t, path).engine(t, onCPU(t))

	var was syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: was.Max}))
	givenBack := make(chan error, 1)
	time.AfterFunc(300*time.Millisecond, func() { givenBack <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was) })
	defer func() { must(0, <-givenBack) }()
	expect(t, e, ask("Hi"), want)
}
