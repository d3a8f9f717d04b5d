package dialect

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// withTagTokens compiles a real template for a vocabulary that has every family's tags. feed gives a turn's parser a reply, in
// which the tags are tokens unless ¦ divides them.
func withTagTokens(t *testing.T, name string) (_ *Template, feed func(Turn, string) engine.Message) {
	var special []Token
	var patterns []string
	for id, tag := range llamatest.Tags() {
		special = append(special, Token{ID: id + 1, Text: tag, Special: true})
		patterns = append(patterns, regexp.QuoteMeta(tag))
	}
	template, err := Compile(llamatest.Template(t, name), nil, special)
	if err != nil {
		t.Fatal(err)
	}
	return template, func(turn Turn, reply string) (m engine.Message) {
		var pieces []engine.Piece
		for _, text := range regexp.MustCompile(strings.Join(patterns, "|")+`|[^¦]`).FindAllString(reply, -1) {
			token := Token{Text: text}
			if i := slices.Index(llamatest.Tags(), text); i >= 0 {
				token = special[i]
			}
			pieces = append(pieces, turn.Parser.Feed(token)...)
		}
		for _, piece := range append(pieces, turn.Parser.Finish(false)...) {
			m.Append(piece)
		}
		return m
	}
}

func TestTheCallsOfGemmaAndMistral(t *testing.T) {
	const fails = "fails"
	gemma := func(arguments string) string {
		return "<|tool_call>call:write" + strings.ReplaceAll(arguments, "'", `<|"|>`) + "<tool_call|>"
	}
	for name, replies := range map[string]map[string]string{
		llamatest.TemplateGemma4: {
			gemma("{}"): `{}`,
			"So." + gemma("{text:'a'}") + gemma("{text:'b'}"):       `So.{"text": "a"}{"text": "b"}`,
			gemma("{text:' a,\"b\":\\n}\n'}"):                       `{"text": " a,\"b\":\\n}\n"}`,
			gemma(`{text:'<|¦"|> or <tool_call|>'}`):                `{"text": "<|\"|> or <tool_call|>"}`,
			gemma("{a b:[1,-2.5e3,{c:true}],'d:e':None,f:[],g:''}"): `{"a b": [1, -2.5e3, {"c": true}], "d:e": null, "f": [], "g": ""}`,
			gemma(`{"text": "a"}`):                                  `{"text": "a"}`,
			gemma("{text:word}"):                                    fails,
			gemma("{text:'a}"):                                      fails,
			gemma("{text:'a' b:1}"):                                 fails,
			gemma("{text:'a',text:'b'}"):                            fails,
			"<|tool_call>call:writer{}<tool_call|>":                 fails,
			"Write <|tool¦_call>call:write{}<tool¦_call|>.":         "Write <|tool_call>call:write{}<tool_call|>.",
		},
		llamatest.TemplateMistralMedium: {
			`So.[TOOL_CALLS]write[ARGS]{"text": "a"}[TOOL_CALLS]write[ARGS]{"text": "b"}`: `So.{"text": "a"}{"text": "b"}`,
			`[THINK]Hm.[/THINK][TOOL_CALLS]write[ARGS]{}`:                                 `{}`,
			`[TOOL_CALLS]write[ARGS]{"text": `:                                            fails,
			`[TOOL_CALLS]writer[ARGS]{}`:                                                  fails,
			`Write [TOOL¦_CALLS]write[AR¦GS]{}.`:                                          "Write [TOOL_CALLS]write[ARGS]{}.",
		},
	} {
		template, feed := withTagTokens(t, name)
		for reply, want := range replies {
			turn, err := template.Begin(engine.Request{Messages: hello, Tools: tools})
			if err != nil {
				t.Fatal(err)
			}
			m := feed(turn, reply)
			got := m.Content
			for _, call := range m.Calls {
				got += call.Arguments
			}
			if turn.Parser.Err() != nil {
				got = fails
			}
			if got != want {
				t.Errorf("%s gave %s; want %s", reply, got, want)
			}
		}
	}
}

func TestGemmaGoesOnAfterAResultAlthoughItSpokeBeforeItsCall(t *testing.T) {
	template, _ := withTagTokens(t, llamatest.TemplateGemma4)
	turn, err := template.Begin(engine.Request{Tools: tools, Messages: []engine.Message{
		{Role: "user", Content: "Go"},
		{Role: "assistant", Content: "At once.", Calls: []engine.Call{{Name: "write", Arguments: `{"text": "a"}`}}},
		{Role: "tool", Content: `Done<|"|>`},
	}})
	_, rest, _ := strings.Cut(turn.Prompt, "At once.")
	want := fmt.Sprintf(`<|tool_call>call:write{text:<|"|>a<|"|>}<tool_call|><|tool_response>response:write{value:<|"|>Done<%s|"|><|"|>}<tool_response|>`, Break)
	if err != nil || !strings.HasSuffix(rest, want) {
		t.Errorf("got %q, %v", turn.Prompt, err)
	}
}
