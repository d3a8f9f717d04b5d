package dialect

import (
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// These are the shortest chat templates that belong to each family.
const (
	qwen3  = "<tool_call>"
	qwen35 = "<parameter="
	glm    = "<arg_key>"
	gptOSS = "<|channel|>"
	llama  = "<|header_start|>"
)

var hello = []engine.Message{{Role: "user", Content: "Hello"}}

func hermes(name, arguments string) string {
	return pattern(hermesCall).write(engine.Call{Name: name, Arguments: arguments}, 0) + "\n"
}

func coder(name, key, value string) string {
	return "<tool_call>\n<function=" + name + ">\n<parameter=" + key + ">\n" + value + "\n</parameter>\n</function>\n</tool_call>\n"
}

func TestNothingThatAModelWroteIsLostOrChanged(t *testing.T) {
	offered := append([]engine.Tool{{Name: "fs"}, {Name: "fs:read"}}, tools...)
	getTime := engine.Call{Name: "get-time", Arguments: "{}"}
	writes := func(text string) []engine.Call {
		quoted := strings.NewReplacer("\n", `\n`).Replace(text)
		return []engine.Call{{Name: "write", Arguments: `{"text": "` + quoted + `"}`}}
	}
	same := func(text string) engine.Message { return engine.Message{Content: text} }
	const (
		code    = "user = {\"name\": \"Bob\"}\nor {\"name\": \"write\"}"
		body    = `Post {"name": "Bob", "parameters": {"age": 3}} there.`
		mention = "Calls go in <tool_call> and </tool_call>, or `<tool_call>`."
	)
	indented := "  <parameter=text>\n  a\n  </parameter>\n  <parameter=name>\n  b\n  </parameter>"
	example := "Like so:\n" + coder("get-time", "zone", "UTC") + "See?"
	for name, test := range map[string]struct {
		template, reply string
		want            engine.Message
	}{
		"text around calls": {qwen3, "First.\n" + hermes("get-time", "{}") + "Careful!\n" + hermes("get-time", "{}") + "Done.",
			engine.Message{Content: "First.\n\nCareful!\n\nDone.", Calls: []engine.Call{getTime, getTime}}},
		"a closing tag in a value": {qwen35, coder("write", "text", "<parameter>port</parameter>"), engine.Message{Calls: writes("<parameter>port</parameter>")}},
		"a call in a value":        {qwen35, coder("write", "text", example), engine.Message{Calls: writes(example)}},
		"code":                     {llama, code, same(code)},
		"JSON that names no tool":  {llama, body, same(body)},
		"a tag in a sentence":      {glm, mention, same(mention)},
		"a colon in a name": {gptOSS, "<|channel|>commentary to=functions.fs:read json<|message|>{}",
			engine.Message{Calls: []engine.Call{{Name: "fs:read", Arguments: "{}"}}}},
		"a call in open reasoning":   {qwen35, "<think>Hm.\n" + coder("write", "text", "a"), engine.Message{Reasoning: "Hm.", Calls: writes("a")}},
		"a call in closed reasoning": {qwen35, "<think>" + example + "</think>No.", engine.Message{Reasoning: example, Content: "No."}},
		"an indented example":        {qwen35, coder("write", "text", indented), engine.Message{Calls: writes(indented)}},
		"a tag before a stop":        {qwen3, "It is <tool_call>...</tool_call> or <tool_call>.", same("It is <tool_call>...</tool_call> or <tool_call>.")},
		"an opening tag in a value":  {glm, "<tool_call>write<arg_key>text</arg_key><arg_value>a <arg_key></arg_value></tool_call>", engine.Message{Calls: writes("a <arg_key>")}},
		"a message to the user":      {gptOSS, "<|channel|>final to=user<|message|>Hi", same("Hi")},
		"no opening tag":             {qwen35, strings.TrimPrefix(coder("write", "text", "a"), "<tool_call>"), engine.Message{Calls: writes("a")}},
		"reasoning's end in a value": {qwen35, "<think>" + coder("write", "text", "a</think>b"), engine.Message{Calls: writes("a</think>b")}},
		"half a draft":               {qwen35, "<think><tool_call>\n<function=</think>No.", engine.Message{Reasoning: "<tool_call>\n<function=", Content: "No."}},
		"indented arguments": {qwen35, "<tool_call>\n<function=write>\n  <parameter=name>a</parameter>\n  <parameter=text>\nb\n</parameter>\n</function>\n</tool_call>",
			engine.Message{Calls: []engine.Call{{Name: "write", Arguments: `{"name": "a", "text": "b"}`}}}},
		"an inner tag in code": {qwen35, "<function=main>\nx", same("<function=main>\nx")},
		"no header":            {gptOSS, "final words", same("final words")},
		"an unfinished header": {gptOSS, "<|channel|>analysis Hm, well", engine.Message{Reasoning: "Hm, well"}},
	} {
		for _, step := range []int{1, 1000} {
			p := begin(t, test.template, engine.Request{Messages: hello, Tools: offered}).Parser
			if got := parse(p, test.reply, step); !reflect.DeepEqual(got, test.want) || p.Err() != nil {
				t.Errorf("%s: got %+v and %v, want %+v", name, got, p.Err(), test.want)
			}
		}
	}
}

func TestACallThatCannotBeReadFailsTheReply(t *testing.T) {
	for name, test := range map[string]struct{ template, reply string }{
		"an unfinished call":        {qwen3, `<tool_call>{"name": "write"`},
		"a trailing comma":          {qwen3, hermes("write", `{"text": "a",}`)},
		"one of two":                {qwen3, hermes("write", "{\"text\": \"a\nb\"}") + hermes("get-time", "{}")},
		"an argument beside":        {qwen3, `<tool_call>{"name": "write", "text": "a"}</tool_call>`},
		"a tool not offered":        {qwen3, hermes("write-all", "{}")},
		"a value left open":         {qwen35, coder("write", "text", "a\n<parameter=name>\nb")},
		"a value closed twice":      {qwen35, coder("write", "text", "a\n</parameter>\n</function>\n</tool_call>\nb")},
		"a draft in open reasoning": {qwen3, "<think>" + hermes("get-time", "{}") + "Or not."},
		"a key twice":               {qwen3, hermes("write", `{"text": "a", "text": "b"}`)},
		"two readings":              {qwen35, coder("write", "name", "a</parameter><parameter=text>\nb")},
		"a longer name":             {gptOSS, "<|channel|>commentary to=functions.write:all json<|message|>{}"},
		"bare JSON that is torn":    {llama, `{"name": "write", "parameters": {"text": }}`},
	} {
		p := begin(t, test.template, engine.Request{Messages: hello, Tools: tools}).Parser
		if got := parse(p, test.reply, 1); !errors.Is(p.Err(), errBrokenCall) || got.Content != "" {
			t.Errorf("%s: got %+v and %v", name, got, p.Err())
		}
	}
}

func TestALimitOnTokensDropsOnlyHalfACall(t *testing.T) {
	for _, test := range []struct{ template, reply, want string }{
		{llama, `user = {"name": "Bob", "age`, `user = {"name": "Bob", "age`},
		{llama, `Now {"name": "write", "parameters": {"te`, "Now"},
		{qwen35, "Now<tool_call>\n<function=write>\n<parameter=text>\nab", "Now"},
		{gptOSS, "<|channel|>fin", ""},
	} {
		p := begin(t, test.template, engine.Request{Messages: hello, Tools: tools}).Parser
		got := parseTokens(p, tokensOf(p, test.reply, 1000), true)
		if !reflect.DeepEqual(got, engine.Message{Content: test.want}) || p.Err() != nil {
			t.Errorf("%q gave %+v and %v", test.reply, got, p.Err())
		}
	}
}

func TestAnArgumentHasTheTypeThatItsSchemaGives(t *testing.T) {
	const definitions = `"$defs": {"Text": {"type": "string"}, "Cipher": {"enum": ["AES", "None"]}, "All": {"properties": {"v": {"type": "string"}}}}`
	property := func(schema string) string { return `"properties": {"v": ` + schema + `}` }
	for _, test := range []struct{ parameters, text, want string }{
		{property(`{"$ref": "#/$defs/Text"}`), "3.10", `"3.10"`},
		{property(`{"anyOf": [{"$ref": "#/$defs/Text"}, {"type": "null"}]}`), "90210", `"90210"`},
		{property(`{"anyOf": [{"$ref": "#/$defs/Text"}, {"type": "null"}]}`), "None", `null`},
		{property(`{"anyOf": [{"$ref": "#/$defs/Cipher"}, {"type": "null"}]}`), "None", `"None"`},
		{property(`{"allOf": [{"const": "1"}]}`), "2", `"2"`},
		{property(`{"type": ["string", "array"]}`), "[1]", `[1]`},
		{property(`{"type": ["string", "integer"]}`), "3.10", `"3.10"`},
		{property(`{"type": "string", "madeUp": 1}`), `"a"`, `"\"a\""`},
		{property(`{"type": "string", "nullable": true}`), "null", `null`},
		{property(`{"type": "string", "enum": [3.10]}`), "3.10", `"3.10"`},
		{property(`{"type": "STRING"}`), "3.10", `"3.10"`},
		{property(`{"$ref": "text"}`) + `, "definitions": {"a": {"$id": "text", "type": "string"}}`, "3.10", `"3.10"`},
		{`"patternProperties": {"^v": {"type": "string"}}`, "3.10", `"3.10"`},
		{property(`{}`), "True", `true`},
		{`"$ref": "#/$defs/All"`, "1", `"1"`},
		{`"additionalProperties": {"type": "string"}`, "1", `"1"`},
	} {
		offered := []engine.Tool{{Name: "f", Parameters: json.RawMessage("{" + test.parameters + ", " + definitions + "}")}}
		got := parse(begin(t, qwen35, engine.Request{Messages: hello, Tools: offered}).Parser, coder("f", "v", test.text), 1000)
		if want := `{"v": ` + test.want + `}`; len(got.Calls) != 1 || got.Calls[0].Arguments != want {
			t.Errorf("%s: got %+v, want %s", test.parameters, got, want)
		}
	}
}

func TestAnotherArgumentCanTellAnArgumentsType(t *testing.T) {
	offered := []engine.Tool{{Name: "f", Parameters: json.RawMessage(`{"anyOf": [
		{"properties": {"v": {"type": "number"}, "of": {"const": "size"}}}, {"properties": {"v": {"type": "string"}, "of": {"const": "version"}}}]}`)}}
	reply := coder("f", "v", "3.10\n</parameter>\n<parameter=of>\nversion")
	got := parse(begin(t, qwen35, engine.Request{Messages: hello, Tools: offered}).Parser, reply, 1)
	if len(got.Calls) != 1 || got.Calls[0].Arguments != `{"v": "3.10", "of": "version"}` {
		t.Errorf("got %+v", got)
	}
}

func TestACallOfABuiltInToolFailsTheReply(t *testing.T) {
	p := begin(t, gptOSS, engine.Request{Messages: hello}).Parser
	if got := parse(p, "<|channel|>analysis to=browser.search code<|message|>{}", 1); p.Err() == nil {
		t.Errorf("got %+v", got)
	}
}

func TestTheJSONOfAStructuredReplyHoldsNoCalls(t *testing.T) {
	const reply = `{"example": {"name": "write", "parameters": {"text": "a"}}}`
	req := engine.Request{Messages: hello, Tools: tools, Schema: json.RawMessage(`{}`)}
	if got := parse(begin(t, llama, req).Parser, reply, 1); got.Content != reply || got.Calls != nil {
		t.Errorf("got %+v", got)
	}
}

// FuzzTheParserLosesNothing puts a letter that no markup has anywhere in a reply. Each one must come
// out again, unless the reply fails.
func FuzzTheParserLosesNothing(f *testing.F) {
	const letter = "ж"
	for i, d := range dialects() {
		argument := strings.NewReplacer("$KEY", "text", "$TYPE", d.isString, "$VALUE", "a").Replace(string(d.argument))
		call := strings.NewReplacer("$NAME", "write", "$INDEX", "1", "$JSON", `{"text": "a"}`, "$ARGUMENTS", argument).Replace(string(d.call))
		reply := d.think.open + "a" + d.think.end + d.answer + "b" + d.calls.open + call + call + d.calls.end + d.end
		for at := 0; at <= len(reply); at += 5 {
			f.Add(uint8(i), reply[:at]+letter+reply[at:])
		}
		f.Add(uint8(i), reply+letter)
		f.Add(uint8(i+len(dialects())), reply+letter)
	}
	f.Fuzz(func(t *testing.T, family uint8, reply string) {
		p := fuzzedParser(family)
		got := parse(p, reply, 3)
		all := got.Reasoning + got.Content
		for _, call := range got.Calls {
			all += call.Arguments
		}
		if p.Err() == nil && strings.Count(all, letter) < strings.Count(reply, letter) {
			t.Errorf("%q gave %+q", reply, got)
		}
	})
}

func TestAnArgumentThatIsLeftOpenDoesNotTakeInTheNext(t *testing.T) {
	for reply, wantBroken := range map[string]bool{
		coder("write", "name", "a<parameter=text>\nb"):                                                             true,
		"<tool_call>\n<function=write>\n<parameter=name>a<parameter=text>b</parameter>\n</function>\n</tool_call>": true,
		coder("write", "text", "Open it with <parameter=text> or <parameter=other>."):                              false,
		coder("write", "text", "Open it with <parameter=text>."):                                                   false,
	} {
		p := begin(t, qwen35, engine.Request{Messages: hello, Tools: tools}).Parser
		if got := parse(p, reply, 1); errors.Is(p.Err(), errBrokenCall) != wantBroken || (got.Calls == nil) != wantBroken {
			t.Errorf("%q gave %+v and %v", reply, got, p.Err())
		}
	}
}

func TestACallMayHaveAnID(t *testing.T) {
	for _, id := range []string{`1`, `"call_1"`} {
		p := begin(t, qwen3, engine.Request{Messages: hello, Tools: tools}).Parser
		if got := parse(p, `<tool_call>{"id": `+id+`, "name": "get-time", "arguments": {}}</tool_call>`, 1); len(got.Calls) != 1 {
			t.Errorf("%s gave %+v and %v", id, got, p.Err())
		}
	}
}

func TestKimisEntitiesInAnArgumentsNameAreUndone(t *testing.T) {
	offered := []engine.Tool{{Name: "f", Parameters: json.RawMessage(`{"properties": {"R&D \"now\"": {"type": "string"}}}`)}}
	const key = "R&amp;D &quot;now&quot;"
	turn := begin(t, "<|open|>", engine.Request{Messages: hello, Tools: offered, MustCall: true})
	got := parse(turn.Parser, `<|open|>tools<|sep|><|open|>call tool="f" index="1"<|sep|><|open|>argument key="`+key+
		`" type="string"<|sep|>a<|close|>argument<|sep|><|close|>call<|sep|><|close|>tools<|sep|>`, 1)
	if len(got.Calls) != 1 || got.Calls[0].Arguments != `{"R&D \"now\"": "a"}` || !strings.Contains(turn.Grammar, string(grammar.Literal(key))) {
		t.Errorf("got %+v under the grammar\n%s", got, turn.Grammar)
	}
}

func TestAValueNeverTakesInTheNextCall(t *testing.T) {
	for template, call := range map[string]func(name, key, value string) string{
		qwen35: coder,
		glm: func(name, key, value string) string {
			return "<tool_call>" + name + "<arg_key>" + key + "</arg_key><arg_value>" + value + "</arg_value></tool_call>"
		},
	} {
		read := func(reply string) ([]engine.Call, error) {
			p := begin(t, template, engine.Request{Messages: hello, Tools: tools}).Parser
			return parse(p, reply, 1000).Calls, p.Err()
		}
		opensCall, _, _ := strings.Cut(call("write", "text", "$"), "$")
		opens, closes, _ := strings.Cut(strings.NewReplacer("$KEY", "text").Replace(string(dialectOf(template).argument)), "$VALUE")
		for _, first := range []string{"a " + opens + "b", "a\n" + opens + "b", opensCall + "b"} {
			for _, second := range []string{"c" + closes + "d", "c" + strings.TrimSpace(closes) + " d"} {
				for _, between := range []string{"", "And then:\n"} {
					reply := call("write", "text", first) + between + call("write", "text", second)
					if got, err := read(reply); err == nil && len(got) != 2 {
						t.Errorf("%q gave %+v", reply, got)
					}
				}
			}
		}
		examples := call("write", "text", "a") + call("write", "text", "b") + "See?"
		if got, err := read(call("write", "text", examples)); err != nil || len(got) != 1 || got[0].Arguments != `{"text": `+grammar.Quote(examples)+`}` {
			t.Errorf("two whole calls in a value gave %+v and %v", got, err)
		}
	}
}

func TestAReplyKeepsTheIndentationOfItsFirstLine(t *testing.T) {
	const code = "    total = 0\n    return total"
	for _, test := range []struct{ template, reply, want string }{
		{qwen3, code, code},
		{qwen3, " \n\n\tx", "\tx"},
		{qwen3, "  <think>  Hm.</think>\n\n" + code, code},
		{qwen3, "Now." + hermes("get-time", "{}") + code, "Now.\n\n" + code},
		{qwen3, "  " + hermes("get-time", "{}") + "  ", ""},
		{gptOSS, "<|channel|>final<|message|>" + code, code},
		{llama, `  {"a": 1}`, `  {"a": 1}`},
		// Many vocabularies begin each word with a space.
		{qwen3, " Hello", "Hello"},
		{qwen3, "<think>Hm.</think> Hello", "Hello"},
	} {
		for _, step := range []int{1, 1000} {
			p := begin(t, test.template, engine.Request{Messages: hello, Tools: tools}).Parser
			if got := parse(p, test.reply, step); got.Content != test.want || strings.HasPrefix(got.Reasoning, " ") || p.Err() != nil {
				t.Errorf("%q gave %+q and %v", test.reply, got, p.Err())
			}
		}
	}
}
