package llama_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
)

// The planted files are no libraries, so the engine cannot start if the system's loader looks at them.
func TestNoLibraryComesFromTheCurrentFolderOrReplacesOurOwn(t *testing.T) {
	path := smallModel(t)
	want := afresh(t, onCPU(t), path, ask("Hi"))
	downloads := filepath.Join(filepath.Dir(path), "Downloads")
	elsewhere := t.TempDir()
	link := filepath.Join(elsewhere, "link")
	if err := errors.Join(os.Mkdir(downloads, 0o700), os.Symlink(downloads, link),
		os.WriteFile(filepath.Join(downloads, "libstdc++.so.6"), []byte("planted"), 0o600),
		os.WriteFile(filepath.Join(elsewhere, "libggml-base.so"), []byte("planted"), 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Chdir(link)
	t.Setenv("LD_LIBRARY_PATH", elsewhere+":")
	relative := "../" + filepath.Base(path)
	expect(t, closing(t, llama.NewFile(onCPU(t), relative)), ask("Hi"), want)
	expect(t, openWeights(t, relative).engine(t, onCPU(t)), ask("Hi"), want)
}

// withHalfOf returns a folder of llama.cpp's libraries in which one is cut short.
func withHalfOf(t *testing.T, name string) string {
	dir := t.TempDir()
	for _, path := range must(filepath.Glob(filepath.Join(must(libs.Find("")), "*"))) {
		if filepath.Base(path) == name {
			whole := must(os.ReadFile(path))
			os.WriteFile(filepath.Join(dir, name), whole[:len(whole)/2], 0o600)
		} else {
			os.Symlink(path, filepath.Join(dir, filepath.Base(path)))
		}
	}
	if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
		t.Skip("this platform's llama.cpp has no", name)
	}
	return dir
}

func TestADamagedBackendIsPassedOverAndNamed(t *testing.T) {
	t.Parallel()
	path := smallModel(t)
	want := afresh(t, onCPU(t), path, ask("Hi"))
	for _, name := range []string{"libggml-vulkan.so", "libggml-cpu-sse42.so"} {
		cfg := onCPU(t)
		cfg.CPUOnly = false
		cfg.Libraries = withHalfOf(t, name)
		if device, err := llama.Probe(t.Context(), cfg); device == "" || !strings.Contains(fmt.Sprint(err), name) {
			t.Errorf("with half of %s, got %q and %v", name, device, err)
		}
		cfg.CPUOnly = true
		expect(t, openWeights(t, path).engine(t, cfg), ask("Hi"), want)
	}
}

func TestADamagedMainLibraryIsNamed(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	cfg.Libraries = withHalfOf(t, "libggml-base.so")
	if _, err := llama.Probe(t.Context(), cfg); !strings.Contains(fmt.Sprint(err), "libggml-base.so is cut short") {
		t.Errorf("got %v", err)
	}
}

func TestAChatOnTheCPULoadsNoCodeForAGPU(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	log := new(childLog)
	cfg.Log = slog.New(log)
	chat(t, openWeights(t, smallModel(t)).engine(t, cfg), ask("Hi"))
	if mapped := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", log.pids[0])))); strings.Contains(mapped, "libggml-vulkan") {
		t.Error("the Vulkan backend was loaded")
	}
}
