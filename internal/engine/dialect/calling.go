package dialect

// A family's signature says which tags its calls have, but not how one template lays them out. This file checks that the parser
// reads a template's calls back unchanged, and otherwise tries the markup that derive.go finds.

import (
	"cmp"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

const (
	// plainArguments are those of the calls from which markup is derived.
	plainArguments = `{"` + probe + `1": "` + probe + `2", "` + probe + `3": "` + probe + `4"}`
	// awkwardArguments have what a template might change: white space at both ends, characters that markup escapes, and other types.
	awkwardArguments = `{"a": "\n  <i> & \"é\" \\n\n", "b": " 42 ", "c": [1, "x"], "d": true}`
	probedParameters = `{"type": "object", "properties": {"a": {"type": "string"}, "b": {"type": "string"}, "c": {"type": "array"}, "d": {"type": "boolean"}}}`
)

// plainArgumentsPart matches each key and value of plainArguments.
var plainArgumentsPart = regexp.MustCompile(probe + `[1-4]`)

// learnMarkup corrects the family's markup wherever the template renders other markup.
func (t *Template) learnMarkup(special []Token) {
	if think, found := t.deriveThink(); found && t.start != inHeader && !strings.Contains(t.think.end, think.end) {
		t.think = think
		t.reasons = true
	}
	t.foreignCalls = (t.foreignCalls || (t.rendersCalls && !t.readsOwnCalls())) && !t.adoptDerivedCalls()
	t.learnWrapper(special)
	t.foreignTags = slices.DeleteFunc(slices.Clone(t.foreignTags), t.hasInMarkup)
	t.learnPromptTags()
	t.tags = t.tagsAmong(special)
}

// readsOwnCalls finds out in which form the template wants a call's arguments, and reports whether the parser reads its calls exactly.
// A model writes calls as its template does, so otherwise it can be offered no tools.
func (t *Template) readsOwnCalls() bool {
	showsCalls := false
	for _, t.takesArgumentsAsText = range []bool{false, true} {
		if t.readsBack(plainArguments) && t.readsBack(awkwardArguments) {
			return true
		}
		showsCalls = showsCalls || t.renderCall(plainArguments) != ""
	}
	t.takesArgumentsAsText = false
	return !showsCalls
}

// adoptDerivedCalls replaces the family's markup for calls with the template's own, and reports whether that reads its calls exactly.
// If not, it changes nothing.
func (t *Template) adoptDerivedCalls() bool {
	for _, asText := range []bool{false, true} {
		trial := *t
		trial.takesArgumentsAsText = asText
		trial.rendersCalls = true
		trial.rendersResults = true
		trial.rendersTools = true
		calls, call, argument, found := trial.deriveCalls()
		if !found || t.start == inHeader {
			continue
		}
		trial.dialect = dialect{
			calls: calls, call: call, argument: argument,
			think: t.think, shortGap: t.shortGap, unknown: t.unknown, foreignTags: t.foreignTags, sampling: t.sampling,
		}
		trial.variant = trial.laterInList()
		if withoutSpace(string(call)) == withoutSpace(string(t.call)) {
			trial.variant = t.variant
		}
		if trial.readsBack(plainArguments) && trial.readsBack(awkwardArguments) && !trial.dropsTools() {
			*t = trial
			return true
		}
	}
	return false
}

func withoutSpace(text string) string { return strings.Join(strings.Fields(text), "") }

// renderCall returns a prompt in which the model has called the tool named probe, or "" if the template shows no such call.
func (t *Template) renderCall(arguments string) string {
	// Some templates take only IDs of nine characters.
	for _, id := range []string{"functions." + probe + ":0", "123456789"} {
		prompt, _ := t.render(engine.Request{}, []engine.Message{
			{Role: "user", Content: "Hello"},
			{Role: "assistant", Calls: []engine.Call{{ID: id, Name: probe, Arguments: arguments}}},
			{Role: "tool", CallID: id, Content: "Hello"},
		})
		if strings.Contains(prompt, probe) {
			return prompt
		}
	}
	return ""
}

// readsBack reports whether the parser finds a call with the given arguments where the template has rendered it.
func (t *Template) readsBack(arguments string) bool {
	tools := toolsOf([]engine.Tool{{Name: probe, Parameters: json.RawMessage(probedParameters)}})
	prompt := t.renderCall(arguments)
	strict := anyForm
	if t.isBare() {
		strict = exactForm
	}
	for _, form := range []pattern{t.call, cmp.Or(t.variant, t.call)} {
		for _, rest, found := strings.Cut(prompt, form.opening()); found; _, rest, found = strings.Cut(rest, form.opening()) {
			if call, _ := t.readCall(form.opening()+rest, tools, strict); call != nil && isSameJSON(call.Arguments, arguments) {
				return true
			}
		}
	}
	return false
}

func isSameJSON(a, b string) bool {
	var x, y any
	return json.Unmarshal([]byte(a), &x) == nil && json.Unmarshal([]byte(b), &y) == nil && reflect.DeepEqual(x, y)
}
