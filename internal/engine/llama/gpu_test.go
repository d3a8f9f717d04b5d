//go:build linux || darwin

package llama_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/node"
)

// onAGPU returns a configuration that uses a real GPU if there is one, and otherwise Vulkan's
// software device. It also returns the device's name, and the models that are fast enough to test
// there.
func onAGPU(t *testing.T) (cfg llama.Config, device string, variants []llamatest.Model) {
	cfg = onCPU(t)
	variants = llamatest.Variants()
	cfg.CPUOnly = false
	cfg.TrustGPU(true)
	device = must(llama.Probe(t.Context(), cfg))
	if device != theCPU {
		t.Log("chosen automatically:", device)
		return cfg, device, variants
	}
	// Asking for layers on the GPU allows an integrated GPU to be used.
	cfg.GPULayers = 99
	if _, err := llama.Probe(t.Context(), cfg); err != nil {
		t.Setenv("GGML_VK_VISIBLE_DEVICES", "0")
		cfg.SoftwareGPU = true
		shim := filepath.Join(t.TempDir(), "keepbuffers.so")
		if output, err := exec.Command("cc", "-shared", "-fPIC", "-o", shim, "testdata/keepbuffers.c").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		t.Setenv("LD_PRELOAD", shim)
		// Test only two models on the software device. Each takes many seconds there, and plain
		// llama.cpp stalls on deepseek2.
		variants = []llamatest.Model{{Arch: llamatest.Qwen3MoE, Quantised: true}, {Arch: llamatest.GPTOSS}}
	}
	return cfg, must(llama.Probe(t.Context(), cfg)), variants
}

func TestLogitsEqualTheWholeFilesOnAGPU(t *testing.T) {
	cfg, device, variants := onAGPU(t)
	checkIdentity(t, cfg, device, variants)
}

func TestASoftwareDeviceIsNeverChosen(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	cfg.SoftwareGPU = false
	for _, cfg.GPULayers = range []int{0, 99} {
		if device, _ := llama.Probe(t.Context(), cfg); strings.Contains(device, "llvmpipe") {
			t.Errorf("for %d layers it chose %s", cfg.GPULayers, device)
		}
	}
}

// TestLogitsEqualTheWholeFilesPartlyOnAGPU covers a GPU that is too small for all the dense
// weights, and so takes only the last layers.
func TestLogitsEqualTheWholeFilesPartlyOnAGPU(t *testing.T) {
	cfg, device, variants := onAGPU(t)
	cfg.GPULayers = 2
	cfg.MemoryBytes = 1
	checkIdentity(t, cfg, device, variants)
}

// TestLogitsEqualTheWholeFilesWithSomeExpertsOnAGPU covers the usual case, in which a GPU holds all
// the dense weights but the experts of only some layers.
func TestLogitsEqualTheWholeFilesWithSomeExpertsOnAGPU(t *testing.T) {
	cfg, device, variants := onAGPU(t)
	cfg.GPUExperts = engine.Given(1)
	checkIdentity(t, cfg, device, variants)
}

func TestADraftLeavesNoTraceOnAGPUWhoseExpertsAreInRAM(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	cfg.GPUExperts = engine.Given(0)
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Experts: 96}.Write(t)
	req := sampled("Hi")
	req.MaxTokens = 8
	w := newDistantWeights(t, path, 5)
	expect(t, closing(t, llama.New(cfg, w.Manifest, w)), req, chat(t, closing(t, llama.NewFile(cfg, path)), req))
	if len(w.guessed) == 0 {
		t.Error("no draft was made")
	}
}

// TestAnAbsentExpertOnAGPUIsNeverUsed tests optimistic passes, which do not stop to check that
// their experts are on the GPU. Only the log of picks then prevents a reply that was computed with
// zeros for an absent expert. A pass is optimistic only within a reply, after a token that fetched
// nothing. So the prompt is short, and most experts arrive during a long reply.
func TestAnAbsentExpertOnAGPUIsNeverUsed(t *testing.T) {
	base, device, _ := onAGPU(t)
	archs := []string{llamatest.Qwen3MoE, llamatest.Mixtral, llamatest.DeepSeek2, llamatest.GPTOSS}
	if strings.Contains(device, "llvmpipe") {
		archs = archs[:1]
	}
	req := anyCharacters(100)
	req.Messages = nil
	req.Prompt = "a"
	for _, arch := range archs {
		path := llamatest.Model{Arch: arch, Layers: 2, Experts: 64}.Write(t)
		for _, layersOnGPU := range []int{2, 1} {
			t.Run(fmt.Sprint(arch, " with the experts of ", layersOnGPU, " layers"), func(t *testing.T) {
				cfg := base
				cfg.GPUExperts = engine.Given(layersOnGPU)
				want := chat(t, closing(t, llama.NewFile(cfg, path)), req)
				w := openWeights(t, path)
				expect(t, w.engine(t, cfg), req, want)

				// The last expert that the reply needs on the GPU is now out of reach. By then nearly every
				// pass is optimistic.
				lastAsk := len(w.asks) - 1
				for w.Layer(w.asks[lastAsk][0]) != 1 {
					lastAsk--
				}
				w = openWeights(t, path)
				errNoHolder := errors.New("no reachable holder")
				w.onAcquire = func(context.Context) error {
					if len(w.asks) >= lastAsk {
						return errNoHolder
					}
					return nil
				}
				got, err := try(t.Context(), w.engine(t, cfg), req)
				if !errors.Is(err, errNoHolder) || got.text == "" || !strings.HasPrefix(want.text, got.text) {
					t.Errorf("without an expert, a chat gave %q and %v; want a start of %q, and then the error", got.text, err, want.text)
				}
			})
		}
	}
}

// TestAHybridOnAGPUUndoesAWrongGuess tests an optimistic pass that fails in a model with recurrent
// layers. Those cannot drop a token, so the engine must restore a saved state and repeat the tokens
// since.
func TestAHybridOnAGPUUndoesAWrongGuess(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	path := llamatest.Model{Arch: llamatest.Qwen3Next, Layers: 2, Experts: 128}.Write(t)
	w := openWeights(t, path)
	e := w.engine(t, cfg)
	// The second reply starts like the first, so it meets its first absent expert several tokens
	// after a saved state.
	req := anyCharacters(60)
	req.Messages = nil
	req.Prompt = "a"
	chat(t, e, req)
	asks := len(w.asks)
	req.MaxTokens += 8
	expect(t, e, req, chat(t, closing(t, llama.NewFile(cfg, path)), req))
	if len(w.asks) == asks {
		t.Error("the longer reply fetched no other experts")
	}
}

func TestAConversationOnAGPUOutlastsSideRequests(t *testing.T) {
	cfg, device, _ := onAGPU(t)
	if strings.Contains(device, "llvmpipe") {
		t.Skip("its thousands of tokens would take minutes on the software device")
	}
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.GPTOSS, llamatest.Qwen3Next} {
		keepsConversation(t, cfg, llamatest.Model{Arch: arch, Quantised: true, Experts: 4}.Write(t))
	}
}

func TestLayersThatAreOnDiskGoToAGPUWhole(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 2}.Write(t)
	w := openWeights(t, path)
	req := engine.Request{Prompt: "a", MaxTokens: 2}
	w.local = true
	cfg.GPUExperts = engine.Given(1)
	expect(t, w.engine(t, cfg), req, chat(t, closing(t, llama.NewFile(cfg, path)), req))
	if len(w.asks[0]) != w.Experts() || w.Layer(w.asks[0][0]) != 1 || len(w.asks[1]) == w.Experts() {
		t.Errorf("it asked for %v", w.asks)
	}
}

func TestFilesDamagedUnderAModelOnAGPUAreWrittenBack(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	c := newLoadedChatter(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 2}.Write(t), 0, cfg)
	c.node.SetLimits(node.Limits{NoFill: true}) // A fill would add files that the chat has not used.
	req := engine.Request{Prompt: "a", MaxTokens: 2}
	chat(t, c.engine, req)
	c.endSwarm()
	c.damageFiles(overwrite)
	c.repeatAlone(req)
}

func TestNothingGoesOnAGPUWhenToldNotTo(t *testing.T) {
	cfg, gpu, _ := onAGPU(t)
	cfg.CPUOnly = true
	cfg.GPULayers = 0
	if device := must(llama.Probe(t.Context(), cfg)); device != theCPU || gpu == theCPU {
		t.Errorf("beside %s, it would use %s", gpu, device)
	}
}

func TestChatsTakeTurnsOnAGPU(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	cfg.Parallel = 2
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2}.Write(t)
	whole := closing(t, llama.NewFile(cfg, path))
	e := openWeights(t, path).engine(t, cfg)
	wants := map[string]outcome{"Hi": chat(t, whole, brief("Hi")), "Ho": chat(t, whole, brief("Ho"))}
	var chats sync.WaitGroup
	for text, want := range wants {
		chats.Go(func() {
			if got, err := try(t.Context(), e, brief(text)); err != nil || got != want {
				t.Errorf("got %v, %v; want %v", got, err, want)
			}
		})
	}
	chats.Wait()
}

func TestAConversationOnAGPUOutlastsARestart(t *testing.T) {
	cfg, device, _ := onAGPU(t)
	if strings.Contains(device, "llvmpipe") || runtime.GOOS != "linux" {
		t.Skip("only Linux saves a GPU's contexts, and their thousands of tokens would take minutes on the software device")
	}
	cfg.SavedContextBytes = 1 << 30
	document := letters(1, 5000)
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.GPTOSS, llamatest.Qwen3Next} {
		path := llamatest.Model{Arch: arch, Quantised: true, Experts: 4}.Write(t)
		dir := t.TempDir()
		afterARestart(t, cfg, path, dir, brief(document))
		if reused := afterARestart(t, cfg, path, dir, brief(document, "Yes.", "Why?")); reused < 75 {
			t.Errorf("%d%% of %s's prompt was reused", reused, arch)
		}
	}
}

func TestANaNEarlyInAPromptFailsTheReplyOnAGPU(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	e := closing(t, llama.NewFile(cfg, spoiltModels(t)["an embedding is NaN"]))
	if got, err := try(t.Context(), e, engine.Request{Prompt: "a#bc", MaxTokens: 1}); !errors.Is(err, ipc.ErrNotNumbers) {
		t.Errorf("got %q and %v", got.text, err)
	}
}

func TestADenseModelsLogitsEqualTheWholeFilesOnAGPU(t *testing.T) {
	cfg, device, _ := onAGPU(t)
	checkIdentity(t, cfg, device, denseModels()[1:])
}

func TestPicturesGiveTheWholeFilesLogitsOnAGPU(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	cfg.GPUExperts = engine.Given(1)
	whole, paged, _ := seeing(t, cfg, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 2, Experts: 4})
	req := showing(ask("What?"), llamatest.Picture(1))
	req.MaxTokens = 2
	expect(t, paged, req, chat(t, whole, req))
}

func TestAGPUPassesTheDoctorsCheck(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	if err := llama.CheckGuard(t.Context(), cfg); err != nil {
		t.Error(err)
	}
}

func TestAGPUIsUsedOnlyOnceItHasPassedItsCheck(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	cfg.TrustGPU(false)
	cfg.GPUChecksFile = filepath.Join(t.TempDir(), "checks.json")
	w := openWeights(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2}.Write(t))
	usesGPU := func() bool {
		e := w.engine(t, cfg)
		defer e.Close()
		must(0, e.Load(t.Context()))
		return e.OnGPU()
	}
	// The check writes its model in the temporary folder.
	usable := os.TempDir()
	missing := filepath.Join(t.TempDir(), "missing")
	if t.Setenv("TMPDIR", missing); usesGPU() {
		t.Error("a GPU whose check could not be run is used")
	}
	if t.Setenv("TMPDIR", usable); !usesGPU() {
		t.Fatal("a sound GPU is not used")
	}
	if t.Setenv("TMPDIR", missing); !usesGPU() {
		t.Error("a GPU that has passed is checked again")
	}
	failed := strings.ReplaceAll(string(must(os.ReadFile(cfg.GPUChecksFile))), "true", "false")
	must(0, os.WriteFile(cfg.GPUChecksFile, []byte(failed), 0o600))
	if t.Setenv("TMPDIR", usable); usesGPU() {
		t.Error("a GPU that has failed is used")
	}
}

func TestOtherModelsMakeRoomOnAGPU(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	w := openWeights(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2}.Write(t))
	// With no room even after two others have gone, it loads all the same.
	for spareBytes, want := range map[int64]int{-1 << 50: 0, 1 << 50: 3} {
		e := w.engine(t, cfg)
		asked := 0
		e.ShareGPU(func() bool { asked++; return asked <= 2 })
		e.WantSpareOnGPU(spareBytes)
		if err := e.Load(t.Context()); err != nil || asked != want || !e.OnGPU() {
			t.Errorf("wanting %d bytes to spare, it asked for room %d times, and then gave %v", spareBytes, asked, err)
		}
	}
}

func TestAShortRequestPassesALongOneOnAGPU(t *testing.T) {
	cfg, device, _ := onAGPU(t)
	archs := []string{llamatest.Qwen3MoE, llamatest.GPTOSS, llamatest.Qwen3Next}
	if strings.Contains(device, "llvmpipe") {
		archs = archs[:1]
	}
	cfg.ContextTokens = 1 << 16
	for _, arch := range archs {
		path := llamatest.Model{Arch: arch, Layers: 2, Experts: 4}.Write(t)
		whole := closing(t, llama.NewFile(cfg, path))
		e := openWeights(t, path).engine(t, cfg)
		short := engine.Request{Prompt: "a", MaxTokens: 3}
		want := chat(t, whole, short)

		// The long reply goes on until the short one has been answered, and for a few tokens more.
		ctx, stop := context.WithCancel(t.Context())
		answered := make(chan outcome, 1)
		long := anyCharacters(0)
		long.Alternatives = engine.Given(0)
		var odds []float64
		sinceAnswer := 0
		_, err := e.Chat(ctx, long, func(p engine.Piece) error {
			if p.Odds == nil {
				return nil
			}
			if odds = append(odds, p.Odds.LogProb); len(odds) == 1 {
				go func() { got, _ := try(t.Context(), e, short); answered <- got }()
			}
			if sinceAnswer += len(answered); sinceAnswer == 5 {
				stop()
			}
			return nil
		})
		stop()
		if got := <-answered; got != want || !errors.Is(err, context.Canceled) {
			t.Fatalf("%s: the short request got %v, want %v; the long one ended with %v", arch, got, want, err)
		}
		long.MaxTokens = len(odds)
		must(whole.Chat(t.Context(), long, func(p engine.Piece) error {
			if p.Odds != nil {
				if p.Odds.LogProb != odds[0] {
					return fmt.Errorf("%s: the long reply differs from the whole file's, %d tokens before its end", arch, len(odds))
				}
				odds = odds[1:]
			}
			return nil
		}))
	}
}

func TestAHistoryOnAGPUReadsEachExpertOnceBeyondTheRAM(t *testing.T) {
	cfg, device, _ := onAGPU(t)
	messages := make([]string, 41)
	if strings.Contains(device, "llvmpipe") {
		// These are still two batches for a model that fits.
		messages = messages[:5]
	}
	for i := range messages {
		messages[i] = letters(uint64(i), 150)
	}
	req := ask(messages...)
	req.MaxTokens = 1
	cfg.GPUExperts = engine.Given(0)
	cfg.MemoryBytes = 1
	cfg.ContextTokens = 8192
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 2, Experts: 4}.Write(t)
	w := openWeights(t, path)
	paged := w.engine(t, cfg)
	whole := closing(t, llama.NewFile(cfg, path))
	paged.PlanFor(1)
	whole.PlanFor(1)
	expect(t, paged, req, chat(t, whole, req))
	if reads, experts := len(slices.Concat(w.asks...)), len(distinct(w.asks)); reads != experts || !paged.OnGPU() {
		t.Errorf("%d experts were read %d times on %s", experts, reads, paged.Footprint().Device)
	}
}

// A layer that is wholly on the disk goes to the GPU before a chat, with experts that the chat does not need.
func TestDamageToExpertsThatAChatOnAGPUDoesNotNeedCannotFailIt(t *testing.T) {
	cfg, _, _ := onAGPU(t)
	for _, damage := range []func(string){rotSilently, func(path string) { os.Remove(path) }} {
		c := newLoadedChatter(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1}.Write(t), 0, cfg)
		req := engine.Request{Prompt: "a", MaxTokens: 1}
		want := chat(t, c.engine, req)
		must(c.node.Pull(t.Context(), c.swarm.Model.Name(), true))
		c.endSwarm()
		c.damageFiles(damage)
		expect(t, c.engine, req, want)
	}
}
