package api

import "context"

// Tokenize returns the tokens of a turn's prompt, as engine.Tokenizer does.
func (t Turn) Tokenize(ctx context.Context, backend Backend) ([]int32, error) {
	req, err := t.request()
	if err != nil {
		return nil, err
	}
	chatter, err := backend.Chatter()
	if err != nil {
		return nil, err
	}
	return chatter.Tokenize(ctx, t.Model, req)
}
