package httpd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

const (
	chatPath      = "/v1/chat/completions"
	responsesPath = "/v1/responses"
	messagesPath  = "/v1/messages"
	ollamaPath    = "/api/chat"
)

// postFields sends a greeting with more fields, which may replace its messages.
func postFields(h http.Handler, path, fields string) *httptest.ResponseRecorder {
	greeting := `"messages": [{"role": "user", "content": "hello"}]`
	if path == responsesPath {
		greeting = `"input": "hello"`
	}
	if strings.HasPrefix(fields, `"messages"`) || strings.HasPrefix(fields, `"input"`) {
		greeting = `"stream": false`
	}
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(`{"model": "big", `+greeting+", "+fields+"}")))
	return w
}

func TestFieldsAreHonouredAtEveryDepth(t *testing.T) {
	isStrict := func(r engine.Request) bool { return r.Tools[0].Strict }
	namesItsTool := func(r engine.Request) bool { return r.Messages[0].Name == "f" }
	for _, test := range []struct {
		path, fields string
		honoured     func(engine.Request) bool
	}{
		{chatPath, `"tools": [{"type": "function", "function": {"name": "f", "strict": true}}]`, isStrict},
		{responsesPath, `"tools": [{"type": "function", "name": "f", "strict": true}]`, isStrict},
		{messagesPath, `"tools": [{"name": "f", "strict": true}]`, isStrict},
		{ollamaPath, `"messages": [{"role": "tool", "tool_name": "f"}]`, namesItsTool},
		{chatPath, `"messages": [{"role": "tool", "name": "f"}]`, namesItsTool},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "tool_result", "content": "404", "is_error": true}]}]`,
			func(r engine.Request) bool { return r.Messages[0].Content == "The tool failed.\n404" }},
		{responsesPath, `"tools": [{"type": "namespace", "name": "db", "description": "Bills.", "tools": [{"type": "function", "name": "f"}]}]`,
			func(r engine.Request) bool { return r.Tools[0].Description == "Bills." }},
		{responsesPath, `"input": [{"role": "assistant", "content": "1"}, {"role": "assistant", "content": "2"}]`,
			func(r engine.Request) bool { return r.Messages[0].Content == "1\n\n2" }},
		{responsesPath, `"max_tokens": 2`, func(r engine.Request) bool { return r.MaxTokens == 2 }},
		{chatPath, `"max_tokens": 2, "max_completion_tokens": 9`, func(r engine.Request) bool { return r.MaxTokens == 2 }},
		{chatPath, `"tool_choice": "none", "tools": [{"type": "function", "function": {"name": "f"}}]`,
			func(r engine.Request) bool { return r.Tools == nil && len(r.Forbidden) == 1 }},
		{messagesPath, `"thinking": {"type": "enabled", "budget_tokens": 1024}`, func(r engine.Request) bool { return r.Effort == engine.EffortLow }},
		{chatPath, `"response_format": {"type": "json_schema", "json_schema": {"name": "x", "description": "A bill.", "schema": {}}}`,
			func(r engine.Request) bool { return r.SchemaPurpose == "A bill." }},
	} {
		var got engine.Request
		h := handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error { got = req; return nil }))
		if w := postFields(h, test.path, test.fields); w.Code != http.StatusOK || !test.honoured(got) {
			t.Errorf("%s %s: got %d %s, and the engine %+v", test.path, test.fields, w.Code, w.Body, got)
		}
	}
}

func TestWhatRealClientsSendIsAccepted(t *testing.T) {
	const (
		user     = `{"role": "user", "content": "a"}`
		reasoned = `"input": [` + user + `, {"type": "reasoning", "summary": "Hm."}, ` + user + `], `
	)
	isBrief := func(r engine.Request) bool {
		return r.Messages[0].Role == "system" && strings.Contains(r.Messages[0].Content, "brief")
	}
	hasNoSchema := func(r engine.Request) bool { return r.Schema == nil }
	for _, test := range []struct {
		path, fields string
		honoured     func(engine.Request) bool
	}{
		{responsesPath, `"text": {"verbosity": "low"}`, isBrief},
		{chatPath, `"verbosity": "low"`, isBrief},
		{responsesPath, reasoned + `"reasoning": {"context": "all_turns"}`, func(r engine.Request) bool { return r.Messages[1].Reasoning == "Hm." }},
		{responsesPath, reasoned + `"reasoning": {"context": "current_turn"}`, func(r engine.Request) bool { return r.Messages[1].Reasoning == "" }},
		{chatPath, `"response_format": {"type": "json_object", "schema": null}`, func(r engine.Request) bool { return strings.Contains(string(r.Schema), "object") }},
		{responsesPath, `"text": {"format": {"schema": null}}`, hasNoSchema},
		{messagesPath, `"output_config": {"format": {"schema": null}}`, hasNoSchema},
		{messagesPath, `"tools": [{"name": "f", "allowed_callers": ["direct"]}]`, hasNoSchema},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "text", "text": "a", "index": 0, "parsed_output": {"a": 1}}]}]`, hasNoSchema},
		{chatPath, `"messages": [{"role": "user", "content": [{"type": "text", "text": "a", "index": 0}], "provider_specific_fields": {"refusal": null}}]`, hasNoSchema},
		{chatPath, `"parallel_tool_calls": false`, func(r engine.Request) bool { return r.OneCall }},
	} {
		var got engine.Request
		h := handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error { got = req; return nil }))
		if w := postFields(h, test.path, test.fields); w.Code != http.StatusOK || !test.honoured(got) {
			t.Errorf("%s %s: got %d %s, and the engine %+v", test.path, test.fields, w.Code, w.Body, got)
		}
	}
}

func TestFieldsAreRefusedAtEveryDepth(t *testing.T) {
	const begun = `"messages": [{"role": "user", "content": "hello"}, {"role": "assistant", "content": "It"}]`
	for _, test := range []struct{ path, fields, want string }{
		{chatPath, begun, "cannot continue"},
		{ollamaPath, begun, "cannot continue"},
		{"/api/generate", `"messages": null, "prompt": "a", "system": "b", "raw": true`, "system"},
		{chatPath, `"max_tokens": 0`, "max_tokens"},
		{chatPath, `"web_search_options": {}`, "web_search_options"},
		{responsesPath, `"text": {"verbosity": "novelty"}`, "verbosity"},
		{messagesPath, `"tools": [{"name": "f", "allowed_callers": ["code_execution"]}]`, "allowed_callers"},
		{responsesPath, `"input": [{"role": "user", "content": [{"type": "input_text", "text": "a", "novelty": 1}]}]`, "novelty"},
		{chatPath, `"tools": [{"type": "function", "function": {"name": "f", "novelty": 1}}]`, "novelty"},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "text", "text": "a", "novelty": 1}]}]`, "novelty"},
		{messagesPath, `"thinking": {"type": "novelty"}`, "novelty"},
		{ollamaPath, `"tools": [{"function": {"name": "f"}, "novelty": 1}]`, "novelty"},
	} {
		if w := postFields(handler(says(nil)), test.path, test.fields); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), test.want) {
			t.Errorf("%s %s: got %d %s", test.path, test.fields, w.Code, w.Body)
		}
	}
}

func TestReferencesCannotMakeARequestLargerThanItsLimit(t *testing.T) {
	h := handler(says(nil))
	postFields(h, responsesPath, fmt.Sprintf(`"input": [{"id": "a", "role": "user", "content": %q}]`, strings.Repeat("x", 1<<17)))
	for references, want := range map[int]int{2: http.StatusOK, 129: http.StatusRequestEntityTooLarge} {
		input := strings.Repeat(`{"type": "item_reference", "id": "a"}, `, references)
		if w := postFields(h, responsesPath, `"input": [`+input+`{"role": "user", "content": "hello"}]`); w.Code != want {
			t.Errorf("%d references got %d %s", references, w.Code, w.Body)
		}
	}
}

func TestAResponseThatWasCutOffCanBeReferredTo(t *testing.T) {
	var got engine.Request
	h := handler(chatFunc(func(_ context.Context, req engine.Request, out chatter.Callbacks) error {
		got = req
		return errors.Join(out.Piece(engine.Piece{Content: "so far"}), context.Canceled)
	}))
	id := regexp.MustCompile(`msg_\w+`).FindString(postFields(h, responsesPath, `"stream": true`).Body.String())
	w := postFields(h, responsesPath, `"input": [{"type": "item_reference", "id": "`+id+`"}, {"role": "user", "content": "Go on."}]`)
	if got.Messages[0].Content != "so far" {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
