package dialect

// This file reshapes a conversation for templates that expect one message for each turn. Agents send several.

import (
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// joinParagraphs joins two texts with a blank line, unless one is empty.
func joinParagraphs(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "\n\n" + second
}

// joinRuns returns a copy of a conversation in which a role's consecutive messages are one. A message with calls ends a run.
func joinRuns(messages []engine.Message, role string) (joined []engine.Message) {
	for _, m := range messages {
		last := len(joined) - 1
		continuesRun := m.Role == role && last >= 0 && joined[last].Role == role && len(joined[last].Calls) == 0
		if !continuesRun {
			joined = append(joined, m)
			continue
		}
		joined[last].Content = joinParagraphs(joined[last].Content, m.Signed())
		joined[last].Reasoning = joinParagraphs(joined[last].Reasoning, m.Reasoning)
		joined[last].Calls = m.Calls
	}
	return joined
}

// alternating returns a copy of a conversation in which the user speaks first, and is answered before speaking again.
func alternating(messages []engine.Message) (changed []engine.Message) {
	for i, m := range joinRuns(joinRuns(messages, "user"), "assistant") {
		if interrupts := m.Role == "user" && i > 0 && changed[len(changed)-1].Role == "tool"; interrupts {
			changed = append(changed, engine.Message{Role: "assistant", Content: emptyReply})
		}
		if speaksFirst := m.Role == "assistant" && (i == 0 || (i == 1 && changed[0].Role == "system")); speaksFirst {
			changed = append(changed, engine.Message{Role: "user", Content: emptyReply})
		}
		changed = append(changed, m)
	}
	return changed
}

// withWordsApart returns a copy of a conversation in which what the assistant said beside its calls is a message before them.
func withWordsApart(messages []engine.Message) (split []engine.Message) {
	for _, m := range messages {
		if len(m.Calls) > 0 && m.Content != "" {
			split = append(split, engine.Message{Role: m.Role, Name: m.Name, Content: m.Content})
			m.Content = ""
		}
		split = append(split, m)
	}
	return split
}

// withContentLast returns a copy of a conversation in which only the last of the assistant's messages in each turn has content.
// In a turn that goes on, what was said before a call becomes reasoning, which is written before the call. With wordsApart it
// becomes a turn of its own instead.
func withContentLast(messages []engine.Message, wordsApart bool) []engine.Message {
	messages = joinRuns(messages, "assistant")
	if wordsApart {
		messages = withTurnsForWords(messages)
	}
	goesOn := true
	var last *engine.Message
	for i := range slices.Backward(messages) {
		switch m := &messages[i]; {
		case m.Role == "tool":
		case m.Role != "assistant":
			goesOn = goesOn && m.Role != "user"
			last = nil
		case goesOn && len(m.Calls) > 0:
			m.Reasoning = joinParagraphs(m.Reasoning, m.Content)
			m.Content = ""
		case last == nil:
			last = m
		default:
			last.Content = joinParagraphs(m.Content, last.Content)
			m.Content = ""
		}
	}
	return messages
}

// withTurnsForWords returns a copy of a conversation in which the words beside each call of the last turn end a turn, after which
// the user lets the model go on.
func withTurnsForWords(messages []engine.Message) []engine.Message {
	start := len(messages)
	for start > 0 && messages[start-1].Role != "user" {
		start--
	}
	changed := slices.Clone(messages[:start])
	for _, m := range messages[start:] {
		if len(m.Calls) > 0 && m.Content != "" {
			changed = append(changed, engine.Message{Role: m.Role, Content: m.Content}, engine.Message{Role: "user", Content: emptyReply})
			m.Content = ""
		}
		changed = append(changed, m)
	}
	return changed
}

// renderOpened is like render, but makes sure that a prompt opens the model's turn even if the model has spoken last. Some
// templates open it only after the user's turn, and the model would then write the user's next message.
func (t *Template) renderOpened(req engine.Request, messages []engine.Message) (string, error) {
	prompt, err := t.render(req, messages)
	talk := slices.DeleteFunc(slices.Clone(messages), func(m engine.Message) bool { return m.Role == "system" })
	if err != nil || len(talk) == 0 || talk[len(talk)-1].Role != "assistant" {
		return prompt, err
	}
	prompted, _ := t.render(req, append(slices.Clip(messages), engine.Message{Role: "user", Content: emptyReply}))
	lastTag := strings.LastIndexAny(prompted, "<[")
	if lastTag > strings.LastIndex(prompted, emptyReply) && !strings.HasSuffix(prompt, prompted[lastTag:]) {
		return prompted, nil
	}
	return prompt, nil
}
