package openai

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type responseRequest struct {
	settings
	toolbox
	Instructions    string                `json:"instructions"`
	Input           input                 `json:"input"`
	Previous        string                `json:"previous_response_id"`
	Store           engine.Optional[bool] `json:"store"`
	Include         []string              `json:"include"`
	MaxOutputTokens engine.Optional[int]  `json:"max_output_tokens"`
	Text            struct {
		Format    format
		Verbosity verbosity
	} `json:"text"`
	Reasoning struct {
		Effort  api.Effort
		Context string
		_       api.Harmless `fields:"summary generate_summary"`
	} `json:"reasoning"`
}

func (s *server) respond(c *api.Conn) error {
	var r responseRequest
	if err := c.Read(&r, harmless("truncation", "max_tool_calls")...); err != nil {
		return err
	}
	items, err := s.responses.expand(r.Previous, r.Input)
	if err != nil {
		return err
	}
	r.load(items)
	if err := r.checkSize(); err != nil {
		return err
	}
	t, err := r.turn(items)
	if err != nil {
		return err
	}
	answer := newResponse(c, r, func(id string, output []item) {
		if r.Store.Or(true) {
			s.responses.put(stored{id: id, input: items, output: slices.Clone(output)})
		}
	})
	if r.Stream {
		return c.Stream(s.backend, t, answer)
	}
	return c.Answer(s.backend, t, answer.whole)
}

func (r responseRequest) turn(items []item) (t api.Turn, err error) {
	if slices.Contains(r.Include, "message.output_text.logprobs") {
		return t, engine.Refuse("the field include asks for log probabilities, which Kestrel does not give")
	}
	t = r.settings.turn()
	t.Effort = engine.Effort(r.Reasoning.Effort)
	addItems(&t, items)
	if r.Instructions != "" {
		t.Messages = slices.Insert(t.Messages, 0, engine.Message{Role: "system", Content: r.Instructions})
	}
	limits := map[string]engine.Optional[int]{"max_tokens": r.MaxTokens, "max_output_tokens": r.MaxOutputTokens}
	err = cmp.Or(t.Limit(limits), r.Text.Format.demand(&t), r.Text.Verbosity.instruct(&t), limitReasoning(t.Messages, r.Reasoning.Context), r.offer(&t))
	return t, err
}

// limitReasoning applies reasoning.context, which says whose reasoning the chat template is given: that of all turns, or only
// that since the user last spoke.
func limitReasoning(messages []engine.Message, context string) error {
	if !slices.Contains([]string{"", "auto", "all_turns", "current_turn"}, context) {
		return engine.Refuse("the context %.20q of reasoning is not supported; use auto, current_turn or all_turns", context)
	}
	isEarlier := false
	for i, m := range slices.Backward(messages) {
		isEarlier = isEarlier || m.Role == "user"
		if isEarlier && context == "current_turn" {
			messages[i].Reasoning = ""
		}
	}
	return nil
}
