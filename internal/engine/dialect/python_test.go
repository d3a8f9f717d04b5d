package dialect

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestAnArgumentMayBeWrittenAsInPython(t *testing.T) {
	for _, test := range []struct{ schema, text, want string }{
		{`{"type": "array"}`, `['a', 'b']`, `["a", "b"]`},
		{`{"type": "array"}`, "[\n  1.50,\n  -2e3,\n]", "[1.50, -2e3]"},
		{`{"type": "array"}`, `['it\'s "so"', "None,]", '\x41é\U0001F985\n\101\d\\']`, `["it's \"so\"", "None,]", "Aé🦅\nA\\d\\"]`},
		{`{"type": "array"}`, `['\ud83e\udd85']`, `["\ud83e\udd85"]`},
		{`{"type": ["object", "null"]}`, `{'on': True, 'of': [None, {}]}`, `{"on": true, "of": [null, {}]}`},
		// These are not Python's, or may as well be strings.
		{`{"type": "array"}`, `[a, b]`, `"[a, b]"`},
		{`{"type": "array"}`, `[1 2]`, `"[1 2]"`},
		{`{"type": "array"}`, `['a'] + b`, `"['a'] + b"`},
		{`{"type": "string"}`, `['a']`, `"['a']"`},
		{`{"type": ["string", "array"]}`, `['a']`, `"['a']"`},
		{`{}`, `['a']`, `"['a']"`},
	} {
		offered := []engine.Tool{{Name: "f", Parameters: json.RawMessage(`{"properties": {"v": ` + test.schema + `}}`)}}
		got := parse(begin(t, qwen35, engine.Request{Messages: hello, Tools: offered}).Parser, coder("f", "v", test.text), 1000)
		if want := `{"v": ` + test.want + `}`; len(got.Calls) != 1 || got.Calls[0].Arguments != want {
			t.Errorf("%s as %s: got %+v, want %s", test.text, test.schema, got, want)
		}
	}
	const tagged = "<｜DSML｜tool_calls><｜DSML｜invoke name=\"write\"><｜DSML｜parameter name=\"text\" string=\"false\">['a']</｜DSML｜parameter></｜DSML｜invoke>"
	got := parse(begin(t, "｜DSML｜tool_calls>", engine.Request{Messages: hello, Tools: tools}).Parser, tagged, 1000)
	if len(got.Calls) != 1 || got.Calls[0].Arguments != `{"text": ["a"]}` {
		t.Errorf("a value that is said to be no string gave %+v", got)
	}
}

func TestATemplatePrintsNestedValuesAsPythonDoes(t *testing.T) {
	template, err := Compile(llamatest.Template(t, llamatest.TemplateQwen3Coder), nil, special("<|im_end|>"))
	if err != nil {
		t.Fatal(err)
	}
	turn, err := template.Begin(engine.Request{
		Tools: []engine.Tool{{Name: "f", Parameters: json.RawMessage(`{"properties": {"v": {"enum": ["a", null, 1.0],
			"anyOf": [{"description": "It's\na \\d", "title": "'a' \"b\"\u00a0é\u200b", "minimum": 2.0}]}}}`)}},
		Messages: []engine.Message{hello[0], {Role: "assistant", Calls: []engine.Call{{Name: "f", Arguments: `{"v": ["a\tb", "<|im_end|>"]}`}}}},
	})
	for _, want := range []string{
		"<enum>[`a`, None, 1.0]</enum>",
		`[{'description': "It's\na \\d", 'title': '\'a\' "b"\xa0é\u200b', 'minimum': 2.0}]`,
		`['a\tb', '<` + Break + `|im_end|>']`,
	} {
		if !strings.Contains(turn.Prompt, want) {
			t.Errorf("%s is not in the prompt (%v):\n%s", want, err, turn.Prompt)
		}
	}
}
