package openai

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// infill serves llama-server's /infill, by which editors complete code.
func (s *server) infill(c *api.Conn) error {
	var r struct {
		settings
		Prefix string `json:"input_prefix"`
		// Prompt is the start of the cursor's line, which follows Prefix.
		Prompt    string               `json:"prompt"`
		Suffix    string               `json:"input_suffix"`
		Others    []gathered           `json:"input_extra"`
		Predict   engine.Optional[int] `json:"n_predict"`
		Indent    int                  `json:"n_indent"`
		MaxTimeMs int32                `json:"t_max_predict_ms"`
		Samplers  []string             `json:"samplers"`
		Fields    []string             `json:"response_fields"`
	}
	// llama-server, which defines t_max_prompt_ms, gives it no effect.
	if err := c.Read(&r, harmless("t_max_prompt_ms")...); err != nil {
		return err
	}
	if r.Predict == engine.Given(0) { // That only asks for the prompt to be cached.
		c.JSON(api.Object{"content": "", "stop": true})
		return nil
	}
	t := r.turn()
	t.Prompt = r.Prefix + r.Prompt
	t.Gap = &engine.Gap{Suffix: r.Suffix, MinIndent: r.Indent, MaxTime: time.Duration(r.MaxTimeMs) * time.Millisecond}
	for _, other := range r.Others {
		t.Gap.Others = append(t.Gap.Others, other.File)
	}
	var err error
	t.Model, err = s.modelOrOnly(c, r.Model)
	if err := cmp.Or(err, keepSamplers(&t.Sampling, r.Samplers), t.Limit(map[string]engine.Optional[int]{"max_tokens": r.MaxTokens, "n_predict": r.Predict})); err != nil {
		return err
	}
	answer := filling{c, t.Model, r.Fields}
	if r.Stream {
		return c.Stream(s.backend, t, answer)
	}
	return c.Answer(s.backend, t, answer.whole)
}

// A gathered is a part of another file, which an editor sends with the time at which it took it.
type gathered struct {
	engine.File
	_ api.Harmless `fields:"time"`
}

// samplerOrder has llama-server's names for its samplers, in the order in which the engine applies those that it has.
const samplerOrder = "penalties dry top_n_sigma top_k typ_p top_p min_p xtc infill temperature"

// keepSamplers turns off the samplers that a list does not name, unless it is nil.
func keepSamplers(s *engine.Sampling, names []string) error {
	if names == nil {
		return nil
	}
	later := strings.Fields(samplerOrder)
	for _, name := range names {
		at := slices.Index(later, name)
		if at < 0 {
			return engine.Refuse("the field samplers may list only these, in this order: %s", samplerOrder)
		}
		later = later[at+1:]
	}
	for name, setting := range map[string]*engine.Optional[float64]{"typ_p": &s.TypicalP, "top_p": &s.TopP, "temperature": &s.Temperature} {
		if !slices.Contains(names, name) {
			*setting = engine.Given(1.0)
		}
	}
	for name, setting := range map[string]*engine.Optional[int]{"penalties": &s.RepeatLastN, "top_k": &s.TopK} {
		if !slices.Contains(names, name) {
			*setting = engine.Given(0)
		}
	}
	if !slices.Contains(names, "min_p") {
		s.MinP = engine.Given(0.0)
	}
	s.Infill = slices.Contains(names, "infill")
	return nil
}

// A filling formats the response of /infill.
type filling struct {
	conn  *api.Conn
	model string
	// fields lists the paths, such as timings/prompt_n, that the answer is limited to. It may be empty.
	fields []string
}

func (f filling) whole(reply api.Reply) api.Object {
	stop := "eos"
	if reply.Finish == engine.FinishLength {
		stop = "limit"
	} else if reply.Stop != "" {
		stop = "word"
	}
	answer := withUsage(f.conn.WithModel(api.Object{
		"content": reply.Content, "stop": true, "stop_type": stop, "stopping_word": reply.Stop, "truncated": false,
		"tokens_evaluated": reply.PromptTokens, "tokens_cached": reply.CachedTokens, "tokens_predicted": reply.ReplyTokens,
	}, f.model), reply)
	if len(f.fields) == 0 {
		return answer
	}
	chosen := f.conn.WithVersion(api.Object{})
	for _, path := range f.fields {
		var value any = answer
		for name := range strings.SplitSeq(path, "/") {
			object, _ := value.(api.Object)
			value = object[name]
		}
		if value != nil {
			chosen[path] = value
		}
	}
	return chosen
}

func (f filling) Begin() {}
func (f filling) Idle()  { f.Piece(engine.Piece{}) }

func (f filling) Piece(p engine.Piece) {
	f.conn.Event("", f.conn.WithVersion(api.Object{"content": p.Content, "stop": false}))
}

func (f filling) End(reply api.Reply) {
	reply.Content = "" // It has been streamed.
	f.conn.Event("", f.whole(reply))
}

func (f filling) Fail(failure *api.Failure) { f.conn.Event("", Error(failure)) }
