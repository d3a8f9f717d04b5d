//go:build linux || darwin

package llama_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These take minutes and gigabytes. Run them with -benchtime 1x.

// fourGB has the shape of twelve layers of Qwen3-30B-A3B.
func fourGB() llamatest.Model {
	return llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 12, Experts: 128, TopK: 8, Width: 2048, ExpertWidth: 768}
}

// automatic uses a GPU if there is one.
func automatic(b *testing.B) llama.Config {
	cfg := onCPU(b)
	cfg.Threads, cfg.CPUOnly = 8, false
	b.Log("on", must(llama.Probe(b.Context(), cfg)))
	return cfg
}

// varied samples, since a random model's greedy reply soon repeats a few experts.
func varied(tokens int) engine.Request {
	req := ask("Why do kestrels hover?")
	req.MaxTokens, req.Sampling = tokens, engine.Sampling{Temperature: engine.Given(1.0), TopP: engine.Given(0.1)}
	return req
}

// tokenGaps returns the seconds between a reply's tokens. Their median is steady
// on a machine that has other work, where one lost time slice stalls all threads.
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

// BenchmarkWarm compares paged and plain llama.cpp in alternation, once every
// expert of the reply is in memory.
func BenchmarkWarm(b *testing.B) {
	small := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 6, Experts: 64, TopK: 4}
	for name, model := range map[string]llamatest.Model{"4GB": fourGB(), "50MB": small} {
		b.Run(name, func(b *testing.B) {
			cfg, req := automatic(b), varied(32)
			s := nodetest.Publish(b, model.Write(b), publish.Options{})
			_, paged := chatter(b, s, node.Config{}, cfg)
			plain := closing(b, llama.NewFile(cfg, s.File))
			expect(b, paged, req, chat(b, plain, req))
			var pagedGaps, plainGaps []float64
			for b.Loop() {
				for range 25 {
					pagedGaps = append(pagedGaps, tokenGaps(b, paged, req, func() {})...)
					plainGaps = append(plainGaps, tokenGaps(b, plain, req, func() {})...)
				}
			}
			b.ReportMetric(1/median(pagedGaps), "paged-tokens/s")
			b.ReportMetric(1/median(plainGaps), "plain-tokens/s")
			b.ReportMetric(100*median(plainGaps)/median(pagedGaps), "%-of-plain")
		})
	}
}

// BenchmarkShortOfMemory is the other extreme: every expert is on disk, and is
// read and verified anew for every token that picks it.
func BenchmarkShortOfMemory(b *testing.B) {
	cfg, req := automatic(b), varied(32)
	cfg.MemoryBytes = 1
	_, e := chatter(b, nodetest.Publish(b, fourGB().Write(b), publish.Options{}), node.Config{}, cfg)
	chat(b, e, req)
	for b.Loop() {
		b.ReportMetric(1/median(tokenGaps(b, e, req, func() {})), "tokens/s")
	}
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// BenchmarkLoad starts the child on a model of 15,000 experts and over 320 GB
// whose dense slices are in the store.
func BenchmarkLoad(b *testing.B) {
	cfg, s := automatic(b), nodetest.Publish(b, llamatest.Target().Write(b), publish.Options{})
	n, first := chatter(b, s, node.Config{}, cfg)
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
	cfg, req := automatic(b), varied(64)
	s := nodetest.Publish(b, fourGB().Write(b), publish.Options{})
	for _, how := range []string{"paged", "whole"} {
		b.Run(how, func(b *testing.B) {
			for b.Loop() {
				began := time.Now()
				n := s.Start(node.Config{Role: wire.Chatter, DownBytesPerS: 200e6 / 8})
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
