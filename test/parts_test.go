//go:build unix

package test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

// Some publishers give each tensor a file of its own.
func TestAModelInOverAThousandPartsAnswers(t *testing.T) {
	t.Parallel()
	file := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 96, Experts: 2, Parts: 1148}.Write(t)
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	s.operator.run("publish", "--no-profile", "--name", model, file)
	s.awaitCatalog()
	small := []string{"--threads", "1", "--context", "128", "--max-tokens", "2"}
	want := newMachine(t).run(append([]string{"run", "--file", file, "Hi"}, small...)...)
	s.volunteer().begin(append([]string{"run", model, "Hi"}, small...)...).wantReply(want)
}
