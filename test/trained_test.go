//go:build unix

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

// TestTrainedModels publishes a mixture of experts, an embedding model and a reranker that others have trained. It compares them
// with the whole file, llama-server and Python's transformers. scripts/install-trained-models.sh prepares them.
func TestTrainedModels(t *testing.T) {
	t.Parallel()
	dir := llamatest.Trained(t, "")
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	for _, name := range []string{"granite", "embedder", "reranker"} {
		s.operator.run("publish", filepath.Join(dir, name+".gguf"), "--no-profile", "--name", name)
	}
	s.awaitCatalog()

	// llama.cpp's threads spin while they wait, which a crowded machine cannot afford.
	chatter := s.volunteer()
	chatter.env = append(chatter.env, "KESTREL_THREADS=1", "KESTREL_CONTEXT=1024")
	const question = "Why do kestrels hover?"
	want := chatter.run("run", "--file", filepath.Join(dir, "granite.gguf"), "--max-tokens", "24", question)
	serve := chatter.daemon("serve")
	if got := chatter.run("run", "--max-tokens", "24", "granite", question); got != want {
		t.Errorf("the swarm's reply is %q, and the file's %q", got, want)
	}

	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "clients", "bin", "python"), "trained/check.py", "-v")
	cmd.Env = append(os.Environ(), "KESTREL_URL="+serve.URL, "EXPECTED="+filepath.Join(dir, "expected.json"))
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	check(t, err)
}
