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

// measures is a model whose vector for a text begins with the text's length, unless that is too long.
func measures(_ context.Context, req engine.Request, out chatter.Callbacks) error {
	for _, text := range req.Texts.Inputs {
		if len(text) > 3 && !req.Texts.Truncate {
			return engine.Refuse("too long")
		}
		if err := out.Piece(engine.Piece{Vector: &engine.Vector{Values: []float32{float32(min(len(text), 3)), 4}}}); err != nil {
			return err
		}
	}
	return nil
}

func TestEmbeddingsAndReranking(t *testing.T) {
	for _, test := range []struct {
		path, fields string
		status       int
		want         string
	}{
		{"/v1/embeddings", `"input": ["abc", ""]`, 200, `[{"embedding":[0.6,0.8],"index":0,"object":"embedding"},{"embedding":[0,1],"index":1,`},
		{"/v1/embeddings", `"input": "abc", "dimensions": 1, "encoding_format": "base64"`, 200, `"embedding":"AACAPw=="`},
		{"/v1/embeddings", `"input": "abc", "dimensions": 3`, 400, "only 2 dimensions"},
		{"/v1/embeddings", `"input": ["a", "abcd"]`, 400, "too long"},
		{"/v1/embeddings", `"input": [[1, 2]]`, 400, "not tokens"},
		{"/v1/embeddings", `"input": []`, 400, "1 to 2048 texts"},
		{"/v1/embeddings", `"user": "Ada"`, 400, "must be a text"},
		{"/api/embed", `"input": "abcd", "options": {"num_ctx": null}`, 200, `"embeddings":[[0.6,0.8]]`},
		{"/api/embed", `"input": "abcd", "truncate": false`, 400, "too long"},
		{"/v1/rerank", `"query": "q", "documents": ["a", "abc", "ab"], "top_n": 2`, 200, `[{"index":1,"relevance_score":3},{"index":2,"relevance_score":2}]`},
		{"/v1/rerank", `"query": "q", "documents": ["a"], "top_n": 2, "return_documents": true`, 200, `"document":{"text":"a"}`},
		{"/v1/rerank", `"documents": ["a"]`, 400, "needs a query"},
	} {
		answer := httptest.NewRecorder()
		body := strings.NewReader(`{"model": "big", ` + test.fields + `}`)
		handler(chatFunc(measures)).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, test.path, body))
		if answer.Code != test.status || !strings.Contains(answer.Body.String(), test.want) {
			t.Errorf("%s with %s gave %d %s", test.path, test.fields, answer.Code, answer.Body)
		}
	}
}
