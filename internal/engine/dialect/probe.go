package dialect

// A template may leave a text out, and say nothing. This file finds that out by rendering conversations that have probes in
// place of their texts. To look for the texts themselves would not do, since templates trim and escape them.

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// probe is text that is put in a conversation to see whether the template renders it.
const probe = "kestrel-probe-"

// maxProbeWorkBytes limits each rendering of a few probes while a model loads. Real templates need far less.
const maxProbeWorkBytes = 64 << 20

// CheckTemplate returns an error if a chat template cannot be read, or would keep the user's messages from the model.
func CheckTemplate(source string) error {
	t, err := Compile(source, nil, nil)
	if err == nil && t.ignoresUser {
		return errors.New("the model's chat template leaves out the user's message; use a file whose tokenizer.chat_template is the model's whole Jinja template")
	}
	return err
}

// learnForms finds out how the template wants each role's content, how it is told whether to reason, and what it does with tools.
func (t *Template) learnForms(special []Token) {
	t.options.MaxWorkBytes = maxProbeWorkBytes
	defer func() { t.options.MaxWorkBytes = 0 }()
	var req engine.Request
	user := engine.Message{Role: "user", Content: "Hello"}
	call := engine.Message{Role: "assistant", Calls: []engine.Call{{ID: "functions.f:0", Name: "f", Arguments: "{}"}}}
	t.takesParts = make(map[string]bool)
	for _, messages := range [][]engine.Message{
		{{Role: "user", Content: probe}},
		{{Role: "system", Content: probe}, user},
		{user, {Role: "assistant", Content: probe}, user},
		{user, call, {Role: "tool", CallID: call.Calls[0].ID, Content: probe}},
	} {
		prompt, err := t.render(req, messages)
		if strings.Contains(prompt, probe) {
			continue
		}
		role := messages[slices.IndexFunc(messages, func(m engine.Message) bool { return m.Content == probe })].Role
		t.takesParts[role] = true
		if !t.shows(req, messages) {
			t.takesParts[role] = false
			// A template that raises an error may accept other conversations.
			t.ignoresUser = t.ignoresUser || (role == "user" && err == nil)
		}
	}
	t.learnEfforts()
	if !t.ignoresUser {
		t.rendersTools = t.rendersTools && !t.dropsTools()
		t.rendersResults = t.rendersResults || (t.list.open != "" && t.shows(req, []engine.Message{user, {Role: "tool", Content: probe}}))
		t.learnMarkup(special)
	}
}

// dropsTools reports whether the template leaves the tools out of a conversation with a system message, or of one without.
func (t *Template) dropsTools() bool {
	req := engine.Request{Tools: []engine.Tool{{Name: probe, Parameters: []byte(`{"type": "object", "properties": {}}`)}}}
	messages := []engine.Message{{Role: "system", Content: "Hello"}, {Role: "user", Content: "Hello"}}
	for first := range messages {
		if prompt, err := t.render(req, messages[first:]); err == nil && !strings.Contains(prompt, probe) {
			return true
		}
	}
	return false
}

// shows reports whether the template renders the probe that is in a conversation.
func (t *Template) shows(req engine.Request, messages []engine.Message) bool {
	prompt, _ := t.render(req, messages)
	return strings.Contains(prompt, probe)
}

// leftOut returns the indexes of those chosen messages whose content the template does not render.
func (t *Template) leftOut(req engine.Request, messages []engine.Message, isChosen func(engine.Message) bool) (indexes []int, _ error) {
	marked := slices.Clone(messages)
	for i, m := range messages {
		if isChosen(m) {
			marked[i].Content = fmt.Sprint(probe, i, "-")
			indexes = append(indexes, i)
		}
	}
	if indexes == nil {
		return nil, nil
	}
	prompt, err := t.render(req, marked)
	if err != nil {
		return nil, err
	}
	isShown := make(map[string]bool)
	for _, rest := range strings.Split(prompt, probe)[1:] {
		number, _, _ := strings.Cut(rest, "-")
		isShown[number] = true
	}
	return slices.DeleteFunc(indexes, func(i int) bool { return isShown[strconv.Itoa(i)] }), nil
}

// renderAll is like render, but fails if the prompt would lack the content of a message. What the assistant said beside its
// calls is first tried as a message of its own.
func (t *Template) renderAll(req engine.Request, messages []engine.Message) (string, error) {
	// If the template refuses the probes, the messages themselves decide.
	lost, _ := t.leftOut(req, messages, func(m engine.Message) bool { return !t.ignoresUser && strings.TrimSpace(m.Content) != "" })
	if len(lost) == 0 {
		return t.renderOpened(req, messages)
	}
	var split []engine.Message
	for i, m := range messages {
		if _, isLost := slices.BinarySearch(lost, i); isLost {
			if len(m.Calls) == 0 {
				return "", fmt.Errorf("it would leave out the %s's message %.40q", m.Role, strings.ReplaceAll(m.Content, Break, ""))
			}
			split = append(split, engine.Message{Role: m.Role, Content: m.Content})
			m.Content = ""
		}
		split = append(split, m)
	}
	return t.renderAll(req, split)
}
