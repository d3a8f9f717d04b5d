package httpd

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"image"
	"image/png"
	"maps"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// requestOf returns what reaches the engine of a request.
func requestOf(t *testing.T, path, fields string) (got engine.Request) {
	t.Helper()
	h := handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error { got = req; return nil }))
	if w := postFields(h, path, fields); w.Code != http.StatusOK {
		t.Fatalf("%s %s: got %d %s", path, fields, w.Code, w.Body)
	}
	return got
}

func TestAResultLosesOnlyWhatIsEncoded(t *testing.T) {
	for part, want := range map[string]string{
		`{"type": "resource", "resource": {"text": "data: an event"}}`:                "data: an event",
		`{"type": "json", "json": {"signature": "f(x)"}}`:                             "f(x)",
		`{"type": "json", "json": {"encrypted_content": "by AES"}}`:                   "by AES",
		`{"type": "json", "json": {"cache_control": "no-store"}}`:                     "no-store",
		`{"type": "json", "json": {"id": 1234567890123456789}}`:                       "1234567890123456789",
		`{"type": "json", "json": "a < b"}`:                                           "a < b",
		`{"type": "profile", "name": "Ada"}`:                                          "Ada",
		`{"type": "resource", "resource": {"blob": "SECRET"}}`:                        "cannot see",
		`{"type": "json", "json": {"logos": ["data:image/png;base64,SECRETSECRET"]}}`: "cannot see",
	} {
		if seen := seenBy(t, messagesPath, messages(question, used("1", "f", "["+part+"]"))); !strings.Contains(seen, want) || strings.Contains(seen, "SECRET") {
			t.Errorf("for %s, the engine got %s", part, seen)
		}
	}
}

func TestClearingTellsCallsWithOneIDApart(t *testing.T) {
	fields := messages(question, used("0", "f", `"old"`), used("0", "f", `"new"`)) + `, "context_management": {"edits": [{` +
		`"type": "clear_tool_uses_20250919", "keep": {"type": "tool_uses", "value": 1}, "trigger": {"type": "tool_uses", "value": 1}}]}`
	if seen := seenBy(t, messagesPath, fields); strings.Contains(seen, "old") || !strings.Contains(seen, "new") {
		t.Errorf("the engine got %s", seen)
	}
	for _, stream := range []string{"", `, "stream": true`} {
		if w := postFields(handler(says(nil)), messagesPath, fields+stream); !strings.Contains(w.Body.String(), `"cleared_tool_uses":1`) {
			t.Errorf("the answer is %s", w.Body)
		}
	}
}

// onePixel returns a picture in base64.
func onePixel(t *testing.T) string {
	t.Helper()
	var file bytes.Buffer
	if err := png.Encode(&file, image.NewGray(image.Rect(0, 0, 1, 1))); err != nil {
		t.Fatal(err)
	}
	return base64.StdEncoding.EncodeToString(file.Bytes())
}

func TestASmallRequestCannotGrowPastTheLimits(t *testing.T) {
	many := func(count int, element string) string { return strings.Repeat(element+",", count) + element }
	namespace := func(field string) string {
		return fmt.Sprintf(`[{"type": "namespace", "name": "n", %q: %q, "tools": [%s]}]`, field, strings.Repeat("a", api.MaxRequestBytes/200), many(200, `{"type": "function", "name": "f"}`))
	}
	for name, test := range map[string]struct{ path, fields string }{
		"descriptions": {responsesPath, `"tools": ` + namespace("description")},
		"names":        {chatPath, `"tools": ` + namespace("name")},
		"a choice":     {responsesPath, `"tool_choice": {"type": "allowed_tools", "tools": ` + namespace("name") + "}"},
		"found tools":  {responsesPath, items(`{"type": "tool_search_output", "tools": ` + namespace("name") + "}")},
		"objects":      {ollamaPath, `"tools": [` + many(250_000, "{}") + "]"},
		"pictures":     {ollamaPath, messages(`{"role": "user", "images": [`+many(1024, `"`+onePixel(t)+`"`)+`]}`, question)},
	} {
		if w := postFields(handler(says(nil)), test.path, test.fields); w.Code != http.StatusRequestEntityTooLarge {
			t.Errorf("%s: got %d %.200s", name, w.Code, w.Body)
		}
	}
}

func TestNoSettingPassesForEmptyOrForBookkeeping(t *testing.T) {
	for _, field := range []string{
		`"json_schema": {}`, `"guided_json": {}`, `"search_parameters": {}`, `"samplers": []`, `"cache_id": "a"`, `"kv_cache_precision": "u4"`,
		`"cache_4bit": true`, `"metadata_filter": "a"`, `"crop_region": "a"`,
	} {
		if w := postFields(handler(says(nil)), chatPath, field); w.Code != http.StatusBadRequest {
			t.Errorf("%s: got %d %s", field, w.Code, w.Body)
		}
	}
	requestOf(t, chatPath, `"logit_bias": {}, "extra_body": {}, "metadata": {}, "cache_prompt": true, "functions": []`)
	requestOf(t, chatPath, messages(`{"role": "user", "content": "a", "copilot_cache_control": {"type": "ephemeral"}, "response_metadata": {"a": 1}, "function_call": {}}`))
	dated := `"tools": [{"type": "custom", "name": "f", "format": {"type": "grammar", "syntax": "regex", "definition": "a|b"}}]`
	if tool := requestOf(t, responsesPath, dated).Tools[0]; !tool.Strict || !strings.Contains(string(tool.Parameters), `"^(?:a|b)$"`) {
		t.Errorf("the tool's parameters are %s", tool.Parameters)
	}
}

func TestOnlyAToolFromTheConversationReplacesItsNamesake(t *testing.T) {
	const two = `"tools": [{"type": "function", "function": {"name": "f", "description": "A."}}, {"type": "function", "function": {"name": "f"}}]`
	for path, fields := range map[string]string{
		chatPath: two, messagesPath: `"tools": [{"name": "f", "description": "A."}, {"name": "f"}]`,
		responsesPath: `"tools": [{"type": "function", "name": "a__f"}, {"type": "namespace", "name": "a", "tools": [{"type": "function", "name": "f"}]}]`,
	} {
		if w := postFields(handler(says(nil)), path, fields); w.Code != http.StatusBadRequest {
			t.Errorf("%s: got %d %s", fields, w.Code, w.Body)
		}
	}
	requestOf(t, messagesPath, `"tools": [{"name": "f", "input_schema": {"type": "object", "title": "F"}}, {"name": "f", "input_schema": {"title": "F", "type": "object"}}]`)
	added := items(`{"type": "additional_tools", "tools": [{"type": "function", "name": "f", "description": "New."}]}`, question)
	if got := requestOf(t, responsesPath, added+`, "tools": [{"type": "function", "name": "f"}]`).Tools; len(got) != 1 || got[0].Description != "New." {
		t.Errorf("got %+v", got)
	}
}

func TestTheAssistantsPictureReachesTheEngine(t *testing.T) {
	shown := from("assistant", `{"type": "input_image", "image_url": "data:image/png;base64,`+onePixel(t)+`"}`)
	if got := requestOf(t, responsesPath, items(question, shown, question)).Messages[1]; len(got.Pictures) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAChatTemplatesVariablesReachTheEngine(t *testing.T) {
	got := requestOf(t, chatPath, `"chat_template_kwargs": {"enable_thinking": true, "preserve_thinking": true, "clear_thinking": false, "mode": "a", "none": null}`)
	if want := map[string]string{"preserve_thinking": "true", "clear_thinking": "false", "mode": `"a"`}; !maps.Equal(got.Variables, want) || got.Effort != engine.EffortOn {
		t.Errorf("got %v and the level %q", got.Variables, got.Effort)
	}
	for _, name := range []string{"bos_token", "messages", "enable_thinkng"} {
		if w := postFields(handler(says(nil)), chatPath, `"chat_template_kwargs": {"`+name+`": "a"}`); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), name) {
			t.Errorf("%s: got %d %s", name, w.Code, w.Body)
		}
	}
}

func TestAnEditorMaySayWhenItGatheredAFile(t *testing.T) {
	got := requestOf(t, "/infill", `"messages": null, "input_extra": [{"text": "a", "filename": "b", "time": [1, 2]}]`)
	if len(got.Gap.Others) != 1 || got.Gap.Others[0] != (engine.File{Name: "b", Text: "a"}) {
		t.Errorf("got %+v", got.Gap)
	}
}

// reasoner is a Backend whose models reason.
type reasoner struct{ chatFunc }

func (r reasoner) List(ctx context.Context) ([]inventory.Model, error) {
	models, err := r.chatFunc.List(ctx)
	models[0].Facts.Reasons = true
	return models, err
}

func TestAWaitLeavesNoEmptyBlockOfText(t *testing.T) {
	for _, fields := range []string{`"output_config": {"format": {"type": "json_schema", "schema": {}}}`, `"tools": [{"name": "f"}]`, `"max_tokens": 9`} {
		synctest.Test(t, func(t *testing.T) {
			w := postFields(handler(reasoner{func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
				time.Sleep(api.KeepAliveInterval + time.Second)
				return errors.Join(out.Piece(engine.Piece{Reasoning: "Hm."}), out.Piece(engine.Piece{Content: "{}"}))
			}}), messagesPath, `"stream": true, `+fields)
			if body := w.Body.String(); !strings.Contains(body, "ping") || strings.Count(body, `"type":"text"`) != 1 {
				t.Errorf("%s: got %s", fields, body)
			}
		})
	}
}

func TestAWaitAddsNoReasoningToAModelThatHasNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := postFields(handler(chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
			time.Sleep(api.KeepAliveInterval + time.Second)
			return out.Piece(engine.Piece{Content: "Hello."})
		})), messagesPath, `"stream": true, "tools": [{"name": "f"}]`)
		if body := w.Body.String(); !strings.Contains(body, "ping") || strings.Contains(body, "thinking") {
			t.Errorf("got %s", body)
		}
	})
}
