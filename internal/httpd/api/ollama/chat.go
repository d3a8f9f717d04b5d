package ollama

import (
	"cmp"
	"encoding/json"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// settings holds the fields that /api/chat and /api/generate share.
type settings struct {
	target
	api.OddsFields
	Format    json.RawMessage `json:"format"`
	Think     api.Effort      `json:"think"`
	KeepAlive api.KeepAlive   `json:"keep_alive"`
	Options   options         `json:"options"`
	// These say what to do with a conversation that is too long, which Kestrel refuses in any case.
	_ api.Harmless `fields:"shift truncate"`
}

type options struct {
	engine.Sampling
	Seed *int64      `json:"seed"`
	Stop api.Strings `json:"stop"`
	// MaxTokens limits the reply's length. A negative number means no limit.
	MaxTokens int `json:"num_predict"`
	// ContextTokens limits the conversation's length. Kestrel refuses one that is too long, where Ollama would cut it short.
	// Some clients write it with a decimal point.
	ContextTokens float64 `json:"num_ctx"`
}

// pointlessZeros matches a member's value in JSON that is a whole number with a decimal point, or else a string.
var pointlessZeros = regexp.MustCompile(`("(?:\\.|[^"\\])*")|(\d)\.0+([\s,}])`)

// UnmarshalJSON ignores the options that tune Ollama's engine, such as num_batch, since Kestrel's engine has its own settings.
// Like Ollama, it takes a whole number that is written with a decimal point.
func (o *options) UnmarshalJSON(raw []byte) error {
	type plain options
	raw = pointlessZeros.ReplaceAll(raw, []byte("$1$2$3"))
	return api.Unmarshal(raw, (*plain)(o), "num_keep", "num_batch", "num_gpu", "main_gpu", "num_thread",
		"numa", "low_vram", "f16_kv", "use_mmap", "use_mlock", "mirostat_eta", "mirostat_tau", "draft_num_predict")
}

func (s settings) turn() api.Turn {
	t := api.Turn{Seed: s.Options.Seed, Request: engine.Request{
		Sampling: s.Options.Sampling, Stop: s.Options.Stop, MaxTokens: s.Options.MaxTokens, Effort: engine.Effort(s.Think),
		ContextTokens: int(math.Ceil(min(max(s.Options.ContextTokens, 0), math.MaxInt32))), KeepAlive: s.KeepAlive.Optional(),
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
	Role     string       `json:"role"`
	Content  string       `json:"content"`
	Thinking string       `json:"thinking,omitempty"`
	Calls    []toolCall   `json:"tool_calls,omitempty"`
	CallID   string       `json:"tool_call_id,omitempty"`
	ToolName string       `json:"tool_name,omitempty"`
	Name     string       `json:"name,omitempty"`
	Images   []string     `json:"images,omitempty"`
	_        api.Harmless `fields:"id"`
}

type toolCall struct {
	ID       string       `json:"id"`
	Function function     `json:"function"`
	_        api.Harmless `fields:"type"`
}

type function struct {
	// Index numbers the calls of a reply. In a request it means nothing.
	Index     int             `json:"index"`
	Name      string          `json:"name"`
	Arguments json.RawMessage `json:"arguments"`
}

type tool struct {
	Function engine.Tool
	_        api.Harmless `fields:"type"`
}

func (s server) chat(c *api.Conn) error {
	var r struct {
		settings
		Messages []message `json:"messages"`
		Tools    []tool    `json:"tools"`
	}
	if err := c.Read(&r); err != nil {
		return err
	}
	t := r.turn()
	for _, m := range r.Messages {
		said := engine.Message{Role: m.Role, Name: cmp.Or(m.ToolName, m.Name), Reasoning: m.Thinking, CallID: m.CallID}
		for _, call := range m.Calls {
			said.Calls = append(said.Calls, engine.Call{ID: call.ID, Name: call.Function.Name, Arguments: string(call.Function.Arguments)})
		}
		t.Add(said, withPictures(m.Content, m.Images))
	}
	for _, tool := range r.Tools {
		t.Tools = append(t.Tools, tool.Function)
	}
	if err := t.RefusePrefill(); err != nil {
		return err
	}
	calls := 0
	return s.reply(c, r.settings, t, func(m engine.Message, _ bool) api.Object {
		said := message{Role: "assistant", Content: m.Content, Thinking: m.Reasoning}
		for _, call := range m.Calls {
			said.Calls = append(said.Calls, toolCall{ID: call.ID, Function: function{Index: calls, Name: call.Name, Arguments: json.RawMessage(call.Arguments)}})
			calls++
		}
		return api.Object{"message": said}
	})
}

// withPictures returns the content of a message. Its pictures go before its words.
func withPictures(words string, pictures []string) (text api.Text) {
	var parts []string
	for _, encoded := range pictures {
		picture := api.Picture("images", encoded, false)
		text.Include(picture)
		parts = append(parts, picture.Words)
	}
	text.Words = strings.Join(append(parts, words), "\n")
	return text
}

func (s server) generate(c *api.Conn) error {
	var r struct {
		settings
		Prompt string   `json:"prompt"`
		Suffix string   `json:"suffix"`
		System string   `json:"system"`
		Raw    bool     `json:"raw"`
		Images []string `json:"images"`
	}
	if err := c.Read(&r); err != nil {
		return err
	}
	t := r.turn()
	switch {
	case (r.Raw || r.Suffix != "") && (r.System != "" || len(r.Images) > 0):
		return engine.Refuse("the fields system and images cannot be used with raw or suffix, which leave out the chat template")
	case r.Raw || (r.Prompt == "" && len(r.Images) == 0) || r.Suffix != "":
		t.Prompt = r.Prompt
		t.FillBefore(r.Suffix)
	case r.System != "":
		t.Add(engine.Message{Role: "system"}, api.Text{Words: r.System})
		fallthrough
	default:
		t.Add(engine.Message{Role: "user"}, withPictures(r.Prompt, r.Images))
	}
	return s.reply(c, r.settings, t, func(m engine.Message, done bool) api.Object {
		line := api.Object{"response": m.Content, "thinking": m.Reasoning}
		if done && t.Messages != nil {
			// A client sends this dummy back to go on with the conversation, and is refused. Without one, it would be answered
			// with no history.
			line["context"] = []int{-1}
		}
		return line
	})
}

func (s server) reply(c *api.Conn, to settings, t api.Turn, format func(m engine.Message, done bool) api.Object) error {
	if err := to.Ask(&t); err != nil {
		return err
	}
	t.Model = s.resolve(c.Context(), to.target)
	a := answer{c, to.Model, format}
	switch {
	case len(t.Messages) == 0 && t.Prompt == "" && t.Gap == nil:
		// An empty request asks Ollama to load the model, or with a keep_alive of 0 to unload it. Kestrel loads a model only
		// when a chat needs it.
		if _, err := api.Find(c.Context(), s.backend, t.Model); err != nil {
			return err
		}
		if err := api.KeepAlive(t.KeepAlive).Apply(c.Context(), s.backend, t.Model); err != nil {
			return err
		}
		loaded := a.whole(api.Reply{})
		loaded["done_reason"] = "load"
		if t.KeepAlive.Given && t.KeepAlive.Value == 0 {
			loaded["done_reason"] = "unload"
		}
		c.JSON(loaded)
		return nil
	case to.Stream.Or(true):
		return c.Stream(s.backend, t, a)
	default:
		return c.Answer(s.backend, t, a.whole)
	}
}

// An answer formats a reply as Ollama does. Each line of a stream has the same form as a whole response.
type answer struct {
	conn   *api.Conn
	model  string
	format func(m engine.Message, done bool) api.Object
}

func (a answer) line(m engine.Message, done bool) api.Object {
	line := a.format(m, done)
	line["created_at"] = time.Now().UTC()
	line["done"] = done
	if odds := a.conn.TakeOdds(); odds != nil {
		line["logprobs"] = api.DescribeOdds(odds)
	}
	return a.conn.WithModel(line, a.model)
}

func (a answer) whole(r api.Reply) api.Object {
	line := a.line(r.Message, true)
	line["done_reason"] = "stop"
	if r.Finish == engine.FinishLength {
		line["done_reason"] = "length"
	}
	line["prompt_eval_count"] = r.PromptTokens
	line["prompt_eval_duration"] = r.PromptTime
	line["eval_count"] = r.ReplyTokens
	line["eval_duration"] = r.ReplyTime
	line["total_duration"] = r.PromptTime + r.ReplyTime
	line["load_duration"] = 0
	return line
}

func (a answer) Begin() {}

func (a answer) Piece(p engine.Piece) {
	var m engine.Message
	m.Append(p)
	a.conn.Line(a.line(m, false))
}

// Idle sends an empty piece as a keep-alive, since Ollama's clients cannot parse an empty line.
func (a answer) Idle() { a.Piece(engine.Piece{}) }

func (a answer) End(r api.Reply) {
	// The reply's text has already been streamed, so the stream's last line has only the token counts and timings.
	r.Message = engine.Message{}
	a.conn.Line(a.whole(r))
}

func (a answer) Fail(f *api.Failure) { a.conn.Line(Error(f)) }
