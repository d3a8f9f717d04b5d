package llama_test

import (
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestOnlyThePagesOfALookupTableThatAreReadAreFetched(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen4, Quantised: true, Layers: 2, Experts: 4, TableBytes: 32 << 20}.Write(t)
	cfg := onCPU(t)
	w := openWeights(t, path)
	req := engine.Request{Prompt: "Hi", MaxTokens: 3}
	want := chat(t, closing(t, llama.NewFile(cfg, path)), req)
	e := w.engine(t, cfg)
	expect(t, e, req, want)

	pages := slices.DeleteFunc(slices.Concat(w.asks...), func(i int) bool { return !w.IsPage(i) })
	rows := (want.result.PromptTokens + want.result.ReplyTokens) * llamatest.TableRowsPerToken
	if len(pages) == 0 || len(pages) > rows || w.DenseBytes() > w.TableBytes()/2 {
		t.Fatalf("at most %d rows took %d pages, and %d bytes are dense", rows, len(pages), w.DenseBytes())
	}

	w.damaged = pages[len(pages)-1]
	if _, err := try(t.Context(), e, req); err == nil {
		t.Error("a chat worked without one of its pages")
	}
	w.damaged = 0
	expect(t, e, req, want)

	// Check that the logits depend on the lookup table. Otherwise the equal logits above would
	// prove nothing.
	page := w.Extents(pages[0])[0]
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	file.WriteAt(make([]byte, page.Length), page.Offset)
	if chat(t, e, req).logits == want.logits {
		t.Error("a page of zeros gives the same logits")
	}
}

// BenchmarkLookupTable measures how much of a 5 GB lookup table a first chat of 150 tokens fetches
// from a swarm. The figure for RAM is that of the whole child process, including its experts and
// its context.
func BenchmarkLookupTable(b *testing.B) {
	model := llamatest.Model{Arch: llamatest.Qwen4, Quantised: true, TableBytes: 5e9}
	s := nodetest.Publish(b, model.Write(b), publish.Options{})
	tableBytes := float64(s.Model.TableBytes())
	// With random characters, nearly every n-gram is new, and so reads new rows of the table.
	req := anyCharacters(100)
	for b.Loop() {
		cfg := automatic(b)
		log := new(childLog)
		cfg.Log = slog.New(log)
		want := chat(b, closing(b, llama.NewFile(cfg, s.File)), req)
		n, e := joinAsChatter(b, s, node.Config{}, cfg)
		expect(b, e, req, want)

		var fetchedBytes int
		for i := s.Model.Dense(); i < s.Model.FirstExpert(); i++ {
			if n.Store().Has(s.Model.Slice(i).Hash) {
				fetchedBytes += s.Model.SliceBytes(i)
			}
		}
		memory := must(must(process.NewProcess(int32(log.pids[len(log.pids)-1]))).MemoryInfo())
		b.ReportMetric(float64(want.result.PromptTokens+want.result.ReplyTokens), "tokens")
		b.ReportMetric(100*float64(fetchedBytes)/tableBytes, "%-of-table-fetched")
		b.ReportMetric(100*float64(n.Stats().ReceivedBytes)/tableBytes, "%-of-table-received-in-all")
		b.ReportMetric(100*float64(memory.RSS)/tableBytes, "%-of-table-in-RAM")
	}
}
