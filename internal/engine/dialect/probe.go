package dialect

// This file learns what a template does while its model loads, by rendering conversations that have probes in place of their texts.

import (
	"errors"
	"slices"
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
	t.learnStrays(special)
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

// renderToolLoop returns a prompt in which the model has been offered a tool, has reasoned and called it, and has been given its
// result. Only the user's message has the probe. If the template refuses that, the conversation ends with the user's message.
func (t *Template) renderToolLoop(req engine.Request) string {
	trusting := *t
	trusting.arrangement = arrangement{rendersTools: true, rendersCalls: true, rendersResults: true}
	req.Tools = []engine.Tool{{Name: "f", Parameters: []byte(`{"type": "object", "properties": {}}`)}}
	messages := []engine.Message{
		{Role: "user", Content: probe},
		{Role: "assistant", Reasoning: "Hello", Calls: []engine.Call{{ID: "123456789", Name: "f", Arguments: `{"a": "b"}`}}},
		{Role: "tool", CallID: "123456789", Content: "Hello"},
	}
	prompt, err := trusting.render(req, messages)
	if err != nil {
		prompt, _ = trusting.render(req, messages[:1])
	}
	return prompt
}
