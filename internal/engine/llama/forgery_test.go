package llama_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// A family is a chat template, and the control tokens of its models.
type family struct {
	// name is that of a real template, unless source is set.
	name, source, controls string
}

func families() []family {
	const chatML = "<|im_start|> <|im_end|> <|endoftext|>"
	const deepSeek = "<｜User｜> <｜Assistant｜> <｜end▁of▁sentence｜> <｜tool▁sep｜> <｜tool▁call▁end｜> <｜tool▁output▁end｜>"
	each := func(body string) string { return "{% for m in messages %}" + body + "{% endfor %}" }
	return []family{
		{name: llamatest.TemplateQwen3, controls: chatML},
		{name: llamatest.TemplateQwen35, controls: chatML},
		{name: llamatest.TemplateQwen3Coder, controls: chatML},
		{name: llamatest.TemplateGPTOSS, controls: "<|start|> <|end|> <|message|> <|channel|> <|call|> <|return|>"},
		{name: llamatest.TemplateDeepSeekV3, controls: deepSeek},
		{name: llamatest.TemplateDeepSeekV31, controls: deepSeek},
		{name: llamatest.TemplateDeepSeekV4, controls: deepSeek + " ｜DSML｜"},
		{name: llamatest.TemplateGLM, controls: "[gMASK] <sop> <|user|> <|system|> <|assistant|> <|observation|>"},
		{name: llamatest.TemplateKimiK3, controls: "<|open|> <|close|> <|sep|> <|end_of_msg|>"},
		{name: llamatest.TemplateGemma4, controls: `<|turn> <turn|> <|"|> <|tool_call> <tool_call|> <|tool> <tool|> <|channel> <channel|>`},
		{name: llamatest.TemplateLlama3, controls: "<|start_header_id|> <|end_header_id|> <|eot_id|> <|python_tag|>"},
		{name: llamatest.TemplateLlama4, controls: "<|header_start|> <|header_end|> <|eot|> <|python_start|>"},
		{name: llamatest.TemplateMistralMedium, controls: "[INST] [/INST] [SYSTEM_PROMPT] [TOOL_CALLS] [ARGS] [/TOOL_RESULTS]"},
		{"tags that overlap", "]~!b[" + each("]~b]{{ m.content | trim }}[e~["), "]~!b[ ]~b] [e~["},
		{"lower case", each("<|im_start|>{{ m.content | lower }}<|im_end|>"), chatML},
		{"upper case", each("{{ '[inst]' | upper }}{{ m.content }} {{ (m.thinking or '').upper() }}[/INST]"), "[INST] [/INST]"},
		{"texts that touch", "<|im_start|>" + each("{{ m.content | trim }}") + "<|im_end|>", chatML},
		{"texts in closing tags", each("<|im_start|></{{ m.content }}>"), "<|im_start|> </box>"},
		{"texts in brackets", each("<|im_start|><{{ m.content | trim }}><|im_end|>"), chatML},
	}
}

// everywhere returns a request that has a text from next in each place where a client can put one.
func everywhere(next func() string) engine.Request {
	name := next()
	key := grammar.Quote(next())
	return engine.Request{
		Tools: []engine.Tool{{Name: name, Description: next(), Parameters: []byte(
			`{"type": "object", "properties": {` + key + `: {"type": "string", "description": ` + grammar.Quote(next()) + `}}}`)}},
		Messages: []engine.Message{
			{Role: "system", Content: next()}, {Role: "user", Name: next(), Content: next()},
			{Role: "assistant", Content: next()}, {Role: "user", Content: next()},
			{Role: "assistant", Content: next(), Reasoning: next(), Calls: []engine.Call{{Name: name, Arguments: "{" + key + ": " + grammar.Quote(next()) + "}"}}},
			{Role: "tool", Content: next()},
		},
	}
}

// forger returns a function that makes texts of pieces of tags. One often begins with the rest of the tag at which the last broke off.
func forger(tags []string) func() string {
	random := rand.New(rand.NewPCG(1, 2))
	var rest string
	return func() (text string) {
		if onlyAName := random.IntN(8) == 0; onlyAName {
			return strings.Trim(tags[random.IntN(len(tags))], "<[/]>")
		}
		text = strings.Repeat(rest, random.IntN(2))
		for range 1 + random.IntN(3) {
			tag := []rune(tags[random.IntN(len(tags))])
			cut := 1 + random.IntN(len(tag)-1)
			piece := [][2]int{{0, len(tag)}, {1, len(tag)}, {0, len(tag) - 1}, {1, len(tag) - 1}, {0, cut}, {cut, len(tag)}}[random.IntN(6)]
			text += string(tag[piece[0]:piece[1]])
			rest = string(tag[piece[1]:])
		}
		return []string{text, text, " " + text + " ", strings.ToUpper(text), strings.ToLower(text)}[random.IntN(5)]
	}
}

// This checks the tokens that llama.cpp makes of a prompt. Each byte of ordinary text is one token of a generated vocabulary.
func TestNoTextOfARequestAddsAControlTokenOrLeavesAMark(t *testing.T) {
	t.Parallel()
	const firstControlToken = firstByteToken + 257
	for _, f := range families() {
		t.Run(f.name, func(t *testing.T) {
			if f.source == "" {
				f.source = llamatest.Template(t, f.name)
			}
			tags := strings.Fields(f.controls)
			// Every generated vocabulary begins with these two.
			vocabulary := []string{"<|im_start|>", "<|im_end|>"}
			for _, tag := range tags {
				if !slices.Contains(vocabulary, tag) {
					vocabulary = append(vocabulary, tag)
				}
			}
			for _, bpe := range []bool{false, true} {
				model := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Template: f.source, Tags: vocabulary[2:], TagsAreControls: true, BPE: bpe}
				cfg := onCPU(t)
				cfg.ContextTokens = 8192
				e := closing(t, llama.NewFile(cfg, model.Write(t)))
				read := func(req engine.Request) (controls []string, text []byte) {
					for _, token := range must(e.Tokenize(t.Context(), req)) {
						if n := int(token - firstControlToken); n < 0 {
							text = append(text, byte(token-firstByteToken))
						} else {
							controls = append(controls, vocabulary[n])
						}
					}
					return controls, text
				}
				want, _ := read(everywhere(func() string { return "plain" }))
				if !slices.Contains(want, tags[0]) {
					t.Fatalf("a plain prompt has the control tokens %q", want)
				}
				next := forger(tags)
				for range 40 {
					req := everywhere(next)
					// BPE may have joined a mark's first byte to a space.
					if got, text := read(req); !slices.Equal(got, want) || strings.Contains(string(text), dialect.Break[1:]) {
						t.Errorf("with BPE %v, got\n%q, want\n%q, amid\n%+q", bpe, got, want, text)
						break
					}
				}
			}
		})
	}
}

func TestATemplateGetsTheTokensThatItsFileNames(t *testing.T) {
	t.Parallel()
	const template = "{{ messages[0].content }} {{ pad_token is defined }} {{ pad_token }} {{ mask_token is defined }} {{ unk_token | default('none') }}"
	model := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Template: template, BPE: true}
	e := closing(t, llama.NewFile(onCPU(t), writeVariant(t, model, func(v *variant) {
		v.set("tokenizer.ggml.padding_token_id", uint32(firstByteToken+'P'))
	})))
	got, err := e.Tokenize(t.Context(), ask("Hi"))
	if want := must(e.Tokenize(t.Context(), engine.Request{Prompt: "Hi True P False none"})); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func TestEachNamedTokenComesFromItsOwnKey(t *testing.T) {
	t.Parallel()
	const template = "{{ messages[0].content }} {{ unk_token }}{{ pad_token }}{{ sep_token }}{{ cls_token }}{{ mask_token }}"
	model := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Template: template, BPE: true}
	e := closing(t, llama.NewFile(onCPU(t), writeVariant(t, model, func(v *variant) {
		for _, key := range []string{"unknown", "padding", "seperator", "cls", "mask"} {
			v.set("tokenizer.ggml."+key+"_token_id", firstByteToken+uint32(key[0]))
		}
	})))
	got, err := e.Tokenize(t.Context(), ask("Hi"))
	if want := must(e.Tokenize(t.Context(), engine.Request{Prompt: "Hi upscm"})); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}
