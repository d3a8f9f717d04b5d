package dialect

import (
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// toolLoop is a turn that goes on. Each of its texts begins with "Said".
func toolLoop() []engine.Message {
	call := func(text string) engine.Call {
		return engine.Call{Name: "write", Arguments: `{"text": "` + text + `"}`}
	}
	return []engine.Message{
		{Role: "user", Content: "Said1"}, {Role: "assistant", Content: "Said2"},
		{Role: "assistant", Content: "Said3", Calls: []engine.Call{call("Said4"), call("Said5")}},
		{Role: "tool", Content: "Said6"}, {Role: "tool", Content: "Said7"},
	}
}

func TestEveryPartOfARequestIsInItsPrompt(t *testing.T) {
	const (
		offer = "{{ tools or '' }}"
		call  = `<tool_call>{"name": "{{ c.function.name }}", "arguments": {{ c.function.arguments | tojson }}}</tool_call>`
		talk  = "{% for m in messages %}{{ m.content }}{% for c in m.tool_calls %}" + call + "{% endfor %}{% endfor %}"
	)
	gemma := llamatest.Template(t, llamatest.TemplateGemma4)
	for name, source := range map[string]string{
		"Gemma":                         gemma,
		"Gemma without past reasoning":  regexp.MustCompile(`set thinking_text = .*? -%\}`).ReplaceAllString(gemma, "set thinking_text = none -%}"),
		"Harmony without reasoning":     strings.ReplaceAll(llamatest.Template(t, llamatest.TemplateGPTOSS), "message.thinking", "''"),
		"Mistral":                       llamatest.Template(t, llamatest.TemplateMistralMedium),
		"no tools after a result":       "{% if messages[-1].role != 'tool' %}" + offer + "{% endif %}" + talk,
		"no tools under a flag":         "{% if 'Said0' not in messages[0].content %}" + offer + "{% endif %}" + talk,
		"only a message's first call":   offer + strings.Replace(talk, "m.tool_calls", "(m.tool_calls or [])[:1]", 1),
		"no calls in tagged arguments":  "{# <arg_key> tool_calls #}" + offer + "{% for m in messages %}{{ m.content }}{% endfor %}",
		"no results":                    offer + strings.Replace(talk, "in messages", "in messages if m.role != 'tool'", 1),
		"no words beside earlier calls": offer + strings.Replace(talk, "m.content", "'' if m.tool_calls else m.content", 1),
	} {
		system := []engine.Message{{Role: "system", Content: "Said0"}}
		for _, messages := range [][]engine.Message{
			toolLoop(), system, append(system, toolLoop()...), append(system, toolLoop()[2:]...), append(toolLoop(), system...),
		} {
			prompt := begin(t, source, engine.Request{Messages: messages, Tools: tools}).Prompt
			wanted := []string{"get-time"}
			for _, m := range messages {
				wanted = append(wanted, m.Content)
				for _, call := range m.Calls {
					wanted = append(wanted, regexp.MustCompile(`Said\d`).FindString(call.Arguments))
				}
			}
			for _, want := range wanted {
				if !strings.Contains(prompt, want) || strings.Contains(prompt, probe) || strings.Contains(prompt, "$ARG") {
					t.Errorf("%s: %s is not in:\n%s", name, want, prompt)
				}
			}
		}
	}
}

func TestATemplateThatCutsAMessageByItsWordsIsRefused(t *testing.T) {
	for _, part := range []string{"0", "-1"} {
		source := "{% for m in messages %}{{ m.content.split('CUT')[" + part + "] }}{% endfor %}"
		wantRefused(t, source, engine.Request{Messages: []engine.Message{{Role: "user", Content: "a CUT b"}}}, "leave out")
	}
}

func TestATemplateIsGivenTheRequestsVariablesAsText(t *testing.T) {
	m := model{"{{ messages[0].content }} {{ keeps is true }} {{ budget + 1 }} {{ style }}<|end|>", special("<|end|>")}
	variables := map[string]string{"keeps": "true", "budget": "2", "style": `"<|end|>"`, "messages": `"none"`}
	if got := m.begin(t, engine.Request{Messages: hello, Variables: variables}).Prompt; got != "Hello True 3 <"+Break+"|end|><|end|>" {
		t.Errorf("got %+q", got)
	}
}

func TestAModelThatAlwaysReasonsTakesNoneForItsLowestLevel(t *testing.T) {
	const source = "{% if enable_thinking is false %}{{ raise_exception('no') }}{% endif %}{{ messages[0].content }} {{ reasoning_effort }}"
	if got := begin(t, source, engine.Request{Messages: hello, Effort: engine.EffortNone}).Prompt; got != "Hello low" {
		t.Errorf("got %q", got)
	}
}

func TestAVariableThatTheTemplateNeverReadsIsRefused(t *testing.T) {
	const source = `Use style. {# budget #}{{ messages[0].content }}{% if keeps and m.reasoning == 'mode }}' %} so {% endif %}{{ last }} end`
	for _, name := range []string{"style", "budget", "reasoning", "mode", "so", "end", "new_switch"} {
		wantRefused(t, source, engine.Request{Messages: hello, Variables: map[string]string{name: "true"}}, name)
	}
	begin(t, source, engine.Request{Messages: hello, Variables: map[string]string{"keeps": "false", "last": "1", "preserve_thinking": "true"}})
}
