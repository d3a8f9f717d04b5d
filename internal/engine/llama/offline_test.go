package llama_test

// The tests in this file check that a turn that has just worked also works offline after a restart,
// even if it was computed from memory alone. That is the design's promise 3.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

const trainedModel = "../../../models/fledgling.gguf"

// A loadedChatter is a chatter with a running engine, in a swarm of its own.
type loadedChatter struct {
	t      *testing.T
	swarm  *nodetest.Swarm
	member node.Config
	cfg    llama.Config
	node   *node.Chatter
	engine *llama.Engine
}

func newLoadedChatter(t *testing.T, path string, diskBytes int64, cfg llama.Config) *loadedChatter {
	c := &loadedChatter{
		t:      t,
		swarm:  nodetest.Publish(t, path, publish.Options{}),
		member: node.Config{DataDir: t.TempDir(), DiskBytes: diskBytes},
		cfg:    cfg,
	}
	c.node, c.engine = joinAsChatter(t, c.swarm, c.member, cfg)
	return c
}

func (c *loadedChatter) endSwarm() {
	c.swarm.Seed.Close()
	c.swarm.Tracker.Close()
}

// repeatAlone answers a request, and expects the same reply after a restart with the swarm gone.
func (c *loadedChatter) repeatAlone(req engine.Request) {
	c.t.Helper()
	want := chat(c.t, c.engine, req)
	c.engine.Close()
	c.node.Close()
	c.endSwarm()
	c.member.Patience = 3 * time.Second
	_, restarted := joinAsChatter(c.t, c.swarm, c.member, c.cfg)
	expect(c.t, restarted, req, want)
}

// damageFiles applies damage to the file of every slice that has arrived. Others may still be arriving in the background, and
// be renamed at any moment.
func (c *loadedChatter) damageFiles(damage func(path string)) {
	c.node.Store().Sync(c.t.Context())
	files := must(store.Survey(filepath.Join(c.member.DataDir, node.SlicesDir)))
	damaged := 0
	for _, file := range files {
		if file.Final {
			damage(file.Path)
			damaged++
		}
	}
	if damaged == 0 {
		c.t.Fatalf("none of %d files is finished", len(files))
	}
}

func overwrite(path string) {
	data := must(os.ReadFile(path))
	data[0] ^= 1
	os.WriteFile(path, data, 0o600)
}

// rotSilently damages a file without changing its modification time, as a failing disk would.
func rotSilently(path string) {
	modified := must(os.Stat(path)).ModTime()
	overwrite(path)
	os.Chtimes(path, modified, modified)
}

// TestTheLastTurnWorksOfflineAfterARestartWithAFullCache runs enough turns to fill the disk cache.
// Each turn needs under half of the cache, and the experts that all turns share stay in the
// engine's memory, so their files are never read again.
func TestTheLastTurnWorksOfflineAfterARestartWithAFullCache(t *testing.T) {
	t.Parallel()
	turn := func(n int) engine.Request {
		req := ask(fmt.Sprint(n))
		req.MaxTokens = 8
		req.Sampling = engine.Sampling{Temperature: engine.Given(1.0), Seed: int64(n + 1)}
		return req
	}
	for name, memoryBytes := range map[string]int64{"memory for all": 0, "less memory than disk": 2e6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := onCPU(t)
			cfg.MemoryBytes = memoryBytes
			c := newLoadedChatter(t, trainedModel, 4e6, cfg)
			for n := range 29 {
				chat(t, c.engine, turn(n))
			}
			c.repeatAlone(turn(29))
		})
	}
}

// TestFilesDamagedUnderALoadedModelAreWrittenBack ends the swarm before the damage is found, so the
// engine's memory has the only intact copies.
func TestFilesDamagedUnderALoadedModelAreWrittenBack(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string){
		"overwritten": overwrite,
		"rotten":      rotSilently,
		"deleted":     func(path string) { os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newLoadedChatter(t, trainedModel, 0, onCPU(t))
			chat(t, c.engine, ask(question))
			c.endSwarm()
			c.damageFiles(damage)
			c.repeatAlone(ask(question))
		})
	}
}

// TestFilesDamagedBetweenTwoReadsAreFetchedAgain gives the engine no memory for experts, so the
// child process reads files again that were intact the first time.
func TestFilesDamagedBetweenTwoReadsAreFetchedAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string){
		"rotten":  rotSilently,
		"deleted": func(path string) { os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := onCPU(t)
			cfg.MemoryBytes = 1
			c := newLoadedChatter(t, trainedModel, 0, cfg)
			want := chat(t, c.engine, ask(question))
			c.damageFiles(damage)
			expect(t, c.engine, ask(question), want)
			c.repeatAlone(ask(question))
		})
	}
}

// TestTheExpertsOfARememberedBeginningStayOnDisk checks the experts of a cached start of a prompt.
// A turn does not compute that part again, but a restarted engine has to. Here those experts are
// not in memory, so their damaged files have to be fetched again.
func TestTheExpertsOfARememberedBeginningStayOnDisk(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	cfg.MemoryBytes = 1
	c := newLoadedChatter(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2, Experts: 64}.Write(t), 0, cfg)
	req := engine.Request{Prompt: question + strings.Repeat("a", 5000), MaxTokens: 1}
	chat(t, c.engine, req)
	c.damageFiles(overwrite)
	c.repeatAlone(req)
}

func TestAStoppedReplyWritesBackTheDenseWeightsThatItFindsRotten(t *testing.T) {
	t.Parallel()
	c := newLoadedChatter(t, llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1}.Write(t), 0, onCPU(t))
	chat(t, c.engine, ask("Hi"))
	c.engine.AwaitIdle()
	c.endSwarm()
	c.damageFiles(rotSilently)
	stopped := errors.New("the user has stopped it")
	if _, err := c.engine.Chat(t.Context(), ask("Hi"), func(engine.Piece) error { return stopped }); !errors.Is(err, stopped) {
		t.Fatal(err)
	}
	for i := range c.swarm.Model.Len() {
		if _, err := c.node.Store().Read(c.swarm.Model.Slice(i), nil); err != nil {
			t.Errorf("%s: %v", c.swarm.Model.Describe(i), err)
		}
	}
}
