package dialect

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// callingTemplate returns a template that writes each call in the given way.
func callingTemplate(call string) string {
	return "{{ tools or '' }}{% for m in messages %}<|turn|>{{ m.content }}{% for c in m.tool_calls %}" + call + "{% endfor %}<|done|>{% endfor %}"
}

// A layout is a call's markup, in which NAME, KEY and VALUE stand for those.
type layout struct{ head, argument, tail string }

func (l layout) template(filter string) string {
	slots := strings.NewReplacer("NAME", "{{ c.function.name }}", "KEY", "{{ k }}", "VALUE", "{{ v"+filter+" }}", "\n", `{{ "\n" }}`, " ", `{{ " " }}`)
	return callingTemplate(slots.Replace(l.head) + "{% for k, v in c.function.arguments.items() %}" + slots.Replace(l.argument) + "{% endfor %}" + slots.Replace(l.tail))
}

func (l layout) call(text string) string {
	return strings.NewReplacer("NAME", "write", "KEY", "text", "VALUE", text).Replace(l.head + l.argument + l.tail)
}

var tight = layout{"<tool_call><function=NAME>", "<parameter=KEY>VALUE</parameter>", "</function></tool_call>"}

func TestAValueKeepsItsWhiteSpaceInEveryLayout(t *testing.T) {
	for _, l := range []layout{
		tight,
		{"<tool_call>\n<function=NAME>\n", "<parameter=KEY>VALUE</parameter>\n", "</function>\n</tool_call>"},
		{"<tool_call>\n<function=NAME>\n", "<parameter=KEY>\nVALUE\n</parameter>\n", "</function>\n</tool_call>"},
		{"<tool_call>\n<function=NAME>\n", "<parameter=KEY>\nVALUE</parameter>\n", "</function>\n</tool_call>"},
		{"<tool_call>\n<function=NAME>\n", "  <parameter=KEY> VALUE </parameter>\n", "</function>\n</tool_call>"},
		{"<tool_call>NAME\n", "<arg_key>KEY</arg_key>\n<arg_value>VALUE</arg_value>\n", "</tool_call>"},
		{"<tool_call>NAME", "<arg_key>KEY</arg_key><arg_value>\nVALUE\n</arg_value>", "</tool_call>"},
	} {
		for _, text := range []string{"\n    return 1\n", "\n\na\n\n", " a ", "a", "\n", ""} {
			want := engine.Message{Calls: []engine.Call{{Name: "write", Arguments: `{"text": ` + grammar.Quote(text) + `}`}}}
			realModel(l.template("")).expect(t, engine.Request{Messages: hello, Tools: tools}, l.call(text), want)
		}
	}
}

func TestARequiredCallHasItsTemplatesLayout(t *testing.T) {
	got := model{template: tight.template("")}.begin(t, engine.Request{Messages: hello, Tools: tools, MustCall: true}).Grammar
	if !strings.Contains(got, `"<tool_call><function="`) || !strings.Contains(got, `"</function></tool_call>"`) || strings.Contains(got, `>\n`) {
		t.Errorf("the grammar is\n%s", got)
	}
}

func TestToolsAreRefusedIfTheTemplateChangesAValue(t *testing.T) {
	for _, filter := range []string{" | tojson", " | trim", " | string | replace('&', '&amp;')"} {
		wantRefused(t, tight.template(filter), engine.Request{Messages: hello, Tools: tools}, "Offer it no tools")
	}
}

func TestATemplateThatPrintsItsArgumentsIsGivenJSON(t *testing.T) {
	const arguments = `{"text": "it's", "sync": true}`
	for _, printed := range []string{"c.function.arguments", "'' + c.function.arguments", "c.function.arguments | tojson"} {
		source := callingTemplate(`<tool_call>{"name": "{{ c.function.name }}", "arguments": {{ ` + printed + ` }} }</tool_call>`)
		history := []engine.Message{hello[0], {Role: "assistant", Calls: []engine.Call{{Name: "write", Arguments: arguments}}}, {Role: "tool", Content: "Done."}}
		if prompt := begin(t, source, engine.Request{Messages: history, Tools: tools}).Prompt; !strings.Contains(prompt, arguments) {
			t.Errorf("%s gave\n%s", printed, prompt)
		}
	}
}
