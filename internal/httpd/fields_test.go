package httpd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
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
		{chatPath, `"messages": [{"role": "assistant", "refusal": "No."}, {"role": "user"}]`, func(r engine.Request) bool { return r.Messages[0].Content == "No." }},
		{responsesPath, `"tools": [{"type": "web_search", "external_web_access": false}]`,
			func(r engine.Request) bool { return strings.Contains(r.Messages[0].Content, "would find nothing") }},
		{"/infill", `"messages": null, "n_indent": 4, "t_max_predict_ms": 1000`,
			func(r engine.Request) bool { return r.Gap.MinIndent == 4 && r.Gap.MaxTime.Seconds() == 1 }},
		{"/infill", `"messages": null, "top_k": 5, "min_p": 0.5, "temperature": 0, "samplers": ["top_k", "top_p", "infill"]`, func(r engine.Request) bool {
			return r.Sampling.Infill && r.Sampling.TopK.Value == 5 && r.Sampling.MinP == engine.Given(0.0) && r.Sampling.Temperature.Value == 1
		}},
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
		{chatPath, `"messages": [{"role": "assistant", "content": [{"type": "text", "text": "a", "role": "assistant", "refusal": null, ` +
			`"reasoning_content": "Hm.", "tool_calls": [{"id": "1"}]}]}, ` + user + `]`, func(r engine.Request) bool { return r.Messages[0].Content == "a" }},
		{ollamaPath, `"tool_choice": "auto"`, hasNoSchema},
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
		{ollamaPath, `"tool_choice": "required"`, "tool_choice"},
		{"/api/generate", `"messages": null, "prompt": "a", "system": "b", "raw": true`, "system"},
		{chatPath, `"max_tokens": 0`, "max_tokens"},
		{chatPath, `"web_search_options": {}`, "web_search_options"},
		{responsesPath, `"text": {"verbosity": "novelty"}`, "verbosity"},
		{messagesPath, `"tools": [{"name": "f", "allowed_callers": ["code_execution"]}]`, "allowed_callers"},
		{responsesPath, `"input": [{"role": "user", "content": [{"type": "input_text", "text": "a", "image": "b"}]}]`, "image"},
		{chatPath, `"tools": [{"type": "function", "function": {"name": "f", "input_schema": {"type": "object"}}}]`, "input_schema"},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "text", "txet": "a"}]}]`, "txet"},
		{messagesPath, `"thinking": {"type": "novelty"}`, "novelty"},
		{ollamaPath, `"tools": [{"function": {"name": "f"}, "parameters": {"type": "object"}}]`, "parameters"},
		{ollamaPath, `"options": {"novelty": 1}`, "novelty"},
		{responsesPath, `"reasoning": {"novelty": 1}`, "novelty"},
		{chatPath, `"enable_thinkng": false`, "did you mean enable_thinking"},
		{chatPath, `"maxTokens": 5`, "did you mean max_tokens"},
		{chatPath, `"add_generation_prompt": false`, "add_generation_prompt"},
		{chatPath, `"novelty": false`, "novelty"},
		{chatPath, `"messages": [{"role": "user", "content": "a", "reasoning_details": [{"novelty": "b"}]}]`, "novelty"},
		{chatPath, `"add_bos_token": false`, "add_bos_token"},
		{chatPath, `"include_reasoning": false`, "include_reasoning"},
		{chatPath, `"cache_type_k": "q4_0"`, "cache_type_k"},
		{ollamaPath, `"options": {"kv_cache_type": "q4_0"}`, "kv_cache_type"},
		{chatPath, `"cached_content": "a"`, "cached_content"},
		{chatPath, `"conversation_id": "a"`, "conversation_id"},
		{chatPath, `"stream_options": {"novelty": true}`, "novelty"},
		{chatPath, `"tools": [{"type": "function", "function": {"name": "f", "novelty": true}}]`, "novelty"},
		{chatPath, `"tools": [{"type": "function", "novelty": 1, "function": {"name": "f"}}]`, "novelty"},
		{chatPath, `"messages": [{"role": "user", "content": "a", "novelty": "b"}]`, "novelty"},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "text", "text": "a", "novelty": 1}]}]`, "novelty"},
		{responsesPath, `"input": [{"role": "user", "content": "a", "novelty": 1}]`, "novelty"},
		{responsesPath, `"tools": [{"type": "function", "name": "f"}, {"type": "web_search"}]`, "web_search"},
		{"/infill", `"messages": null, "samplers": ["top_p", "top_k"]`, "samplers"},
	} {
		if w := postFields(handler(says(nil)), test.path, test.fields); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), test.want) {
			t.Errorf("%s %s: got %d %s", test.path, test.fields, w.Code, w.Body)
		}
	}
}

func TestContentUnderAWrongNameIsNotTakenForANote(t *testing.T) {
	const message, function = `"messages": [{"role": "user", %q: "a"}]`, `"tools": [{"type": "function", "function": {"name": "f", %q: {"a": 1}}}]`
	for _, test := range []struct{ path, fields, names string }{
		{chatPath, message, "message prompt value body image_url input_audio video video_url file document documents experimental_attachments"},
		{ollamaPath, message, "message prompt"},
		{chatPath, `"messages": [{"role": "user", "content": [{"type": "text", "text": "a", %q: "b"}]}]`, "value image_url"},
		{chatPath, `"messages": [{"role": "tool", "tool_call_id": "1", %q: "a"}]`, "result response"},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1", %q: "a"}]}]`, "result"},
		{responsesPath, `"input": [{"type": "function_call_output", "call_id": "1", %q: "a"}]`, "result"},
		{chatPath, function, "params properties novelty"},
		{chatPath, message, "novelty"},
		{ollamaPath, message, "novelty"},
		{messagesPath, message, "novelty"},
		{chatPath, `"messages": [{"role": "user", "content": [{"type": "text", %q: "a"}]}]`, "novelty"},
		{chatPath, `"messages": [{"role": "tool", "content": null, %q: "42"}]`, "novelty"},
		{messagesPath, `"messages": [{"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1", %q: ["a"]}]}]`, "novelty"},
		{messagesPath, `"tools": [{"name": "f", %q: {"a": 1}}]`, "novelty"},
		{responsesPath, `"input": [{"type": "function_call_output", "call_id": "1", %q: "a"}]`, "novelty"},
		{ollamaPath, function, "novelty"},
	} {
		for name := range strings.FieldsSeq(test.names) {
			fields := fmt.Sprintf(test.fields, name)
			if w := postFields(handler(says(nil)), test.path, fields); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), name) {
				t.Errorf("%s %s: got %d", test.path, fields, w.Code)
			}
		}
	}
}

func TestWhatClientsSendWithNoContentIsAccepted(t *testing.T) {
	const user = `{"role": "user", "content": "a"}`
	for _, test := range [][2]string{
		{chatPath, `"messages": [{"role": "assistant", "content": null, "refusal": "No."}, ` + user + `]`},
		{messagesPath, `"messages": [{"role": "assistant", "content": [{"type": "redacted_thinking", "data": "a"}]}, ` + user + `]`},
		{responsesPath, `"input": [{"type": "reasoning", "status": "completed", "encrypted_content": "a"}, ` + user + `]`},
	} {
		if w := postFields(handler(says(nil)), test[0], test[1]); w.Code != http.StatusOK {
			t.Errorf("%s: got %d %s", test, w.Code, w.Body)
		}
	}
}

func TestReferencesCannotMakeARequestLargerThanItsLimit(t *testing.T) {
	h := handler(says(nil, strings.Repeat("x", 1<<17)))
	id := messageID(postFields(h, responsesPath, `"input": "hello"`))
	for references, want := range map[int]int{2: http.StatusOK, 129: http.StatusRequestEntityTooLarge} {
		input := strings.Repeat(fmt.Sprintf(`{"type": "item_reference", "id": %q}, `, id), references)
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

func messageID(w *httptest.ResponseRecorder) string {
	return regexp.MustCompile(`msg_\w+`).FindString(w.Body.String())
}

func TestAReferenceReachesOnlyWhatKestrelHasNamed(t *testing.T) {
	var got engine.Request
	h := handler(chatFunc(func(_ context.Context, req engine.Request, out chatter.Callbacks) error {
		got = req
		return out.Piece(engine.Piece{Content: "the reply"})
	}))
	refer := func(id string) int {
		return postFields(h, responsesPath, `"input": [{"type": "item_reference", "id": "`+id+`"}, {"role": "user", "content": "Go on."}]`).Code
	}
	id := messageID(postFields(h, responsesPath, `"input": [{"id": "1", "role": "user", "content": "a secret"}]`))
	if code := refer("1"); code != http.StatusNotFound {
		t.Errorf("an id that another client had chosen got %d, and the engine %+v", code, got.Messages)
	}
	postFields(h, responsesPath, `"input": [{"id": "`+id+`", "role": "user", "content": "a forgery"}]`)
	// An item lasts for as long as its conversation goes on referring to it.
	for range 100 {
		if code := refer(id); code != http.StatusOK || got.Messages[0].Content != "the reply" {
			t.Fatalf("got %d, and the engine %+v", code, got.Messages)
		}
	}
}

func TestAReplyThatWasStreamedInPartsComesBackAsItWas(t *testing.T) {
	const (
		user    = `{"role": "user", "content": "a"}`
		thought = `{"type": "thinking", "thinking": "Hm."}, `
	)
	blocks := func(between, last string) string {
		return `"messages": [` + user + `, {"role": "assistant", "content": [{"type": "text", "text": "one"}, ` + between +
			`{"type": "text", "text": "` + last + `"}]}, ` + user + `]`
	}
	for _, test := range []struct{ path, fields, want string }{
		{messagesPath, blocks(thought, `\n\ntwo`), "one\n\ntwo"},
		// Some clients trim each text, and other servers give it no break.
		{messagesPath, blocks(thought, "two"), "one\ntwo"},
		{responsesPath, `"input": [` + user + `, {"role": "assistant", "content": "one"}, {"type": "reasoning", "summary": "Hm."}, ` +
			`{"role": "assistant", "content": "two"}, ` + user + `]`, "one\n\ntwo"},
		// Some clients leave the reasoning out.
		{messagesPath, blocks("", `\n\ntwo`), "one\n\ntwo"},
		{responsesPath, `"input": [` + user + `, {"role": "assistant", "content": "one"}, {"role": "assistant", "content": "\n\ntwo"}, ` + user + `]`, "one\n\ntwo"},
		{messagesPath, blocks("", "two"), "one\ntwo"},
	} {
		var got engine.Request
		h := handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error { got = req; return nil }))
		if w := postFields(h, test.path, test.fields); w.Code != http.StatusOK || got.Messages[1].Content != test.want {
			t.Errorf("%s: got %d %s, and the engine %+v", test.fields, w.Code, w.Body, got.Messages)
		}
	}
}

func TestNumCtxLimitsTheConversation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "model.gguf")
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 16
	spec.SliceBytes = 2000
	spec.DenseBytes = 4000
	if err := synth.Generate(path, spec); err != nil {
		t.Fatal(err)
	}
	file, err := synth.OpenFile(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var result engine.Result
	h := handler(chatFunc(func(ctx context.Context, req engine.Request, out chatter.Callbacks) (err error) {
		result, err = synth.New(file, file, synth.Options{}).Chat(ctx, req, out.Piece)
		return err
	}))
	if w := postFields(h, ollamaPath, `"options": {"num_ctx": 1}`); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "num_ctx") {
		t.Errorf("a prompt that fills the context got %d %.200s", w.Code, w.Body)
	}
	if postFields(h, ollamaPath, `"options": {"num_ctx": 3}`); result.ReplyTokens != 2 || result.Finish != engine.FinishLength {
		t.Errorf("with room for two tokens, the result is %+v", result)
	}
	for _, roomy := range []string{"-1", "0", "8192", "8192.0"} {
		if w := postFields(h, ollamaPath, `"options": {"num_ctx": `+roomy+`}`); w.Code != http.StatusOK || result.Finish != engine.FinishStop {
			t.Errorf("%s got %d, and the result %+v", roomy, w.Code, result)
		}
	}
}

func TestACallKeepsTheIDThatItsChatterHasRecorded(t *testing.T) {
	h := handler(chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
		return out.Piece(engine.Piece{Call: &engine.Call{ID: "call_recorded", Name: "f", Arguments: "{}"}})
	}))
	for _, path := range []string{chatPath, responsesPath, messagesPath, ollamaPath} {
		if w := postFields(h, path, `"stream": true`); !strings.Contains(w.Body.String(), "call_recorded") {
			t.Errorf("%s gave %s", path, w.Body)
		}
	}
}

func TestAReferenceNeedsNoType(t *testing.T) {
	var got engine.Request
	h := handler(chatFunc(func(_ context.Context, req engine.Request, out chatter.Callbacks) error {
		got = req
		return out.Piece(engine.Piece{Content: "the reply"})
	}))
	id := messageID(postFields(h, responsesPath, `"stream": false`))
	w := postFields(h, responsesPath, `"input": [{"id": "`+id+`"}, {"role": "user", "content": "Go on."}]`)
	if w.Code != http.StatusOK || got.Messages[0].Content != "the reply" {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
	if w := postFields(h, responsesPath, `"input": [{"id": "`+id+`", "content": "no role"}]`); w.Code != http.StatusBadRequest {
		t.Errorf("a message with no role got %d %s", w.Code, w.Body)
	}
}

func TestOllamasWholeNumbersMayHaveADecimalPoint(t *testing.T) {
	var got engine.Request
	h := handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error {
		got = req
		return nil
	}))
	w := postFields(h, ollamaPath, `"options": {"num_predict": 5.0, "seed": 9007199254740993.0, "top_k": 40.00, "repeat_last_n": -1.0, "top_p": 1.0}`)
	s := got.Sampling
	if got.MaxTokens != 5 || s.Seed != 9007199254740993 || s.TopK.Value != 40 || s.RepeatLastN.Value != -1 || s.TopP.Value != 1 {
		t.Errorf("got %d %s, and the engine %+v", w.Code, w.Body, got)
	}
	if w := postFields(h, ollamaPath, `"options": {"top_k": 0.5}`); w.Code != http.StatusBadRequest {
		t.Errorf("a fraction got %d %s", w.Code, w.Body)
	}
}

func TestAnUnknownPathUnderMessagesGetsAnthropicsError(t *testing.T) {
	w := postFields(handler(says(nil)), messagesPath+"/batches", `"stream": false`)
	if w.Code != http.StatusNotFound || !strings.Contains(w.Body.String(), `"type":"not_found_error"`) {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

func TestReasoningHasWhatClientsNeedToSendItBack(t *testing.T) {
	h := handler(chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
		return errors.Join(out.Piece(engine.Piece{Reasoning: "Hm."}), out.Piece(engine.Piece{Content: "Yes."}))
	}))
	stream := postFields(h, messagesPath, `"stream": true`).Body.String()
	thinking, rest, _ := strings.Cut(stream, "content_block_stop")
	if !strings.Contains(thinking, `"signature_delta"`) || strings.Contains(rest, "signature") {
		t.Errorf("Anthropic's stream is %s", stream)
	}
	for fields, want := range map[string]bool{
		`"include": ["reasoning.encrypted_content"]`:                 true,
		`"include": ["reasoning.encrypted_content"], "stream": true`: true,
		`"include": null`: false,
	} {
		w := postFields(h, responsesPath, fields)
		if w.Code != http.StatusOK || strings.Contains(w.Body.String(), `"encrypted_content"`) != want {
			t.Errorf("%s: got %d %s", fields, w.Code, w.Body)
		}
	}
}

func TestOllamasCallsAreNumbered(t *testing.T) {
	h := handler(chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
		call := func() error { return out.Piece(engine.Piece{Call: &engine.Call{Name: "f", Arguments: "{}"}}) }
		return errors.Join(call(), call())
	}))
	for _, fields := range []string{`"stream": true`, `"stream": false`} {
		body := postFields(h, ollamaPath, fields).Body.String()
		if got := strings.Join(regexp.MustCompile(`"index":\d+`).FindAllString(body, -1), " "); got != `"index":0 "index":1` {
			t.Errorf("with %s, got %s", fields, body)
		}
	}
}

func TestAConversationByOllamasContextIsRefusedAndNotForgotten(t *testing.T) {
	generate := func(fields string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		body := strings.NewReader(`{"model": "big", "prompt": "hello", ` + fields + "}")
		handler(says(nil, "Hello.")).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/api/generate", body))
		return w
	}
	for _, fields := range []string{`"stream": true`, `"stream": false`} {
		contexts := regexp.MustCompile(`"context":\[[^]]*\]`).FindAllString(generate(fields).Body.String(), -1)
		if len(contexts) != 1 {
			t.Fatalf("with %s, the answer has the contexts %q", fields, contexts)
		}
		if w := generate(contexts[0]); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "context") {
			t.Errorf("the next turn got %d %s", w.Code, w.Body)
		}
	}
}

func TestAResponseIsNotGivenWithoutTheLogProbabilitiesThatItAsksFor(t *testing.T) {
	w := postFields(handler(says(nil, "Yes.")), responsesPath, `"include": ["message.output_text.logprobs"]`)
	if w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "include") {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
