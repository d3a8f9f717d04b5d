package dialect

// A template may leave a text out, and say nothing. This file finds that out for each request, by rendering it with probes in its
// texts. To look for the texts themselves would not do, since templates trim and escape them. Where something is missing, it lays
// the conversation out in another way, and it fails only if none shows everything. See journal/checking-each-prompt.md.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// An arrangement says how a conversation is handed to a template.
type arrangement struct {
	// rendersTools, rendersCalls and rendersResults say whether the template is given the list of tools, earlier tool calls, and
	// their results. Whatever it is not given is written into the messages as plain text.
	rendersTools, rendersCalls, rendersResults bool
	// alternates means that the user speaks first, and is answered before speaking again.
	alternates bool
	// hasUser means that the user speaks even if the conversation has only a system message.
	hasUser bool
	// wordsApart means that what the assistant said beside its calls is a message of its own, and never becomes reasoning.
	wordsApart bool
	// callsApart means that each call is a message of its own.
	callsApart bool
}

// remedies are the changes of an arrangement that may bring a text back, the least intrusive first.
var remedies = []func(*arrangement){
	func(l *arrangement) { l.alternates = true },
	func(l *arrangement) { l.hasUser = true },
	func(l *arrangement) { l.wordsApart = true },
	func(l *arrangement) { l.callsApart = true },
	func(l *arrangement) { l.rendersTools = false },
	func(l *arrangement) { l.rendersCalls = false },
	func(l *arrangement) { l.rendersResults = false },
}

// A trial is what a template makes of a request in one arrangement.
type trial struct {
	*Template
	system systemPlace
	// lost names each part of the request that the prompt lacks.
	lost []string
	// refusal is the error that the template has raised.
	refusal error
}

// prompt renders a request whose texts have been quoted and whose calls have been paired. It fails if the prompt would lack any
// part of it, other than earlier reasoning, which templates leave out on purpose.
func (t *Template) prompt(req engine.Request) (string, error) {
	req.Tools = t.withWholeSchemas(req)
	probed, parts := withProbes(req)
	if t.ignoresUser {
		parts = nil
	}
	best := t.try(t.arrangement, probed, parts)
	for i, remedy := range remedies {
		// Only the order of the speakers is changed to get past a template's own refusal.
		if isSettled := best.refusal == nil && best.lost == nil; isSettled || (best.refusal != nil && i > 0) {
			break
		}
		changed := best.arrangement
		if remedy(&changed); changed == best.arrangement {
			continue
		}
		if next := t.try(changed, probed, parts); best.refusal != nil || (next.refusal == nil && len(next.lost) < len(best.lost)) {
			best = next
		}
	}
	if best.lost != nil {
		return "", fmt.Errorf("it would leave out %s", best.lost[0])
	}
	// If the template refuses the probes, the request itself decides.
	return best.renderOpened(req, best.finished(best.arranged(req), best.system))
}

// try renders a request that has probes, in an arrangement.
func (t *Template) try(l arrangement, probed engine.Request, parts []string) trial {
	changed := *t
	changed.arrangement = l
	messages := changed.arranged(probed)
	result := trial{Template: &changed, system: changed.placeOfSystem(probed, messages)}
	prompt, err := changed.render(probed, changed.finished(messages, result.system))
	if err != nil {
		result.refusal = err
		return result
	}
	isShown := probesIn(prompt)
	for i, part := range parts {
		if !isShown[i] {
			result.lost = append(result.lost, part)
		}
	}
	return result
}

// withProbes returns a copy of a request that has numbered probes in its messages, calls, tools and schema, and the name of
// each probe's part. The texts stay, since a template may drop something because of what they say.
func withProbes(req engine.Request) (_ engine.Request, parts []string) {
	next := func(format string, args ...any) string {
		parts = append(parts, strings.ReplaceAll(fmt.Sprintf(format, args...), Break, ""))
		return numberedProbe(len(parts) - 1)
	}
	req.Messages = slices.Clone(req.Messages)
	for i, m := range req.Messages {
		reasoning, words := "", m.Content
		if m.Role == "assistant" {
			reasoning, words = cutReasoning(m)
		}
		if strings.TrimSpace(words) != "" {
			req.Messages[i].Content = reasoning + next("the %s's message %.40q", m.Role, unbroken(words)) + words + next("the end of the %s's message %.40q", m.Role, unbroken(words))
		}
		req.Messages[i].Calls = slices.Clone(m.Calls)
		for n, call := range m.Calls {
			req.Messages[i].Calls[n].Arguments = `{"a": "` + next("a call of the tool %.60s", call.Name) + `"}`
		}
	}
	req.Tools = slices.Clone(req.Tools)
	for i, tool := range req.Tools {
		req.Tools[i].Name += next("the tool %.60s", tool.Name)
		if tool.Description != "" {
			req.Tools[i].Description += next("the description of the tool %.60s", tool.Name)
		}
	}
	if req.Schema != nil && !req.MustCall {
		req.SchemaPurpose += next("the schema of the reply")
	}
	return req, parts
}

// unbroken returns the beginning of a quoted text, as an error may show it.
func unbroken(text string) string {
	const enoughBytes = 400
	return strings.ReplaceAll(text[:min(len(text), enoughBytes)], Break, "")
}

func numberedProbe(number int) string { return probe + strconv.Itoa(number) + "-" }

// probesIn returns the numbers of the probes in a prompt.
func probesIn(prompt string) map[int]bool {
	isShown := make(map[int]bool)
	for _, rest, found := strings.Cut(prompt, probe); found; _, rest, found = strings.Cut(rest, probe) {
		digits, _, _ := strings.Cut(rest, "-")
		if number, err := strconv.Atoi(digits); err == nil {
			isShown[number] = true
		}
	}
	return isShown
}
