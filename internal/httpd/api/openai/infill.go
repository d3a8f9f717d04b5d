package openai

import (
	"cmp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// infill serves llama-server's /infill, by which editors complete code.
func (s *server) infill(c *api.Conn) error {
	var r struct {
		settings
		Prefix string `json:"input_prefix"`
		// Prompt is the start of the cursor's line, which follows Prefix.
		Prompt  string               `json:"prompt"`
		Suffix  string               `json:"input_suffix"`
		Others  []engine.File        `json:"input_extra"`
		Predict engine.Optional[int] `json:"n_predict"`
	}
	// llama.cpp's plug-ins send these in every request, to have a suggestion end sooner.
	hints := []string{"n_indent", "t_max_prompt_ms", "t_max_predict_ms", "samplers", "response_fields"}
	if err := c.Read(&r, harmless(hints...)...); err != nil {
		return err
	}
	if r.Predict == engine.Given(0) { // That only asks for the prompt to be cached.
		c.JSON(api.Object{"content": "", "stop": true})
		return nil
	}
	t := r.turn()
	t.Prompt = r.Prefix + r.Prompt
	t.Gap = &engine.Gap{Suffix: r.Suffix, Others: r.Others}
	var err error
	t.Model, err = s.modelOrOnly(c, r.Model)
	if err := cmp.Or(err, t.Limit(map[string]engine.Optional[int]{"max_tokens": r.MaxTokens, "n_predict": r.Predict})); err != nil {
		return err
	}
	answer := filling{c, t.Model}
	if r.Stream {
		return c.Stream(s.backend, t, answer)
	}
	return c.Answer(s.backend, t, answer.whole)
}

// A filling formats the response of /infill.
type filling struct {
	conn  *api.Conn
	model string
}

func (f filling) whole(reply api.Reply) api.Object {
	stop := "eos"
	if reply.Finish == engine.FinishLength {
		stop = "limit"
	} else if reply.Stop != "" {
		stop = "word"
	}
	return withUsage(f.conn.WithModel(api.Object{
		"content": reply.Content, "stop": true, "stop_type": stop, "stopping_word": reply.Stop, "truncated": false,
		"tokens_evaluated": reply.PromptTokens, "tokens_cached": reply.CachedTokens, "tokens_predicted": reply.ReplyTokens,
	}, f.model), reply)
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
