package openai

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// modelOrOnly returns the model that a request names. llama-server's clients name none, and get the only one that there is, or
// that is loaded. Otherwise the name stays empty.
func (s *server) modelOrOnly(c *api.Conn, named string) (string, error) {
	if named != "" {
		return named, nil
	}
	models, err := api.Models(c.Context(), s.backend)
	if len(models) > 1 {
		models = slices.DeleteFunc(models, func(m inventory.Model) bool { return !m.Loaded })
	}
	if len(models) != 1 {
		return "", err
	}
	return models[0].Name, nil
}

// tokenize answers as llama.cpp's server does.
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
	model, err := s.modelOrOnly(c, r.Model)
	if err != nil {
		return err
	}
	tokens, err := c.Tokenize(s.backend, api.Turn{Model: model, Request: engine.Request{Prompt: r.Content}})
	if err == nil {
		c.JSON(api.Object{"tokens": append([]int32{}, tokens...)})
	}
	return err
}
