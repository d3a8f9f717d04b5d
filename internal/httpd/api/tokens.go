package api

import "time"

// Tokenize returns the tokens of a turn's prompt, as engine.Tokenizer does. It pads the response while the model loads.
func (c *Conn) Tokenize(backend Backend, t Turn) (tokens []int32, _ error) {
	req, err := t.request(c.Context())
	if err != nil {
		return nil, err
	}
	done := make(chan error)
	go func() {
		chatter, err := backend.Chatter()
		if err == nil {
			tokens, err = chatter.Tokenize(c.Context(), t.Model, req)
		}
		done <- err
	}()
	pad := c.Padding()
	for ticks := time.Tick(KeepAliveInterval); ; {
		select {
		case <-ticks:
			pad()
		case err := <-done:
			return tokens, err
		}
	}
}
