package jinja

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// reference renders each trial with Python's Jinja, set up as the transformers library does, except that lists may be changed.
const reference = `
import functools, json, sys, jinja2
env = jinja2.Environment(trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"])
compiled = functools.cache(env.from_string)
env.filters["tojson"] = lambda value, ensure_ascii=False, **others: json.dumps(value, ensure_ascii=ensure_ascii, **others)
env.globals["strftime_now"] = lambda _: "today"
def render(Source, Variables):
    try:
        return compiled(Source).render(json.loads(Variables))
    except Exception:
        return None
json.dump([render(**trial) for trial in json.load(sys.stdin.buffer)], sys.stdout)
`

type trial struct{ Source, Variables string }

const sampleVariables = `{"c": "Grüße aus Köln: do not delete it", "messages": [{"role": "user", "content": "a"}, {"role": "assistant", "content": ""}],
	"d": {"list": [1, 2.0, true], "none": null, "items": "é", "big": 12345678901234567891}}`

func (c trial) render() (string, error) {
	template, err := Compile(c.Source)
	if err != nil {
		return "", err
	}
	variables := map[string]any{"strftime_now": Constant("today")}
	for name, value := range FromJSON(c.Variables).(*dict).values {
		variables[name.(string)] = value
	}
	return template.Render(variables, Options{MaxWorkBytes: 16 << 20})
}

// compareWithPython fails the test for each trial that Python renders otherwise. It returns how many both have rendered.
func compareWithPython(t *testing.T, trials []trial, mayRefuse bool) (compared int) {
	t.Helper()
	input, _ := json.Marshal(trials)
	python := exec.Command("/usr/bin/python3", "-c", reference)
	python.Stdin = bytes.NewReader(input)
	output, err := python.Output()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("Python's Jinja is not installed; make test installs it")
	}
	var wanted []*string
	if json.Unmarshal(output, &wanted) != nil {
		t.Fatalf("Python failed (try: make test-deps): %v", err)
	}
	for i, want := range wanted {
		got, err := trials[i].render()
		if want == nil || (err != nil && mayRefuse) {
			continue
		}
		if compared++; got != *want || err != nil {
			t.Errorf("%.300q gave %q and %v, and in Python %q", trials[i].Source, got, err, *want)
		}
	}
	return compared
}

func constructs(t testing.TB) (trials []trial) {
	lines, err := os.ReadFile("testdata/constructs.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(lines)) {
		trials = append(trials, trial{strings.NewReplacer("\n", "", "⏎", "\n", "␍", "\r").Replace(line), sampleVariables})
	}
	return trials
}

func TestEachConstructRendersAsInPython(t *testing.T) {
	trials := constructs(t)
	if compared := compareWithPython(t, trials, false); compared != len(trials) {
		t.Errorf("Python rendered only %d of %d", compared, len(trials))
	}
}

func TestRealTemplatesRenderAsInPython(t *testing.T) {
	const (
		opening = `{"add_generation_prompt": true, "bos_token": "<s>", "eos_token": "</s>", "messages": [
			{"role": "system", "content": "Be brief."}, {"role": "user", "content": " Grüße\u00a0"}`
		call = `, {"role": "assistant", "content": "", "reasoning_content": "Hm.", "tool_calls": [{"id": "1", "type": "function",
			"function": {"name": "f", "arguments": {"URL": "it's <é>", "method": [1, null, 2.0]}}}]}, {"role": "tool", "tool_call_id": "1", "content": "\"Done\""}`
		answer = `, {"role": "assistant", "content": "<think>So.</think>Yes."}, {"role": "user", "content": "Why?"}`
		tools  = `"tools": [{"type": "function", "function": {"name": "f", "description": "Fetches <it>.", "parameters": {"type": "object", "required": ["URL"],
			"properties": {"URL": {"type": "string", "description": "Où"}, "method": {"type": "array", "items": {"type": "number"}}}}}}]`
	)
	for _, name := range []string{
		llamatest.TemplateQwen3, llamatest.TemplateQwen3Coder, llamatest.TemplateQwen35, llamatest.TemplateGPTOSS, llamatest.TemplateDeepSeekV3,
		llamatest.TemplateDeepSeekV31, llamatest.TemplateDeepSeekV4, llamatest.TemplateGLM, llamatest.TemplateKimiK3, llamatest.TemplateLlama3,
		llamatest.TemplateLlama4, llamatest.TemplateGemma4, llamatest.TemplateMistralMedium, llamatest.TemplateMinistral,
	} {
		var trials []trial
		for _, rest := range []string{`], "tools": null`, answer + `], "enable_thinking": false`, call + "], " + tools, call + answer + "], " + tools} {
			trials = append(trials, trial{llamatest.Template(t, name), opening + rest + "}"})
		}
		if compareWithPython(t, trials, false) == 0 {
			t.Errorf("Python rendered nothing for %s", name)
		}
	}
}

// randomExpression puts a random expression in place of each @ in a random form.
func randomExpression(random *rand.Rand, depth int) string {
	forms := `0;1;2;-3;1.5;true;none;x;c;d;messages;'';'a';' B b ';'role';'12';[];[2, 1];['b', 'A'];(1, 'a');{'a': 1};range(3)`
	if depth > 0 && random.IntN(4) > 0 {
		forms = `(@);@ + @;@ - @;@ * @;@ / @;@ // @;@ % @;@ ~ @;@ == @;@ < @;@ >= @;@ in @;@ and @;@ or @;(not @);-@;(@ if @ else @);[@, @];` +
			`(@)[@];(@)[@:@];(@)[::@];(@).a;(@).split(@);(@).strip(@);(@).find(@, @);(@).get(@);(@).count(@);(@).join(@);'%s' % @;'{}'.format(@);` +
			`@|list;@|first;@|last;@|length;@|sort;@|max;@|sum;@|unique|list;@|reverse|list;@|select|list;@|map('string')|list;@|map(attribute=@)|list;` +
			`@|join(@);@|int;@|float;@|abs;@|round;@|trim;@|title;@|tojson;@|dictsort;@|default(@, @);@|indent(@, @);@|replace(@, @);@|batch(@)|list;` +
			`(@ is number);(@ is sequence);(@ is iterable);(@ is odd);(@ is lower)`
	}
	all := strings.Split(forms, ";")
	expression := all[random.IntN(len(all))]
	for strings.Contains(expression, "@") {
		expression = strings.Replace(expression, "@", randomExpression(random, depth-1), 1)
	}
	return expression
}

func TestRandomExpressionsRenderAsInPythonOrFail(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	trials := make([]trial, 3000)
	for i := range trials {
		trials[i] = trial{"{{ " + randomExpression(random, 1+i%2) + " }}", sampleVariables}
	}
	if compared := compareWithPython(t, trials, true); compared < len(trials)/3 {
		t.Errorf("only %d of %d were compared", compared, len(trials))
	}
}

func TestRareConstructsRenderAsInPythonOrAreRefused(t *testing.T) {
	var trials []trial
	for _, source := range []string{
		`{{ 'a'.strip is defined }}`, `{{ [].count is defined }}`, `{{ {'pop': 1}.pop }}`, `{{ {'update': 1}.update }}`,
		`{% for n in [1] %}{{ loop is iterable }}{% endfor %}`, `{% for n in [1] %}{{ loop.cycle is defined }}{% endfor %}`,
		`{{ {}.items() is sequence }}`, `{{ {'a': 1, 'b': 1}.keys() == {'b': 1, 'a': 1}.keys() }}`,
		`{% macro f() %}{{ kwargs }}{{ varargs }}{% endmacro %}{{ f() }}`,
		`{{ [].copy is defined }}`, `{{ 'a'.isprintable is defined }}`, `{{ 'a'.isidentifier is defined }}`,
		`{{ '1_000' | int }}`, `{{ '0x1p4' | float }}`, `{{ '٣' | int }}`, `{{ '<' | e | e }}`, `{{ '<' | safe | e }}`,
	} {
		trials = append(trials, trial{source, sampleVariables})
	}
	compareWithPython(t, trials, true)
}
