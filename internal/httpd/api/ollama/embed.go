package ollama

import (
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// embed serves /api/embed. As in Ollama, a text that is too long is cut short unless the request says otherwise.
func (s server) embed(c *api.Conn) error {
	var r struct {
		target
		Input      api.Strings           `json:"input"`
		Truncate   engine.Optional[bool] `json:"truncate"`
		Dimensions int                   `json:"dimensions"`
		KeepAlive  api.KeepAlive         `json:"keep_alive"`
		// Options are for sampling, and for Ollama's own engine. LangChain sends them with every request.
		Options options `json:"options"`
	}
	if err := c.Read(&r); err != nil {
		return err
	}
	req := engine.Request{Texts: &engine.Texts{Inputs: r.Input, Truncate: r.Truncate.Or(true)}, KeepAlive: r.KeepAlive.Optional()}
	vectors, reply, err := c.Embeddings(s.backend, api.Turn{Model: s.resolve(c.Context(), r.target), Request: req}, r.Dimensions)
	if err == nil {
		answer := api.Object{"embeddings": vectors, "prompt_eval_count": reply.PromptTokens, "total_duration": reply.PromptTime + reply.ReplyTime}
		c.JSON(c.WithModel(answer, r.Model))
	}
	return err
}
