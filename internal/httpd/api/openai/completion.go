package openai

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// complete serves /v1/completions, which continues a text without any chat template.
func (s *server) complete(c *api.Conn) error {
	var r struct {
		settings
		Prompt   api.Strings   `json:"prompt"`
		Suffix   string        `json:"suffix"`
		Logprobs textOddsField `json:"logprobs"`
	}
	if err := c.Read(&r, harmless()...); err != nil {
		return err
	}
	if len(r.Prompt) != 1 {
		return engine.Refuse("give one prompt in each request")
	}
	t := r.turn()
	t.Prompt = r.Prompt[0]
	t.FillBefore(r.Suffix)
	if err := t.Limit(map[string]engine.Optional[int]{"max_tokens": r.MaxTokens}); err != nil {
		return err
	}
	if err := api.OddsFields(r.Logprobs).Ask(&t); err != nil {
		return err
	}
	var odds oddsFormat
	if r.Logprobs.Logprobs {
		odds = newTextOdds(t.Prompt)
	}
	answer := newCompletion(c, r.settings, "text_completion", odds)
	if r.Stream {
		return c.Stream(s.backend, t, textStream{answer})
	}
	return c.Answer(s.backend, t, func(reply api.Reply) api.Object { return answer.whole("text", reply.Content, reply) })
}

type textStream struct{ completion }

func (s textStream) Begin()               {}
func (s textStream) Idle()                { s.idle("text", "") }
func (s textStream) Piece(p engine.Piece) { s.send("text", p.Content) }
func (s textStream) End(reply api.Reply)  { s.end("text", "", reply) }

// A completion formats the response of /v1/chat/completions or /v1/completions. The two differ in only one field of each
// choice, so the methods take that field's name and value.
type completion struct {
	conn     *api.Conn
	settings settings
	id, kind string
	created  int64
	// odds is nil unless the request asks for log probabilities.
	odds oddsFormat
}

func newCompletion(c *api.Conn, s settings, kind string, odds oddsFormat) completion {
	return completion{c, s, api.NewID("chatcmpl-"), kind, time.Now().Unix(), odds}
}

func (c completion) with(choices ...api.Object) api.Object {
	answer := api.Object{"id": c.id, "object": c.kind, "created": c.created, "choices": append([]api.Object{}, choices...)}
	if version := c.conn.Version(); version != "" {
		answer["system_fingerprint"] = version
	}
	return c.conn.WithModel(answer, c.settings.Model)
}

func (c completion) choice(field string, value, finishReason any) api.Object {
	var odds any
	if c.odds != nil {
		odds = c.odds(c.conn.TakeOdds())
	}
	return api.Object{"index": 0, field: value, "finish_reason": finishReason, "logprobs": odds}
}

func (c completion) whole(field string, value any, reply api.Reply) api.Object {
	return withUsage(c.with(c.choice(field, value, finishReason(reply))), reply)
}

func (c completion) send(field string, value any) {
	c.conn.Event("", c.with(c.choice(field, value, nil)))
}

func (c completion) end(field string, value any, reply api.Reply) {
	c.conn.Event("", c.with(c.choice(field, value, finishReason(reply))))
	if c.settings.StreamOptions.IncludeUsage {
		c.conn.Event("", withUsage(c.with(), reply))
	}
	c.conn.RawEvent("data: [DONE]")
}

// idle sends an empty piece. A comment alone would not do: OpenAI's libraries drop it, and their callers time the events that remain.
func (c completion) idle(field string, empty any) {
	c.conn.RawEvent(": working")
	c.send(field, empty)
}

// Fail sends an error event. It sends no [DONE], so that even a client that ignores the error sees that the reply is
// incomplete.
func (c completion) Fail(f *api.Failure) { c.conn.Event("", Error(f)) }

func finishReason(reply api.Reply) string {
	switch reply.Finish {
	case engine.FinishLength:
		return "length"
	case engine.FinishCalls:
		return "tool_calls"
	}
	return "stop"
}

// withUsage adds OpenAI's counts of tokens to an answer, and llama-server's timings.
func withUsage(answer api.Object, r api.Reply) api.Object {
	answer["usage"] = api.Object{
		"prompt_tokens": r.PromptTokens, "completion_tokens": r.ReplyTokens, "total_tokens": r.PromptTokens + r.ReplyTokens,
		"prompt_tokens_details":     api.Object{"cached_tokens": r.CachedTokens},
		"completion_tokens_details": api.Object{"reasoning_tokens": r.ReasoningTokens},
	}
	answer["timings"] = api.Object{
		"cache_n": r.CachedTokens, "prompt_n": r.PromptTokens - r.CachedTokens, "prompt_ms": 1000 * r.PromptTime.Seconds(),
		"predicted_n": r.ReplyTokens, "predicted_ms": 1000 * r.ReplyTime.Seconds(),
		"predicted_per_second": float64(r.ReplyTokens) / max(r.ReplyTime, time.Microsecond).Seconds(),
	}
	return answer
}
