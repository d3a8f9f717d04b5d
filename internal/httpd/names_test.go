package httpd

import (
	"context"
	"net/http"
	"reflect"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

func TestEveryWritersNameReachesTheEngine(t *testing.T) {
	const talk = `[{"role": "system", "name": "a", "content": "1"}, {"role": "assistant", "name": "b", "content": "2"},
		{"role": "assistant", "name": "c", "content": "3"}, {"role": "user", "name": "d", "content": "4"}]`
	want := []engine.Message{
		{Role: "system", Content: "a: 1"}, {Role: "assistant", Name: "b", Content: "2"},
		{Role: "assistant", Name: "c", Content: "3"}, {Role: "user", Name: "d", Content: "4"},
	}
	for path, field := range map[string]string{chatPath: `"messages": `, responsesPath: `"input": `, ollamaPath: `"messages": `} {
		var got engine.Request
		h := handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error { got = req; return nil }))
		if w := postFields(h, path, field+talk); w.Code != http.StatusOK || !reflect.DeepEqual(got.Messages, want) {
			t.Errorf("%s: got %d %s, and the engine %+v", path, w.Code, w.Body, got.Messages)
		}
	}
}
