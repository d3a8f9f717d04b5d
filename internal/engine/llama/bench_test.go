package llama_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// The benchmarks in this file take minutes, and gigabytes of disk and memory. Run them with
// -benchtime 1x.

// fourGB returns a model of 4.8 GB, with the shape of twelve layers of Qwen3-30B-A3B.
func fourGB() llamatest.Model {
	return llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 12, Experts: 128, TopK: 8, Width: 2048, ExpertWidth: 768}
}

// automatic returns a configuration that uses a GPU if there is one, and up to eight threads.
func automatic(b *testing.B) llama.Config {
	cfg := onCPU(b)
	cfg.Threads = min(runtime.GOMAXPROCS(0), 8)
	cfg.CPUOnly = false
	b.Log("on", must(llama.Probe(b.Context(), cfg)))
	return cfg
}

// varied returns a request that samples its tokens at random, because a random model's greedy reply
// soon uses only a few experts.
func varied(tokens int) engine.Request {
	req := ask("Why do kestrels hover?")
	req.MaxTokens = tokens
	req.Sampling = engine.Sampling{Temperature: engine.Given(1.0), TopP: engine.Given(0.1)}
	return req
}

// tokenGaps returns the seconds between a reply's tokens, and calls atFirst at the first token. Use
// their median on a busy machine, where one descheduled thread stalls all the others.
func tokenGaps(b *testing.B, e *llama.Engine, req engine.Request, atFirst func()) (gaps []float64) {
	var last time.Time
	result, err := e.Chat(b.Context(), req, func(engine.Piece) error {
		if last.IsZero() {
			atFirst()
		} else {
			gaps = append(gaps, time.Since(last).Seconds())
		}
		last = time.Now()
		return nil
	})
	if err != nil || result.ReplyTokens != req.MaxTokens || len(gaps) != req.MaxTokens-1 {
		b.Fatalf("%+v in %d pieces, %v", result, len(gaps)+1, err)
	}
	return gaps
}

// BenchmarkAgainstStock compares the engine's speed with that of plain llama.cpp on a whole file.
// It runs the two alternately, once the experts that are needed are in memory. KESTREL_BENCH_LAYERS
// sets the number of layers in the model.
func BenchmarkAgainstStock(b *testing.B) {
	plain := fourGB()
	plain.Layers = int64(must(strconv.Atoi(cmp.Or(os.Getenv("KESTREL_BENCH_LAYERS"), "12"))))
	hybrid := plain
	hybrid.Arch = llamatest.Qwen3Next
	for _, model := range []llamatest.Model{plain, hybrid} {
		b.Run(model.Arch, func(b *testing.B) {
			path := model.Write(b)
			cfg := automatic(b)
			for _, place := range []struct {
				name string
				// gpuExperts is the number of layers whose experts are on the GPU, or -1 to use no
				// GPU.
				gpuExperts int64
				pulled     bool
			}{
				{"cpu", -1, false}, {"gpu", model.Layers, false}, {"gpu-pulled", model.Layers, true},
				{"gpu-half", model.Layers / 2, false}, {"gpu-dense", 0, false},
			} {
				b.Run(place.name, func(b *testing.B) {
					cfg := cfg
					w := openWeights(b, path)
					cfg.CPUOnly = place.gpuExperts < 0
					cfg.GPUExperts = engine.Given(int(place.gpuExperts))
					w.local = place.pulled
					if !cfg.CPUOnly && must(llama.Probe(b.Context(), cfg)) == theCPU {
						b.Skip("there is no GPU")
					}
					compare(b, w.engine(b, cfg), closing(b, llama.NewStock(cfg, path)), !cfg.CPUOnly)
				})
			}
		})
	}
}

// compare reports the speed of both engines on a reply and on a prompt. It times the reply first,
// because a long prompt would load nearly every expert. Without a GPU the two give different
// logits, because plain llama.cpp repacks weights for other kernels.
func compare(b *testing.B, paged, stock *llama.Engine, sameLogits bool) {
	warm := func(req engine.Request) {
		got := chat(b, paged, req)
		want := chat(b, stock, req)
		if sameLogits && got != want {
			b.Errorf("got %v, want %v", got, want)
		}
	}
	report := func(what string, rate func(*llama.Engine) float64) {
		var ours, theirs []float64
		for range 5 {
			ours = append(ours, rate(paged))
			theirs = append(theirs, rate(stock))
		}
		b.ReportMetric(median(ours), what+"-tokens/s")
		b.ReportMetric(100*median(ours)/median(theirs), what+"-%-of-stock")
	}
	for b.Loop() {
		short := varied(96)
		warm(short)
		report("reply", func(e *llama.Engine) float64 { return 1 / mean(tokenGaps(b, e, short, func() {})) })
		// A bare prompt of this length is one batch, so none of it is cached, and it picks the same
		// experts each time.
		long := engine.Request{Prompt: gibberish(1, 2000).Messages[0].Content, MaxTokens: 1}
		warm(long)
		report("prompt", func(e *llama.Engine) float64 { return promptRate(b, e, long) })
	}
}

// gibberish returns a request for a one-token reply to some messages of random characters, which
// have about the given number of tokens in all.
func gibberish(messages, tokens int) engine.Request {
	const markupTokens = 12
	random := rand.New(rand.NewPCG(1, uint64(messages)))
	texts := make([]string, messages)
	for i := range texts {
		// Give each message a different length.
		for range (tokens/messages - markupTokens) * (messages + 2*i + 1) / (2 * messages) {
			texts[i] += string(rune('!' + random.IntN(90)))
		}
	}
	random.Shuffle(messages, func(i, j int) { texts[i], texts[j] = texts[j], texts[i] })
	req := ask(texts...)
	req.MaxTokens = 1
	return req
}

// promptRate returns the speed at which an engine evaluates a prompt, in tokens a second.
func promptRate(b *testing.B, e *llama.Engine, req engine.Request) float64 {
	began := time.Now()
	result := must(e.Chat(b.Context(), req, func(engine.Piece) error { return nil }))
	return float64(result.PromptTokens-result.CachedTokens) / time.Since(began).Seconds()
}

// unseen changes the beginning of a request, so that no engine has any of it cached.
func unseen(req engine.Request) engine.Request {
	req.Messages = slices.Clone(req.Messages)
	req.Messages[0].Content = strconv.Itoa(rand.Int()) + req.Messages[0].Content
	return req
}

// BenchmarkManyMessages compares the speed of a prompt of 21 messages with that of a single message
// of the same length.
func BenchmarkManyMessages(b *testing.B) {
	model := fourGB()
	model.Layers = 4
	e := openWeights(b, model.Write(b)).engine(b, automatic(b))
	one := gibberish(1, 2000)
	many := gibberish(21, 2000)
	chat(b, e, one)
	chat(b, e, many)
	for b.Loop() {
		var ratios []float64
		for range 5 {
			ratios = append(ratios, promptRate(b, e, unseen(many))/promptRate(b, e, unseen(one)))
		}
		b.ReportMetric(100*median(ratios), "%-of-one-message")
	}
}

// BenchmarkHybridsSecondTurn times a hybrid model's second turn, after a first turn of about 3,000
// tokens in one message or in many. The result depends on where in a batch the first turn ends, so
// it tries several lengths and also reports the worst.
func BenchmarkHybridsSecondTurn(b *testing.B) {
	model := fourGB()
	model.Arch = llamatest.Qwen3Next
	model.Layers = 4
	e := openWeights(b, model.Write(b)).engine(b, automatic(b))
	chat(b, e, gibberish(1, 3500))
	seconds := func(req engine.Request) float64 {
		began := time.Now()
		chat(b, e, req)
		return time.Since(began).Seconds()
	}
	for _, messages := range []int{1, 21} {
		b.Run("messages="+strconv.Itoa(messages), func(b *testing.B) {
			var shares []float64
			for b.Loop() {
				for tokens := 2800; tokens <= 3300; tokens += 100 {
					req := unseen(gibberish(messages, tokens))
					first := seconds(req)
					req.Messages = append(req.Messages, ask("", "Because they can.", "Why?").Messages[1:]...)
					shares = append(shares, 100*seconds(req)/first)
				}
			}
			b.Logf("by length: %.1f", shares)
			b.ReportMetric(median(shares), "%-of-first")
			b.ReportMetric(slices.Max(shares), "worst-%-of-first")
		})
	}
}

// BenchmarkModelOfMostOfTheRAM measures the speed of replies when the engine plans for a machine
// whose RAM the model fills to 80%. For comparison, it also limits the experts to half of that RAM.
// Each reply has a different seed.
func BenchmarkModelOfMostOfTheRAM(b *testing.B) {
	s := nodetest.Publish(b, fourGB().Write(b), publish.Options{})
	ramBytes := s.Model.Bytes() * 10 / 8
	req := anyCharacters(64)
	for name, memoryBytes := range map[string]int64{"planned": 0, "half": ramBytes / 2} {
		b.Run(name, func(b *testing.B) {
			cfg := automatic(b)
			log := new(childLog)
			cfg.CPUOnly = true
			cfg.MemoryBytes = memoryBytes
			cfg.Log = slog.New(log)
			_, paged := joinAsChatter(b, s, node.Config{}, cfg)
			paged.PlanFor(ramBytes)
			stock := closing(b, llama.NewStock(cfg, s.File))
			chat(b, paged, gibberish(1, 2000))
			var ours, theirs []float64
			for b.Loop() {
				for req.Sampling.Seed = range 12 {
					ours = append(ours, tokenGaps(b, paged, req, func() {})...)
					theirs = append(theirs, tokenGaps(b, stock, req, func() {})...)
				}
			}
			b.ReportMetric(1/median(ours), "tokens/s")
			b.ReportMetric(100*median(theirs)/median(ours), "%-of-stock")
			memory := must(must(process.NewProcess(int32(log.pids[0]))).MemoryInfo())
			b.ReportMetric(100*float64(memory.RSS)/float64(ramBytes), "%-of-RAM")
		})
	}
}

// BenchmarkShortOfMemory measures the engine with no memory for experts. Every expert is in the
// page cache, and is read and verified again for every token that picks it. The rate is over the
// tokens' whole time, computing included.
func BenchmarkShortOfMemory(b *testing.B) {
	small := fourGB()
	small.Layers = 4
	large := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 3, Experts: 24, TopK: 8, Width: 5376, ExpertWidth: 2048}
	for _, model := range []llamatest.Model{small, large} {
		s := nodetest.Publish(b, model.Write(b), publish.Options{})
		expertBytes := int64(s.Model.SliceBytes(s.Model.Dense()))
		b.Run(units.Bytes(expertBytes).String(), func(b *testing.B) {
			cfg := automatic(b)
			log := new(childLog)
			req := varied(32)
			cfg.MemoryBytes = 1
			cfg.Log = slog.New(log)
			n, e := joinAsChatter(b, s, node.Config{}, cfg)
			chat(b, e, req)
			n.Store().Sync(b.Context())
			tokenGB := float64(model.Layers*model.TopK*expertBytes) / 1e9
			for b.Loop() {
				var cpuAtFirst float64
				gaps := tokenGaps(b, e, req, func() { cpuAtFirst = cpuSeconds(os.Getpid(), log.pids[0]) })
				b.ReportMetric(1/median(gaps), "tokens/s")
				b.ReportMetric(tokenGB/median(gaps), "GB/s")
				b.ReportMetric((cpuSeconds(os.Getpid(), log.pids[0])-cpuAtFirst)/(tokenGB*float64(len(gaps))), "core-s/GB")
			}
		})
	}
}

// BenchmarkForecast compares the speed that a node forecasts with the measured speed of its
// replies, for several numbers of threads and amounts of memory. Random weights use experts far
// more evenly than trained ones, and so miss the cache more often. A memory of 0% means the default
// limit. To make experts come from the disk itself, run it in a control group with less RAM than
// the model.
func BenchmarkForecast(b *testing.B) {
	for name, path := range map[string]string{"4.8GB": fourGB().Write(b), "trained": trainedModel} {
		s := nodetest.Publish(b, path, publish.Options{})
		dir := b.TempDir()
		for _, threads := range []int{1, 2, 4} {
			for _, memoryPercent := range []int64{0, 25, 1} {
				b.Run(fmt.Sprintf("%s/threads=%d/memory=%d%%", name, threads, memoryPercent), func(b *testing.B) {
					cfg := onCPU(b)
					cfg.Threads = threads
					cfg.MemoryBytes = s.Model.Bytes() * memoryPercent / 100
					cfg.HashLogits = false
					n, e := joinAsChatter(b, s, node.Config{DataDir: dir, Llama: cfg}, cfg)
					// Close the node at the end of this case, because the next one uses the same
					// folder.
					defer n.Close()
					req := anyCharacters(64)
					chat(b, e, req)
					n.Store().Sync(b.Context())
					for b.Loop() {
						forecast := must(n.Forecast(b.Context(), s.Model.Name())).TokensPerS
						measured := 1 / mean(tokenGaps(b, e, req, func() {}))
						b.ReportMetric(forecast, "forecast-tokens/s")
						b.ReportMetric(measured, "tokens/s")
						b.ReportMetric(forecast/measured, "ratio")
					}
				})
			}
		}
	}
}

// anyCharacters returns a request whose reply is drawn at random from all the printable characters.
func anyCharacters(tokens int) engine.Request {
	req := varied(tokens)
	req.Sampling = engine.Sampling{Temperature: engine.Given(50.0), LogitBias: make(map[int]float64)}
	for c := '!'; c <= '~'; c++ {
		req.Sampling.LogitBias[3+int(c)] = 1e4
	}
	return req
}

// cpuSeconds returns the processor time that some processes have used between them.
func cpuSeconds(pids ...int) (seconds float64) {
	for _, pid := range pids {
		times := must(must(process.NewProcess(int32(pid))).Times())
		seconds += times.User + times.System
	}
	return seconds
}

func mean(values []float64) float64 {
	var sum float64
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// BenchmarkLoad starts the child on a model of 15,000 experts and over 320 GB
// whose dense slices are in the store.
func BenchmarkLoad(b *testing.B) {
	cfg := automatic(b)
	s := nodetest.Publish(b, llamatest.Target().Write(b), publish.Options{})
	n, first := joinAsChatter(b, s, node.Config{}, cfg)
	if err := first.Load(b.Context()); err != nil {
		b.Fatal(err)
	}
	first.Close()
	for b.Loop() {
		e := llama.New(cfg, s.Model, must(n.Pager(b.Context(), s.Model.Name())))
		if err := e.Load(b.Context()); err != nil {
			b.Fatal(err)
		}
		e.Close()
	}
	b.ReportMetric(float64(s.Model.Len()), "slices")
	b.ReportMetric(float64(s.Model.Bytes())/1e9, "model-GB")
	b.ReportMetric(float64(s.Model.DenseBytes())/1e9, "dense-GB")
}

// BenchmarkFirstChat runs a chat from an empty disk at 200 Mbit/s, and the same
// after fetching the whole model at that rate.
func BenchmarkFirstChat(b *testing.B) {
	cfg := automatic(b)
	req := varied(64)
	s := nodetest.Publish(b, fourGB().Write(b), publish.Options{})
	for _, how := range []string{"paged", "whole"} {
		b.Run(how, func(b *testing.B) {
			for b.Loop() {
				began := time.Now()
				n := s.StartChatter(node.Config{DownBytesPerS: 200e6 / 8})
				p := must(n.Pager(b.Context(), s.Model.Name()))
				endTurn := p.Turn()
				if how == "whole" {
					all := make([]int, s.Model.Len())
					for i := range all {
						all[i] = i
					}
					must(p.Acquire(b.Context(), all))()
				}
				e := llama.New(cfg, s.Model, p)
				tokenGaps(b, e, req, func() {
					b.ReportMetric(time.Since(began).Seconds(), "s-to-first-token")
					b.ReportMetric(float64(n.Stats().ReceivedBytes)/1e9, "GB-to-first-token")
				})
				b.ReportMetric(float64(n.Stats().ReceivedBytes)/1e9, "GB")
				endTurn()
				e.Close()
				n.Close()
			}
			b.ReportMetric(float64(s.Model.Bytes())/1e9, "model-GB")
		})
	}
}
