//go:build unix

package test

import (
	"bytes"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestPublishRefusesAModelThatCannotBeLoaded(t *testing.T) {
	t.Parallel()
	file := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2}.Write(t)
	sound, err := os.ReadFile(file)
	check(t, err)
	check(t, os.WriteFile(file, bytes.Replace(sound, []byte("attn_q_norm"), []byte("attn_z_norm"), 1), 0o644))
	operator := newMachine(t)
	operator.run("init", "127.0.0.1:1")
	operator.begin("publish", file, "--no-profile").fail("attn_q_norm")
}
