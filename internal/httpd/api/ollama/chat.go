package ollama

import (
	"encoding/json"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// settings are the fields of both requests for a reply.
type settings struct {
	target
	Format  json.RawMessage `json:"format"`
	Think   api.Effort      `json:"think"`
	Options options         `json:"options"`
}

type options struct {
	engine.Sampling
	Seed      *int64      `json:"seed"`
	Stop      api.Strings `json:"stop"`
	MaxTokens int         `json:"num_predict"` // negative for no limit
}

// UnmarshalJSON passes over the options that size Ollama's engine. Kestrel's has its own settings,
// and refuses a conversation that is too long where Ollama would cut it short.
func (o *options) UnmarshalJSON(raw []byte) error {
	type plain options
	return api.Unmarshal(raw, (*plain)(o), "num_ctx", "num_keep", "num_batch", "num_gpu", "main_gpu", "num_thread",
		"numa", "low_vram", "f16_kv", "use_mmap", "use_mlock", "mirostat_eta", "mirostat_tau")
}

func (s settings) turn() api.Turn {
	t := api.Turn{Seed: s.Options.Seed, Request: engine.Request{
		Sampling: s.Options.Sampling, Stop: s.Options.Stop, MaxTokens: s.Options.MaxTokens, Effort: engine.Effort(s.Think),
	}}
	switch string(s.Format) {
	case "", `""`, "null":
	case `"json"`:
		t.Schema = json.RawMessage(api.AnyObject)
	default:
		t.Schema = s.Format
	}
	return t
}

type message struct {
	Role     string     `json:"role"`
	Content  string     `json:"content"`
	Thinking string     `json:"thinking,omitempty"`
	Calls    []toolCall `json:"tool_calls,omitempty"`
	CallID   string     `json:"tool_call_id,omitempty"`
}

func (m *message) UnmarshalJSON(raw []byte) error {
	type plain message
	return api.Unmarshal(raw, (*plain)(m), "tool_name", "name", "id")
}

type toolCall struct {
	ID       string   `json:"id"`
	Function function `json:"function"`
}

type function struct {
	Name      string          `json:"name"`
	Arguments json.RawMessage `json:"arguments"`
}

func (s server) chat(c *api.Conn) error {
	var r struct {
		settings
		Messages []message                        `json:"messages"`
		Tools    []struct{ Function engine.Tool } `json:"tools"`
	}
	if err := c.Read(&r, "keep_alive"); err != nil {
		return err
	}
	t := r.turn()
	for _, m := range r.Messages {
		said := engine.Message{Role: m.Role, Content: m.Content, Reasoning: m.Thinking, CallID: m.CallID}
		for _, call := range m.Calls {
			said.Calls = append(said.Calls, engine.Call{ID: call.ID, Name: call.Function.Name, Arguments: string(call.Function.Arguments)})
		}
		t.Messages = append(t.Messages, said)
	}
	for _, tool := range r.Tools {
		t.Tools = append(t.Tools, tool.Function)
	}
	return s.reply(c, r.target, t, func(m engine.Message) api.Object {
		said := message{Role: "assistant", Content: m.Content, Thinking: m.Reasoning}
		for _, call := range m.Calls {
			said.Calls = append(said.Calls, toolCall{call.ID, function{call.Name, json.RawMessage(call.Arguments)}})
		}
		return api.Object{"message": said}
	})
}

func (s server) generate(c *api.Conn) error {
	var r struct {
		settings
		Prompt string `json:"prompt"`
		System string `json:"system"`
		Raw    bool   `json:"raw"`
	}
	if err := c.Read(&r, "keep_alive"); err != nil {
		return err
	}
	t := r.turn()
	switch user := (engine.Message{Role: "user", Content: r.Prompt}); {
	case r.Raw || r.Prompt == "":
		t.Prompt = r.Prompt
	case r.System != "":
		t.Messages = []engine.Message{{Role: "system", Content: r.System}, user}
	default:
		t.Messages = []engine.Message{user}
	}
	return s.reply(c, r.target, t, func(m engine.Message) api.Object {
		return api.Object{"response": m.Content, "thinking": m.Reasoning}
	})
}

func (s server) reply(c *api.Conn, to target, t api.Turn, word func(engine.Message) api.Object) error {
	t.Model = s.resolve(c.Context(), to)
	a := answer{c, to.Model, word}
	switch {
	case len(t.Messages) == 0 && t.Prompt == "":
		// This asks Ollama to load the model. Kestrel does that when a chat needs it.
		if _, err := api.Find(c.Context(), s.backend, t.Model); err != nil {
			return err
		}
		loaded := a.whole(api.Reply{})
		loaded["done_reason"] = "load"
		c.JSON(loaded)
		return nil
	case to.Stream.Or(true):
		return c.Stream(s.backend, t, a)
	default:
		return c.Answer(s.backend, t, a.whole)
	}
}

// An answer words a reply. Each line of a stream has the form of a whole answer.
type answer struct {
	conn  *api.Conn
	model string
	word  func(engine.Message) api.Object
}

func (a answer) line(m engine.Message) api.Object {
	line := a.word(m)
	line["created_at"] = time.Now().UTC()
	line["done"] = false
	return a.conn.WithModel(line, a.model)
}

func (a answer) whole(r api.Reply) api.Object {
	line := a.line(r.Message)
	line["done"], line["done_reason"] = true, "stop"
	if r.Finish == engine.FinishLength {
		line["done_reason"] = "length"
	}
	line["prompt_eval_count"], line["prompt_eval_duration"] = r.PromptTokens, r.PromptTime
	line["eval_count"], line["eval_duration"] = r.ReplyTokens, r.ReplyTime
	line["total_duration"], line["load_duration"] = r.PromptTime+r.ReplyTime, 0
	return line
}

func (a answer) Begin() {}

func (a answer) Piece(p engine.Piece) {
	var m engine.Message
	m.Append(p)
	a.conn.Line(a.line(m))
}

// Idle sends an empty piece, since clients cannot parse an empty line.
func (a answer) Idle() { a.Piece(engine.Piece{}) }

func (a answer) End(r api.Reply) {
	r.Message = engine.Message{} // it has been sent
	a.conn.Line(a.whole(r))
}

func (a answer) Fail(f *api.Failure) { a.conn.Line(wordError(f)) }
