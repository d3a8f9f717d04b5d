package dialect

// A family's signature says which tags its calls have, but not how one template lays them out. This file finds that out by
// rendering calls, and then checks that the parser reads them back unchanged. See journal/bugs/call-loses-its-line-ends.md.

import (
	"cmp"
	"encoding/json"
	"reflect"
	"regexp"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

const (
	// plainArguments are those of the call from which a layout is learnt.
	plainArguments = `{"a": "` + probe + `a", "b": "` + probe + `b"}`
	// awkwardArguments have what a template might change: white space at both ends, characters that markup escapes, and other types.
	awkwardArguments = `{"a": "\n  <i> & \"é\" \\n\n", "b": " 42 ", "c": [1, "x"], "d": true}`
	probedParameters = `{"type": "object", "properties": {"a": {"type": "string"}, "b": {"type": "string"}, "c": {"type": "array"}, "d": {"type": "boolean"}}}`
)

// learnCalls finds out in which form the template wants a call's arguments, and how it lays them out. It reports whether the
// parser reads the template's calls exactly. A model writes calls as its template does, so otherwise it can be offered no tools.
func (t *Template) learnCalls() (isExact bool) {
	showsCalls := false
	for _, t.takesArgumentsAsText = range []bool{false, true} {
		plain := t.renderCall(plainArguments)
		if plain == "" {
			continue
		}
		showsCalls = true
		t.learnSpacing(plain)
		if t.readsBack(plainArguments) && t.readsBack(awkwardArguments) {
			return true
		}
	}
	t.takesArgumentsAsText = false
	return !showsCalls
}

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
	for _, form := range []pattern{t.call, cmp.Or(t.variant, t.call)} {
		for _, rest := range strings.Split(prompt, form.opening())[1:] {
			if call, _ := t.readCall(form.opening()+rest, tools, t.isBare()); call != nil && isSameJSON(call.Arguments, arguments) {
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

// learnSpacing gives the patterns the white space that they have in a prompt with a call of plainArguments. Where values stand
// as they are between tags, only that says which white space belongs to a value.
func (d *dialect) learnSpacing(prompt string) {
	before, after, hasArguments := strings.Cut(string(d.call), "$ARGUMENTS")
	if !hasArguments {
		return
	}
	// The white space around a whole call divides it from other text, and stays as it is.
	head := trimLeft(before)
	tail := strings.TrimSpace(after)
	pieces := []pattern{pattern(head), d.argument, d.argument, pattern(tail)}
	var expression string
	for _, piece := range pieces {
		expression += piece.withAnySpacing()
	}
	found := regexp.MustCompile(expression).FindStringSubmatch(prompt)
	if found == nil {
		return
	}
	literals := found[1:]
	for i, piece := range pieces {
		parts := piece.parts()
		for n, part := range parts {
			if part[0] != '$' {
				parts[n] = literals[0]
				literals = literals[1:]
			}
		}
		pieces[i] = pattern(strings.Join(parts, ""))
	}
	// White space before the first argument may belong to the name, so the second one shows the pattern.
	d.argument = pieces[2]
	d.call = pattern(strings.TrimSuffix(before, head) + trimLeft(string(pieces[0])) + "$ARGUMENTS" + strings.TrimSpace(string(pieces[3])) + strings.TrimPrefix(after, tail))
}

// withAnySpacing returns a regular expression for the pattern in a call of plainArguments. It has a group for each literal text,
// in which any white space may stand around each word.
func (p pattern) withAnySpacing() (expression string) {
	for _, part := range p.parts() {
		if part[0] == '$' {
			expression += `\s*[\w-]+`
			continue
		}
		quoted := words(part)
		for i, word := range quoted {
			quoted[i] = regexp.QuoteMeta(word)
		}
		expression += `(\s*` + strings.Join(quoted, `\s*`) + `\s*)`
	}
	return expression
}
