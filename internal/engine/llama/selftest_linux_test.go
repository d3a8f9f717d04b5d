package llama_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
)

func TestAnotherBuildIsUsedOnlyIfItPassesItsTest(t *testing.T) {
	t.Parallel()
	path := smallModel(t)
	want := afresh(t, onCPU(t), path, ask("Hi"))
	pinnedDir := must(libs.Find(""))
	pinned, _ := libs.MainIn(pinnedDir)
	for flaw, cause := range map[string]string{
		"NONE": "", "LONGER_PARAMS": "llama_context_default_params returns 1000 bytes", "NO_PAGING": "cannot load experts on demand", "OTHER_LOGITS": "other logits",
	} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			cfg := onCPU(t)
			cfg.Libraries = t.TempDir()
			for _, backend := range must(filepath.Glob(filepath.Join(pinnedDir, "libggml-cpu*"))) {
				os.Symlink(backend, filepath.Join(cfg.Libraries, filepath.Base(backend)))
			}
			compile := exec.Command("cc", "-shared", "-fPIC", "-D"+flaw, "-o", filepath.Join(cfg.Libraries, "libllama.so"), "testdata/otherbuild.c",
				"-Wl,--no-as-needed", pinned, "-Wl,-rpath,"+pinnedDir)
			if output, err := compile.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			got, err := try(t.Context(), openWeights(t, path).engine(t, cfg), ask("Hi"))
			if cause == "" && (err != nil || got != want || cfg.CheckArchitecture("qwen9moe") != nil) {
				t.Errorf("got %v, %v; want %v, and a try at any architecture", got, err, want)
			}
			if cause != "" && (got.text != "" || !strings.Contains(fmt.Sprint(err), cause)) {
				t.Errorf("got %q, %v; want a refusal with %q", got.text, err, cause)
			}
		})
	}
}
