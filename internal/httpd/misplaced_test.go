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

func TestAFieldIsHonouredOrRefusedWhereverItStands(t *testing.T) {
	backend := chatFunc(func(_ context.Context, req engine.Request, out chatter.Callbacks) error {
		return out.Piece(engine.Piece{Content: "answered " + string(req.Effort)})
	})
	const hi = `"messages": [{"role": "user", "content": "hi"}], `
	for _, c := range []struct{ path, fields, want string }{
		{responsesPath, `"input": [{"type": "function_call_output", "call_id": "a", "content": "x"}]`, "field content"},
		{responsesPath, `"input": [{"role": "user", "output": "x"}]`, "field output"},
		{responsesPath, `"input": [{"type": "function_call_output", "call_id": "a", "content": "x", "output": "x"}]`, "answered"},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "tool_result", "text": "x"}]}]`, "field text"},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "text", "content": "x"}]}]`, "field content"},
		{chatPath, hi + `"tools": [{"type": "function", "function": {"name": "f"}, "parameters": {"type": "object"}}]`, "field parameters"},
		{chatPath, hi + `"tools": [{"type": "function", "function": {"name": "f", "description": "d"}, "description": "d", "parameters": null}]`, "answered"},
		{chatPath, hi + `"response_format": {"type": "text", "schema": {}}`, "needs the type"},
		{chatPath, hi + `"reasoning_effort": "max"`, "answered max"},
		{chatPath, hi + `"chat_template_kwargs": {"enable_thinking": true}`, "answered on"},
		{chatPath, hi + `"reasoning_effort": "low", "chat_template_kwargs": {"thinking": true}`, "answered low"},
		{chatPath, hi + `"reasoning_effort": "high", "chat_template_kwargs": {"enable_thinking": false}`, "answered none"},
		{chatPath, hi + `"reasoning_effort": "xhigh"`, "answered xhigh"},
	} {
		w := httptest.NewRecorder()
		handler(backend).ServeHTTP(w, httptest.NewRequest(http.MethodPost, c.path, strings.NewReader(`{"model": "big", `+c.fields+"}")))
		if !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%s gave %s", c.fields, w.Body)
		}
	}
}
