//go:build unix

package test

import (
	"bytes"
	"errors"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// TestTrainedModels publishes a mixture of experts, an embedding model, a reranker and a model that sees, all trained by others. It compares
// them with the whole file, llama-server and Python's transformers. scripts/install-trained-models.sh prepares them.
func TestTrainedModels(t *testing.T) {
	t.Parallel()
	dir := llamatest.Trained(t, "")
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	for _, name := range []string{"granite", "embedder", "reranker"} {
		s.operator.run("publish", filepath.Join(dir, name+".gguf"), "--no-profile", "--name", name)
	}
	seer := []string{filepath.Join(dir, "seer.gguf"), "--mmproj", filepath.Join(dir, "mmproj-seer.gguf")}
	s.operator.run(append([]string{"publish"}, seer...)...)
	s.awaitCatalog()

	// llama.cpp's threads spin while they wait, which a crowded machine cannot afford.
	chatter := s.volunteer()
	chatter.env = append(chatter.env, "KESTREL_THREADS=1", "KESTREL_CONTEXT=1024")
	const question = "Why do kestrels hover?"
	want := chatter.run("run", "--file", filepath.Join(dir, "granite.gguf"), "--max-tokens", "24", question)
	serve := chatter.daemon("serve")
	chat := chatter.begin("run", "--max-tokens", "24", "granite", question)
	// Under the race detector, a busy machine can take longer than hang to move 1.3 GB. A chat hangs only if it gets no further.
	for most := 0; !chat.hasExited(); {
		eventually(t, "the chat gains a slice, or ends", func() bool {
			before := most
			most = max(most, len(chatter.slices(wire.Chatter)))
			return most > before || chat.hasExited()
		})
	}
	if got := chat.succeed(); got != want {
		t.Errorf("the swarm's reply is %q, and the file's %q", got, want)
	}

	red := image.NewRGBA(image.Rect(0, 0, 300, 300))
	draw.Draw(red, image.Rect(50, 50, 250, 250), image.NewUniform(color.RGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	var file bytes.Buffer
	picture := filepath.Join(t.TempDir(), "red.png")
	check(t, errors.Join(png.Encode(&file, red), os.WriteFile(picture, file.Bytes(), 0o644)))
	look := []string{"run", "--max-tokens", "8", "--image", picture}
	want = chatter.run(slices.Concat(look, []string{"--file"}, seer, []string{"What colour is the square?"})...)
	if got := chatter.run(append(look, "seer", "What colour is the square?")...); got != want {
		t.Errorf("of a picture, the swarm says %q, and the file %q", got, want)
	}

	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "clients", "bin", "python"), "trained/check.py", "-v")
	cmd.Env = append(os.Environ(), "KESTREL_URL="+serve.URL, "PICTURE="+picture, "EXPECTED="+filepath.Join(dir, "expected.json"))
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	check(t, err)
}
