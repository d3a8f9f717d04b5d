package dialect

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/jinja"
)

// arranged returns a conversation in the template's arrangement, with its system messages still in their places.
func (t *Template) arranged(req engine.Request) []engine.Message {
	messages := withInstructions(t.withNames(req), t.instructions(req))
	if t.wordsApart {
		messages = withWordsApart(messages)
	}
	if t.oneCall || t.callsApart {
		messages = t.oneCallEach(messages)
	}
	if t.contentEndsTurn {
		messages = withContentLast(messages, t.wordsApart)
	}
	// Llama's templates put the tools in the first message, which they take for the user's whatever it is.
	first := slices.IndexFunc(messages, func(m engine.Message) bool { return m.Role != "system" })
	if t.isBare() && len(req.Tools) > 0 && first >= 0 && messages[first].Role != "user" {
		messages = slices.Insert(messages, first, engine.Message{Role: "user"})
	}
	if !t.rendersResults {
		messages = resultsFromUser(messages)
	}
	return messages
}

// finished returns an arranged conversation as the template is given it.
func (t *Template) finished(messages []engine.Message, system systemPlace) []engine.Message {
	if system != asGiven {
		messages = systemFromUser(messages, system == openingOnly)
	}
	if t.alternates {
		messages = alternating(messages)
	}
	if t.hasUser && !slices.ContainsFunc(messages, func(m engine.Message) bool { return m.Role == "user" }) {
		messages = append(slices.Clip(messages), engine.Message{Role: "user", Content: emptyReply})
	}
	return messages
}

// emptyReply stands for a reply that has no words, where a template would refuse that.
const emptyReply = "..."

func isEmptyReply(m engine.Message) bool {
	return m.Role == "assistant" && len(m.Calls) == 0 && strings.TrimSpace(m.Content) == ""
}

// withEmptyRepliesFilled returns a copy of a conversation with an ellipsis for each empty reply. A reply is empty if it was stopped
// while reasoning, and some templates would refuse every later turn for that.
func withEmptyRepliesFilled(messages []engine.Message) []engine.Message {
	messages = slices.Clone(messages)
	for i, m := range messages {
		if isEmptyReply(m) {
			messages[i].Content = emptyReply
		}
	}
	return messages
}

// A systemPlace says which system messages a template is given as such. The others are put into the user's messages.
type systemPlace int

const (
	asGiven systemPlace = iota
	openingOnly
	nowhere
)

// placeOfSystem returns the place in which the template would neither drop nor refuse the system messages. Many templates know
// only an opening one, and some know none.
func (t *Template) placeOfSystem(req engine.Request, messages []engine.Message) systemPlace {
	if isLost, err := t.losesSystem(req, messages); err == nil && !isLost {
		return asGiven
	}
	if messages[0].Role != "system" || !t.shows(engine.Request{Effort: req.Effort}, []engine.Message{{Role: "system", Content: probe}, {Role: "user", Content: "Hello"}}) {
		return nowhere
	}
	// Some templates drop it from certain conversations. One that they refuse is refused for another reason.
	if isLost, _ := t.losesSystem(req, systemFromUser(messages, true)); isLost {
		return nowhere
	}
	return openingOnly
}

// losesSystem reports whether the template leaves out a system message. They are probed together, since it may keep only the last.
func (t *Template) losesSystem(req engine.Request, messages []engine.Message) (bool, error) {
	marked := slices.Clone(messages)
	var numbers []int
	for i, m := range messages {
		if m.Role == "system" {
			// The request's own probes have small numbers.
			numbers = append(numbers, math.MaxInt32-i)
			marked[i].Content = numberedProbe(math.MaxInt32 - i)
		}
	}
	if numbers == nil {
		return false, nil
	}
	prompt, err := t.render(req, marked)
	isShown := probesIn(prompt)
	return err == nil && slices.ContainsFunc(numbers, func(number int) bool { return !isShown[number] }), err
}

// systemFromUser puts the system messages into the user's, apart from the opening one if that is to be kept.
func systemFromUser(messages []engine.Message, keepsOpening bool) (changed []engine.Message) {
	// Some templates insist that the user and the assistant take turns, so a system message that is
	// moved is joined to the user's messages around it.
	afterMoved := false
	for i, m := range messages {
		moved := m.Role == "system" && (i > 0 || !keepsOpening)
		if moved {
			m = engine.Message{Role: "user", Content: "<system>\n" + m.Content + "\n</system>"}
		}
		last := len(changed) - 1
		followsUser := last >= 0 && changed[last].Role == "user"
		if m.Role == "user" && followsUser && (moved || afterMoved) {
			changed[last].Content += "\n\n" + m.Signed()
		} else {
			changed = append(changed, m)
		}
		afterMoved = moved
	}
	return changed
}

// withNames returns a copy of the conversation with each writer's name before their words, if the template has no place for it.
// A system message always gets it there, since it may be joined with other messages.
func (t *Template) withNames(req engine.Request) []engine.Message {
	hasPlace := map[string]bool{"tool": true}
	for _, role := range []string{"user", "assistant"} {
		if slices.ContainsFunc(req.Messages, func(m engine.Message) bool { return m.Role == role && m.Name != "" }) {
			greeting := engine.Message{Role: "user", Content: "Hello"}
			hasPlace[role] = t.shows(engine.Request{Effort: req.Effort}, []engine.Message{greeting, {Role: role, Name: probe, Content: "Hello"}, greeting})
		}
	}
	messages := slices.Clone(req.Messages)
	for i, m := range messages {
		// A name before such a call would show the model a form that fails its reply, or a reply that is only the name.
		isOnlyAPlainCall := m.Content == "" && len(m.Calls) > 0 && t.callsInPlainText()
		if m.Name != "" && !hasPlace[m.Role] && !isOnlyAPlainCall {
			var reasoning string
			if m.Role == "assistant" {
				reasoning, m.Content = cutReasoning(m)
			}
			messages[i].Content = reasoning + m.Signed()
			messages[i].Name = ""
		}
	}
	return messages
}

// instructions returns paragraphs to add to the system message. They describe the request's tools
// and schema, in so far as the chat template does not do that itself.
func (t *Template) instructions(req engine.Request) (paragraphs []string) {
	if len(req.Tools) > 0 && !t.rendersTools {
		paragraphs = append(paragraphs, "You can call these tools.")
		for _, tool := range req.Tools {
			paragraphs = append(paragraphs, fmt.Sprintf("### %s\nDescription: %s\nParameters: %s", tool.Name, tool.Description, tool.Parameters))
		}
		example := engine.Call{Name: "tool_name", Arguments: `{"parameter": "value"}`}
		how := "end your message"
		if t.callsInPlainText() {
			how = "write nothing but the call,"
		}
		paragraphs = append(paragraphs, "To call one, "+how+" in exactly this form:\n"+t.writeCalls([]engine.Call{example}))
	}
	if req.Schema != nil && !req.MustCall {
		paragraphs = append(paragraphs, "Answer with JSON that matches this schema:\n"+string(req.Schema))
		if req.SchemaPurpose != "" {
			paragraphs = append(paragraphs, req.SchemaPurpose)
		}
	}
	return paragraphs
}

// withInstructions returns a copy of a conversation in which the opening system messages and the
// instructions are merged into one, because many templates allow only one system message.
func withInstructions(messages []engine.Message, instructions []string) []engine.Message {
	var system []string
	for len(messages) > 0 && messages[0].Role == "system" {
		system = append(system, messages[0].Content)
		messages = messages[1:]
	}
	if len(system)+len(instructions) == 0 {
		return slices.Clone(messages)
	}
	return append([]engine.Message{{Role: "system", Content: strings.Join(append(system, instructions...), "\n\n")}}, messages...)
}

// besideTheirCalls moves each result that has an ID up to the message that made its call, past any of
// the assistant's later messages. Some clients send several messages of calls before their results.
func besideTheirCalls(messages []engine.Message) []engine.Message {
	var groups [][]engine.Message
	// callers has the group of the latest call with each ID, since the user or the system last spoke.
	callers := make(map[string]int)
	for _, m := range messages {
		if m.Role == "tool" && groups != nil {
			at, known := callers[m.CallID]
			if !known || m.CallID == "" {
				at = len(groups) - 1
			}
			groups[at] = append(groups[at], m)
			continue
		}
		if m.Role != "assistant" {
			clear(callers)
		}
		for _, call := range m.Calls {
			callers[call.ID] = len(groups)
		}
		groups = append(groups, []engine.Message{m})
	}
	return slices.Concat(groups...)
}

// pairCalls sorts the results of each message's tool calls into the order of the calls, which most
// templates assume. It also replaces the calls' IDs with numbered ones, in the form that Kimi K2
// needs, so that a prompt does not depend on the random IDs that clients choose.
func pairCalls(messages []engine.Message) (paired []engine.Message, _ error) {
	numbered := 0
	for len(messages) > 0 {
		m := messages[0]
		if m.Role == "tool" {
			return nil, engine.Refuse("a message with the role \"tool\" must come right after the assistant's message that called the tool")
		}
		if m.Role != "assistant" && len(m.Calls) > 0 {
			return nil, engine.Refuse("only the assistant's messages can have tool calls")
		}
		end := 1
		for end < len(messages) && messages[end].Role == "tool" && len(m.Calls) > 0 {
			end++
		}
		results, err := inOrderOf(m.Calls, messages[1:end])
		if err != nil {
			return nil, err
		}
		m.Calls = slices.Clone(m.Calls)
		for n := range m.Calls {
			call := &m.Calls[n]
			call.ID = fmt.Sprintf("functions.%s:%d", call.Name, numbered+n)
			call.Arguments = cmp.Or(strings.TrimSpace(call.Arguments), "{}")
			if !json.Valid([]byte(call.Arguments)) || call.Arguments[0] != '{' {
				return nil, engine.Refuse("the arguments in a call of %s are not a JSON object", call.Name)
			}
			if results != nil {
				results[n].CallID = call.ID
			}
		}
		numbered += len(m.Calls)
		paired = append(append(paired, m), results...)
		messages = messages[end:]
	}
	return paired, nil
}

// noResult stands in for the result of a call that was left unanswered, so that the results after it
// keep their places.
const noResult = "This call was not answered."

// inOrderOf returns one result for each of the calls, or nil if there are no results at all. A result
// belongs to the call with its ID, or else to the first open call of the tool that it names.
func inOrderOf(calls []engine.Call, results []engine.Message) ([]engine.Message, error) {
	if len(results) == 0 {
		return nil, nil
	}
	ordered := slices.Repeat([]engine.Message{{Role: "tool", Content: noResult}}, len(calls))
	answered := make([]bool, len(calls))
	// Some clients make up IDs for their results, but leave the calls without.
	callsHaveIDs := slices.ContainsFunc(calls, func(c engine.Call) bool { return c.ID != "" })
	// The results that say the most about their calls choose first.
	const byID, byName, byPlace = 0, 1, 2
	way := func(result engine.Message) int {
		switch {
		case result.CallID != "" && callsHaveIDs:
			return byID
		case result.Name != "":
			return byName
		}
		return byPlace
	}
	type key struct {
		way  int
		text string
	}
	candidates := make(map[key][]int)
	for i, call := range calls {
		for _, k := range []key{{byID, call.ID}, {byName, call.Name}, {byPlace, ""}} {
			candidates[k] = append(candidates[k], i)
		}
	}
	for _, result := range slices.SortedStableFunc(slices.Values(results), func(a, b engine.Message) int { return way(a) - way(b) }) {
		k := key{way(result), [...]string{byID: result.CallID, byName: result.Name, byPlace: ""}[way(result)]}
		open := slices.IndexFunc(candidates[k], func(i int) bool { return !answered[i] })
		if open < 0 {
			return nil, engine.Refuse("the tool result %.60q answers no open call in the assistant's message before it", cmp.Or(result.CallID, result.Name))
		}
		at := candidates[k][open]
		candidates[k] = candidates[k][open+1:]
		answered[at] = true
		ordered[at].Name = result.Name
		ordered[at].Content = result.Content
	}
	return ordered, nil
}

// oneCallEach splits every message that has several tool calls into one message for each call,
// followed by that call's result. What the assistant said before its calls becomes reasoning, or a
// message of its own if the family has no reasoning. So it does if an answer has followed, since templates
// drop the reasoning that came before an answer.
func (d dialect) oneCallEach(messages []engine.Message) (split []engine.Message) {
	lastAnswer := -1
	for i, m := range messages {
		if m.Role == "assistant" && len(m.Calls) == 0 {
			lastAnswer = i
		}
	}
	for i := 0; i < len(messages); i++ {
		m := messages[i]
		switch {
		case len(m.Calls) == 0:
			split = append(split, m)
		case m.Content != "" && (d.isBare() || !d.oneCall || i < lastAnswer):
			split = append(split, engine.Message{Role: m.Role, Content: m.Content})
			m.Content = ""
		}
		reasoning := strings.TrimSpace(m.Reasoning + "\n\n" + m.Content)
		for _, call := range m.Calls {
			split = append(split, engine.Message{Role: m.Role, Reasoning: reasoning, Calls: []engine.Call{call}})
			reasoning = ""
			if i+1 < len(messages) && messages[i+1].Role == "tool" {
				split = append(split, messages[i+1])
				i++
			}
		}
	}
	return split
}

// resultsFromUser turns each run of tool results into one message from the user, for templates that
// cannot render tool results.
func resultsFromUser(messages []engine.Message) (changed []engine.Message) {
	var results []string
	for i, m := range messages {
		if m.Role != "tool" {
			changed = append(changed, m)
			continue
		}
		results = append(results, "<tool_response>\n"+m.Content+"\n</tool_response>")
		if i+1 == len(messages) || messages[i+1].Role != "tool" {
			changed = append(changed, engine.Message{Role: "user", Content: strings.Join(results, "\n")})
			results = nil
		}
	}
	return changed
}

func (t *Template) message(m engine.Message) any {
	if len(m.Calls) > 0 && !t.rendersCalls {
		m.Content += t.writeCalls(m.Calls)
		m.Calls = nil
	}
	var content any = m.Content
	if t.takesParts[m.Role] {
		content = jinja.List(jinja.Dict("type", "text", "text", m.Content))
	}
	fields := []any{"role", m.Role, "content", content}
	if m.Reasoning != "" {
		fields = append(fields, "reasoning_content", m.Reasoning, "thinking", m.Reasoning)
	}
	if m.Name != "" {
		fields = append(fields, "name", m.Name)
	}
	if m.Role == "tool" {
		fields = append(fields, "tool_call_id", m.CallID)
	}
	var calls []any
	for _, call := range m.Calls {
		var arguments any = call.Arguments
		if !t.takesArgumentsAsText {
			arguments = jinja.FromJSON(call.Arguments)
		}
		calls = append(calls, jinja.Dict("id", call.ID, "type", "function", "function", jinja.Dict("name", call.Name, "arguments", arguments)))
	}
	if calls != nil {
		fields = append(fields, "tool_calls", jinja.List(calls...))
	}
	return jinja.Dict(fields...)
}
