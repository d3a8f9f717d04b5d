package httpd

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

// spellsInBytes is a model that writes "é" as two tokens, and then a full stop.
func spellsInBytes(_ context.Context, req engine.Request, out chatter.Callbacks) error {
	for _, token := range [][2]string{{"\xc3", ""}, {"\xa9", "é"}, {".", "."}} {
		if req.Alternatives.Given {
			likeliest := []engine.Candidate{{Bytes: []byte("a"), LogProb: -0.5}}[:req.Alternatives.Value]
			out.Piece(engine.Piece{Odds: &engine.Odds{Candidate: engine.Candidate{Bytes: []byte(token[0]), LogProb: -1}, Likeliest: likeliest}})
		}
		if token[1] != "" {
			out.Piece(engine.Piece{Content: token[1]})
		}
	}
	return nil
}

func TestLogProbabilities(t *testing.T) {
	const (
		talk = `"messages": [{"role": "user", "content": "Hi"}], `
		stop = `{"bytes":[46],"logprob":-1,"token":".","top_logprobs":[]}`
	)
	for _, test := range []struct {
		path, fields string
		status       int
		want         string
	}{
		{"/v1/chat/completions", talk + `"logprobs": true, "top_logprobs": 1`, 200, `"top_logprobs":[{"bytes":[97],"logprob":-0.5,"token":"a"}]},{"bytes":[169]`},
		{"/v1/chat/completions", talk + `"logprobs": true, "stream": true`, 200, `"delta":{"content":"."},"finish_reason":null,"index":0,"logprobs":{"content":[` + stop + `]`},
		{"/v1/chat/completions", talk + `"logprobs": false`, 200, `"logprobs":null`},
		{"/v1/chat/completions", talk + `"logprobs": true, "top_logprobs": 21`, 400, "0 to 20"},
		{"/v1/completions", `"prompt": "né", "logprobs": 0`, 200, `"text_offset":[2,3,3],"token_logprobs":[-1,-1,-1]`},
		{"/v1/completions", `"prompt": "né", "logprobs": 1, "stream": true`, 200, `"tokens":["."],"top_logprobs":[{".":-1,"a":-0.5}]`},
		{"/v1/completions", `"prompt": "né", "logprobs": false`, 200, `"logprobs":null`},
		{"/v1/completions", `"prompt": "né", "logprobs": null`, 200, `"logprobs":null`},
		{"/api/chat", talk + `"logprobs": true`, 200, `"logprobs":[` + stop + `]`},
		{"/api/generate", `"prompt": "Hi", "logprobs": true, "stream": false`, 200, `,` + stop + `]`},
	} {
		answer := httptest.NewRecorder()
		body := strings.NewReader(`{"model": "big", ` + test.fields + `}`)
		handler(chatFunc(spellsInBytes)).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, test.path, body))
		if answer.Code != test.status || !strings.Contains(answer.Body.String(), test.want) {
			t.Errorf("%s with %s gave %d %s", test.path, test.fields, answer.Code, answer.Body)
		}
	}
}
