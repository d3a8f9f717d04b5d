package openai

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// tokenize answers as llama.cpp's server does. Its clients name no model, and get the only one that there is, or that is loaded.
func (s *server) tokenize(c *api.Conn) error {
	var r struct {
		Model        string                `json:"model"`
		Content      string                `json:"content"`
		ParseSpecial engine.Optional[bool] `json:"parse_special"`
		AddSpecial   bool                  `json:"add_special"`
		WithPieces   bool                  `json:"with_pieces"`
	}
	if err := c.Read(&r); err != nil {
		return err
	}
	if asksForMore := !r.ParseSpecial.Or(true) || r.AddSpecial || r.WithPieces; asksForMore {
		return engine.Refuse("only the default values of parse_special, add_special and with_pieces are supported")
	}
	if r.Content == "" {
		c.JSON(api.Object{"tokens": []int32{}})
		return nil
	}
	if r.Model == "" {
		models, err := api.Models(c.Context(), s.backend)
		if err != nil {
			return err
		}
		if len(models) > 1 {
			models = slices.DeleteFunc(models, func(m inventory.Model) bool { return !m.Loaded })
		}
		if len(models) == 1 {
			r.Model = models[0].Name
		}
	}
	tokens, err := c.Tokenize(s.backend, api.Turn{Model: r.Model, Request: engine.Request{Prompt: r.Content}})
	if err == nil {
		c.JSON(api.Object{"tokens": append([]int32{}, tokens...)})
	}
	return err
}
