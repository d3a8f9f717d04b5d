package dialect

// This file derives a model's markup from what its template renders, for a model that the table of families does not describe.
// See journal/learning-a-templates-markup.md.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

const tagShape = `<[^<>\s]+>|\[/?[A-Z_]+\]`

var (
	// unit matches the parts in which two renderings are compared, so that no tag or word is divided.
	unit = regexp.MustCompile(tagShape + `|\w+|\s+|.`)
	// firstWord matches the tag or the word with which a text begins.
	firstWord = regexp.MustCompile(`^(` + tagShape + `|\S+)`)
	// probedID matches the ids of the calls from which markup is derived.
	probedID = regexp.MustCompile(`functions\.f:[01]`)
	// enclosedReasoning matches the reasoning and the content of deriveThink's reply, and captures the tags around the former.
	enclosedReasoning = regexp.MustCompile(`(` + tagShape + `)\s*` + probe + `thought\s*(` + tagShape + `)\s*` + probe + `said`)
)

// deriveThink returns the tags between which the template writes a reply's reasoning, if nothing else marks that.
func (t *Template) deriveThink() (_ pair, found bool) {
	prompt, _ := t.render(engine.Request{}, []engine.Message{
		{Role: "user", Content: "Hello"}, {Role: "assistant", Reasoning: probe + "thought", Content: probe + "said"},
	})
	tags := enclosedReasoning.FindStringSubmatch(prompt)
	if tags == nil {
		return pair{}, false
	}
	return pair{tags[1], tags[2]}, reasoningTag.MatchString(tags[1]) && reasoningTag.MatchString(tags[2]) && tags[1] != tags[2]
}

// deriveCalls returns the markup in which the template writes calls. Whatever comes before or after each of two calls belongs
// to a call's pattern, and the rest encloses them both.
func (t *Template) deriveCalls() (calls pair, call, argument pattern, found bool) {
	reply := t.renderReplyOfCalls()
	texts := strings.Split(probedID.ReplaceAllLiteralString(reply, "$ID"), probe+"name")
	if len(texts) != 3 || strings.Contains(reply, "$") {
		return calls, "", "", false
	}
	head := texts[0]
	arguments, argument, link, found := cutArguments(texts[1])
	_, _, tail, foundAgain := cutArguments(texts[2])
	start := sharedEnd(head, link)
	end := sharedStart(strings.TrimSuffix(link, start), tail)
	calls = pair{strings.TrimSpace(strings.TrimSuffix(head, start)), strings.TrimSpace(strings.TrimPrefix(tail, end))}

	divider := strings.TrimSpace(link[len(end) : len(link)-len(start)])
	isList := divider == "," && strings.HasSuffix(calls.open, "[") && strings.HasPrefix(calls.end, "]") && argument == ""
	if isList {
		// The bracket opens the first call, so that the pattern begins with a text. See laterInList.
		calls.open = trimRight(strings.TrimSuffix(calls.open, "["))
		start = "[" + start
	}
	opensWithTag := strings.IndexAny(trimLeft(start), "<[") == 0 && strings.IndexAny(trimLeft(head), "<[") == 0
	closes := argument == "" || strings.TrimSpace(end) != ""
	isBalanced := (calls.open == "") == (calls.end == "")
	if isReadable := (divider == "" || isList) && opensWithTag && closes && isBalanced; !found || !foundAgain || !isReadable {
		return calls, "", "", false
	}
	// A grammar joins the enclosing tags and the call, so the call has the white space between them.
	start = strings.TrimPrefix(trimLeft(head), calls.open)
	end = strings.TrimSuffix(trimRight(tail), calls.end)
	if strings.TrimSpace(end) == "" {
		end = ""
	}
	return calls, pattern(start + "$NAME" + arguments + end), argument, true
}

// laterInList returns the pattern of a call after the first, if derived calls stand in a list, and otherwise "".
func (d dialect) laterInList() pattern {
	if later, isFirst := strings.CutPrefix(trimLeft(string(d.call)), "["); isFirst && strings.HasPrefix(d.calls.end, "]") {
		return pattern(later)
	}
	return ""
}

// renderReplyOfCalls returns what the model would write to make two calls of plainArguments, or "" if that is unclear. It is
// what takes the place of the words in a reply that has only words.
func (t *Template) renderReplyOfCalls() string {
	user := engine.Message{Role: "user", Content: "Hello"}
	spoken, _ := t.render(engine.Request{}, []engine.Message{user, {Role: "assistant", Content: probe}, user})
	called, _ := t.render(engine.Request{}, []engine.Message{
		user,
		{Role: "assistant", Calls: []engine.Call{
			{ID: "functions.f:0", Name: probe + "name", Arguments: plainArguments}, {ID: "functions.f:1", Name: probe + "name", Arguments: plainArguments},
		}},
		{Role: "tool", CallID: "functions.f:0", Content: probe + "result"}, {Role: "tool", CallID: "functions.f:1", Content: "Hello"},
	})
	if t.think.open != "" {
		// Some templates give only the latest turn an empty reasoning.
		empty := regexp.MustCompile(`(` + regexp.QuoteMeta(t.think.open) + `\s*)?` + regexp.QuoteMeta(t.think.end))
		spoken = empty.ReplaceAllString(spoken, "")
		called = empty.ReplaceAllString(called, "")
	}
	before, after, _ := strings.Cut(spoken, probe)
	endOfTurn := firstWord.FindString(trimLeft(after))
	called, _, showsResult := strings.Cut(called, probe+"result")
	reply, begins := strings.CutPrefix(called, trimRight(before))
	reply, _, ends := strings.Cut(reply, endOfTurn)
	if !showsResult || !begins || !ends {
		return ""
	}
	return reply
}

// cutArguments reads plainArguments from the text after a tool's name. It returns the pattern from there to their end, the
// pattern of one argument unless they are in JSON or as Python has them, and the rest of the text.
func cutArguments(text string) (arguments string, argument pattern, rest string, found bool) {
	if at := strings.IndexByte(text, '{'); at >= 0 {
		if length, _ := spanOfJSON(text[at:]); isSameJSON(text[at:][:length], plainArguments) {
			return text[:at] + "$JSON", "", text[at+length:], true
		}
	}
	if object, rest, ok := grammar.CutKeywords(text); ok && isSameJSON(object, plainArguments) {
		return "$KEYWORDS", "", rest, true
	}
	// These are the texts before the first key, its value, the second key and its value, and after that.
	texts := plainArgumentsPart.Split(text, -1)
	if len(texts) != 5 {
		return "", "", "", false
	}
	start := trimLeft(sharedEnd(texts[0], texts[2]))
	end := strings.TrimSuffix(texts[2], start)
	rest, closes := cutWords(texts[4], end)
	rest = strings.TrimPrefix(rest, end[len(trimRight(end)):])
	hasTags := !slices.ContainsFunc([]string{start, texts[1], end}, func(markup string) bool { return !strings.ContainsAny(markup, "<>") })
	return strings.TrimSuffix(texts[0], start) + "$ARGUMENTS", pattern(start + "$KEY" + texts[1] + "$VALUE" + end), rest, closes && hasTags
}

// sharedStart returns the units with which two texts both begin.
func sharedStart(a, b string) string {
	return strings.Join(shared(unit.FindAllString(a, -1), unit.FindAllString(b, -1)), "")
}

// sharedEnd returns the units with which two texts both end.
func sharedEnd(a, b string) string {
	first := unit.FindAllString(a, -1)
	second := unit.FindAllString(b, -1)
	slices.Reverse(first)
	slices.Reverse(second)
	both := shared(first, second)
	slices.Reverse(both)
	return strings.Join(both, "")
}

func shared(a, b []string) []string {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}
