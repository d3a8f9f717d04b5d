package llama_test

// The tests in this file check that a request which is slow or fails costs no other chat anything.

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// inOneProcess returns an engine, and fails the test unless its first child process still answers at the end.
func inOneProcess(t *testing.T, m llamatest.Model, edit func(*variant)) *llama.Engine {
	m.Arch = llamatest.Qwen3MoE
	m.Layers = 1
	m.Experts = 2
	cfg := onCPU(t)
	cfg.ContextTokens = 65536
	log := new(childLog)
	cfg.Log = slog.New(log)
	e := openWeights(t, writeVariant(t, m, func(v *variant) {
		v.set("qwen3moe.context_length", uint32(cfg.ContextTokens))
		edit(v)
	})).engine(t, cfg)
	t.Cleanup(func() {
		if _, err := try(context.Background(), e, brief("Hi")); err != nil || len(log.pids) != 1 {
			t.Errorf("the children were %v, and a last chat gave %v", log.pids, err)
		}
	})
	return e
}

func TestALongWordIsTokenized(t *testing.T) {
	t.Parallel()
	for _, family := range []string{"gpt-4o", "deepseek-v3", "tekken"} {
		e := inOneProcess(t, llamatest.Model{BPE: true}, func(v *variant) { v.set("tokenizer.ggml.pre", family) })
		for _, unit := range []string{"ACGT", "acgt", "----", "    ", "1234"} {
			// This vocabulary has a token for each byte.
			word := strings.Repeat(unit, 15_000)
			if tokens, err := e.Tokenize(t.Context(), engine.Request{Prompt: word}); err != nil || len(tokens) != len(word) {
				t.Errorf("%s made %d tokens of a run of %q, with the error %v", family, len(tokens), unit, err)
			}
		}
	}
}

func TestARunawayRequestLeavesTheProcessAlone(t *testing.T) {
	t.Parallel()
	template := `{% if messages[0].content == 'Grow' %}{% set ns = namespace(all=[]) %}` +
		`{% for a in range(9999) %}{% set ns.all = ns.all + ['x' * 1000000] %}{% endfor %}{% endif %}` + llamatest.Template(t, llamatest.TemplateQwen3)
	e := inOneProcess(t, llamatest.Model{Template: template, Says: `<tool_call>¦{"name": "f", "arguments": {}}¦</tool_call>`}, func(*variant) {})
	if _, err := try(t.Context(), e, ask("Grow")); !strings.Contains(fmt.Sprint(err), "template was stopped") {
		t.Errorf("the template gave %v", err)
	}

	var levels string
	for i := range 60 {
		levels += fmt.Sprintf(`"l%d": {"allOf": [{"$ref": "#/$defs/l%d"}, {"$ref": "#/$defs/l%[2]d"}]}, `, i, i+1)
	}
	for keywords, wantErr := range map[string]bool{"": false, `"unevaluatedProperties": false, `: true} {
		req := ask("Hi")
		req.Tools = []engine.Tool{{Name: "f", Strict: true, Parameters: []byte(`{` + keywords + `"$ref": "#/$defs/l0", "$defs": {` + levels + `"l60": {"type": "object"}}}`)}}
		if _, err := try(t.Context(), e, req); (err != nil) != wantErr {
			t.Errorf("a schema with %q gave %v", keywords, err)
		}
	}
}

func TestBytesThatAreNoCharacterNeverReachAGrammar(t *testing.T) {
	t.Parallel()
	// After E0, these two bytes would be an overlong U+0000.
	const continuations = firstByteToken + 256 + 3
	e := inOneProcess(t, llamatest.Model{BPE: true, Tags: []string{"\x80\x80"}}, func(*variant) {})
	req := ask("Hi")
	req.Schema = []byte(`{"type": "string"}`)
	req.Sampling.LogitBias = map[int]float64{firstByteToken + '"': 50, firstByteToken + 0xE0: 100, continuations: 200}
	if got, err := try(t.Context(), e, req); err != nil || strings.Contains(strings.TrimRight(got.text, "\uFFFD"), "\uFFFD") {
		t.Errorf("got %+q and %v", got.text, err)
	}
}

// withSlowSchema returns an engine, and a request whose schema is too slow for it. A message "Loop" keeps its template busy.
func withSlowSchema(t *testing.T, cfg llama.Config) (*llama.Engine, engine.Request) {
	template := "{% if messages[0].content == 'Loop' %}{% for a in messages %}{% for b in messages %}{% for c in messages %}" +
		"{% endfor %}{% endfor %}{% endfor %}{% endif %}{% for m in messages %}{{ m.content }}\n{% endfor %}"
	// The second token takes the grammar minutes.
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Template: template, Says: `{"left":¦` + strings.Repeat(`{"left":`, 11) + "¦100"}.Write(t)
	w := openWeights(t, path)
	// Unlike a disk, w counts a slice once for each chat that holds it. This gives it room for the whole model all the same.
	w.maxAsk *= cfg.Parallel
	e := w.engine(t, cfg)
	alternatives := `{"type": "integer"}`
	for _, name := range "abcd" {
		alternatives += fmt.Sprintf(`, {"type": "object", "required": ["left", "op"],
			"properties": {"left": {"anyOf": [{"$ref": "#/$defs/term"}, {"const": "%c"}]}, "op": {"const": "%[1]c"}}}`, name)
	}
	req := ask("Hi")
	req.Schema = []byte(`{"$ref": "#/$defs/term", "$defs": {"term": {"anyOf": [` + alternatives + `]}}}`)
	return e, req
}

// This test is not parallel, because the steps that it abandons would starve the others.
func TestOneSlowSchemaThatIsSentAgainAndAgainShutsNobodyOut(t *testing.T) {
	cfg := onCPU(t)
	cfg.Parallel = 4
	e, req := withSlowSchema(t, cfg)
	must(e.Tokenize(t.Context(), ask("Hi")))
	// This request keeps the process from being replaced.
	ctx, cancel := context.WithCancel(t.Context())
	var busy, slow sync.WaitGroup
	defer busy.Wait()
	defer cancel()
	busy.Go(func() { _, _ = e.Tokenize(ctx, ask(slices.Repeat([]string{"Loop"}, 20_001)...)) })
	for range 16 {
		slow.Go(func() {
			if _, err := try(t.Context(), e, req); !strings.Contains(fmt.Sprint(err), "simplify the schema") {
				t.Errorf("a slow schema gave %v", err)
			}
		})
	}
	slow.Wait()
	req.Schema = []byte(`{"type": "object"}`)
	if _, err := try(t.Context(), e, req); err != nil {
		t.Error(err)
	}
}

func TestAbandonedSchemasShutNobodyOut(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	cfg.Parallel = 4
	e, req := withSlowSchema(t, cfg)
	var slow sync.WaitGroup
	for range cfg.Parallel {
		slow.Go(func() {
			if _, err := try(t.Context(), e, req); !strings.Contains(fmt.Sprint(err), "simplify the schema") {
				t.Errorf("a slow schema gave %v", err)
			}
		})
	}
	slow.Wait()
	req.Schema = []byte(`{"type": "object"}`)
	if _, err := try(t.Context(), e, req); err != nil {
		t.Error(err)
	}
}
