package chatter

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Tokenize returns the tokens of a request's prompt, as engine.Tokenizer does. It loads the model, and so fetches its dense weights.
func (c *Chatter) Tokenize(ctx context.Context, name string, req engine.Request) ([]int32, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	c.cfg.Store.Imports.Relink()
	_, m, _, err := c.resolver.settle(ctx, name, req.Messages)
	if err != nil {
		return nil, err
	}
	ctx, model, release, err := c.admit(ctx, m)
	if err != nil {
		return nil, err
	}
	defer release()
	return model.engine.Tokenize(ctx, req)
}
