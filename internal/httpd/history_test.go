package httpd

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

const (
	question = `{"role": "user", "content": "Well?"}`
	picture  = `{"type": "image", "source": {"type": "base64", "data": "SECRET"}}`
)

func messages(list ...string) string { return `"messages": [` + strings.Join(list, ", ") + "]" }
func items(list ...string) string    { return `"input": [` + strings.Join(list, ", ") + "]" }

func from(role string, parts ...string) string {
	return fmt.Sprintf(`{"role": %q, "content": [%s]}`, role, strings.Join(parts, ", "))
}

// used returns Anthropic's two messages for a call and its result.
func used(id, tool, result string) string {
	return from("assistant", fmt.Sprintf(`{"type": "thinking", "thinking": "thought %[1]s"}, {"type": "tool_use", "id": %[1]q, "name": %q, "input": {"of": "input %[1]s"}}`, id, tool)) +
		", " + from("user", fmt.Sprintf(`{"type": "tool_result", "tool_use_id": %q, "content": %s}`, id, result))
}

func TestNothingInAHistoryEndsAConversation(t *testing.T) {
	const unseen = "cannot see"
	call := func(arguments string) string {
		return `{"role": "assistant", "tool_calls": [{"id": "1", "function": {"name": "f", "arguments": ` + arguments + `}}]}, {"role": "tool", "tool_call_id": "1", "content": "ok"}`
	}
	for _, test := range []struct{ path, fields, want string }{
		{messagesPath, messages(question, used("1", "f", "["+picture+"]")), unseen},
		{messagesPath, messages(from("user", picture), question), unseen},
		{messagesPath, messages(question, used("1", "f", `[{"type": "document", "source": {"type": "base64", "data": "SECRET"}}]`)), unseen},
		{messagesPath, messages(question, used("1", "f", `[{"type": "tool_reference", "tool_name": "grep"}]`)), "grep is available"},
		{messagesPath, messages(question, used("1", "f", `[{"type": "browser_state", "tabs": ["Kestrels"]}]`)), "Kestrels"},
		{messagesPath, messages(from("user", `{"type": "document", "title": "Birds", "source": {"type": "text", "media_type": "text/plain", "data": "They hover."}}`)), "Birds\nThey hover."},
		{messagesPath, messages(from("user", `{"type": "search_result", "source": "a.example", "content": [{"type": "text", "text": "They hover."}]}`)), "a.example\nThey hover."},
		{messagesPath, messages(question, from("assistant", `{"type": "web_search_tool_result", "content": [{"title": "Kestrels", "encrypted_content": "SECRET"}]}`), question), "Kestrels"},
		{messagesPath, messages(question, `{"role": "system", "content": "SECRET", "clear_at": "next_user_message"}`, question,
			`{"role": "system", "content": "Be brief.", "clear_at": "next_user_message"}`), "Be brief."},
		{chatPath, messages(question, call(`"{}"`), from("user", `{"type": "image_url", "image_url": {"url": "data:SECRET"}}`)), unseen},
		{chatPath, messages(from("user", `{"type": "input_audio", "input_audio": {"data": "SECRET"}}`), question), unseen},
		{chatPath, messages(question, from("assistant", `{"type": "refusal", "refusal": "I will not."}`), question), "I will not."},
		{chatPath, messages(question, call(`"{\"path\": \"cut o"`)), "cut o"},
		{chatPath, messages(question, call(`{"path": "whole"}`)), "whole"},
		{chatPath, messages(question, `{"role": "assistant", "tool_calls": [{"id": "1", "type": "custom", "custom": {"name": "f", "input": "a < b"}}]}`, question), "a < b"},
		{responsesPath, items(question, `{"type": "web_search_call", "id": "1", "action": {"query": "kestrels"}}`, question), "kestrels"},
		{responsesPath, items(from("user", `{"type": "input_file", "file_data": "SECRET"}`), question), unseen},
		{ollamaPath, messages(`{"role": "user", "content": "Look.", "images": ["SECRET"]}`, question), unseen},
	} {
		var prompt string
		w := postFields(prompting(t, &prompt), test.path, test.fields)
		if w.Code != http.StatusOK || !strings.Contains(prompt, test.want) || strings.Contains(prompt, "SECRET") {
			t.Errorf("%s %s: got %d %s, and the prompt %q", test.path, test.fields, w.Code, w.Body, prompt)
		}
	}
}

func TestWhatCannotBeHonouredIsRefusedByName(t *testing.T) {
	for _, test := range []struct{ path, fields, want string }{
		{messagesPath, messages(from("user", picture), `{"role": "system", "content": "Be brief."}`), "image"},
		{messagesPath, messages(question, used("1", "f", `"ok"`), `{"role": "assistant", "content": "Done."}`, from("user", picture)), "image"},
		{responsesPath, items(from("user", `{"type": "input_image"}`)), "input_image"},
		{chatPath, messages(from("user", `{"type": "novelty"}`), `{"role": "assistant", "content": ""}`), "novelty"},
		{ollamaPath, messages(`{"role": "user", "content": "Look.", "images": ["a"]}`), "images"},
		{responsesPath, items(`{"type": "compaction", "encrypted_content": "a"}`, question), "compaction"},
		{responsesPath, `"tools": [{"type": "web_search", "external_web_access": true}]`, "web_search"},
		{messagesPath, `"tools": [{"type": "web_search_20250305", "name": "web_search", "max_uses": 8}]`, "web_search_20250305"},
		{messagesPath, `"context_management": {"edits": [{"type": "compact_20260112", "trigger": {"type": "input_tokens", "value": 0}}]}`, "compact_20260112"},
	} {
		if w := postFields(handler(says(nil)), test.path, test.fields); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), test.want) {
			t.Errorf("%s %s: got %d %s", test.path, test.fields, w.Code, w.Body)
		}
	}
}

// seenBy returns what reaches the engine of a request: its level of reasoning, its tools, its forbidden tools, and its messages.
func seenBy(t *testing.T, path, fields string) (seen string) {
	t.Helper()
	w := postFields(handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error {
		seen = "effort=" + string(req.Effort) + ";"
		for _, tool := range req.Tools {
			seen += " +" + tool.Name + tool.Description
		}
		for _, tool := range req.Forbidden {
			seen += " -" + tool.Name
		}
		seen += fmt.Sprint("; ", req.Messages)
		return nil
	})), path, fields)
	if w.Code != http.StatusOK {
		t.Errorf("%s %s: got %d %s", path, fields, w.Code, w.Body)
	}
	return seen
}

func TestNewerFieldsAreHonouredOrChangeNothing(t *testing.T) {
	const (
		plain = "effort=;; [{user hello"
		two   = `"tools": [{"type": "function", "name": "f"}, {"type": "function", "name": "g"}], `
	)
	for _, test := range []struct{ path, fields, want string }{
		{messagesPath, `"diagnostics": {"previous_message_id": "a"}, "inference_geo": "us", "speed": "standard"`, plain},
		{messagesPath, `"system": "x-anthropic-billing-header: cc_version=2.1; cch=1b3d7;"`, plain},
		{messagesPath, `"tools": [{"type": "tool_search_tool_regex_20251119", "name": "search"}]`, plain},
		{messagesPath, `"context_management": {"edits": [{"type": "compact_20260112"}]}`, plain},
		{chatPath, `"prompt_cache_options": {"ttl": "30m"}, "usage": {"include": true}`, plain},
		{responsesPath, `"reasoning": {"mode": "standard"}, "max_tool_calls": 3, "tools": [{"type": "tool_search"}]`, plain},
		{chatPath, `"echo": false, "return_novelty": false, "cache_salt": "a", "promptCacheKey": "b", "x-vendor": 1`, plain},
		{chatPath, `"tools": [{"type": "function", "cache_control": 1, "function": {"name": "f", "disable_novelty": false}}]`, "; +f;"},
		{messagesPath, messages(`{"role": "user", "timestamp": 1, "content": [{"type": "text", "text": "hello", "novelty": []}]}`), plain},
		{responsesPath, items(`{"role": "user", "metadata": 1, "content": [{"type": "input_text", "text": "hello", "_novelty": 1}]}`), plain},
		{ollamaPath, `"shift": true, "truncate": true`, plain},
		{chatPath, messages(`{"role": "system", "content": "x-anthropic-billing-header: cch=1;\nRules."}`, question), "[{system Rules."},
		{chatPath, messages(question, `{"role": "assistant", "reasoning_details": [{"type": "reasoning.text", "text": "Hm, "}, {"data": "a"}, {"summary": "so."}]}`, question), "Hm, so."},
		{chatPath, messages(question, `{"role": "assistant", "thinking_blocks": [{"type": "thinking", "thinking": "Hm, so.", "signature": "a"}]}`, question), "Hm, so."},
		{chatPath, `"reasoning": {"effort": "low"}`, "effort=low;"},
		{chatPath, `"reasoning": {"enabled": false}, "reasoning_effort": "high"`, "effort=none;"},
		{chatPath, `"reasoning": {"max_tokens": 20000}`, "effort=high;"},
		{chatPath, `"thinking": {"type": "enabled"}`, "effort=on;"},
		{chatPath, `"thinking": {"type": "enabled"}, "reasoning_effort": "max"`, "effort=max;"},
		{chatPath, `"enable_thinking": false`, "effort=none;"},
		{messagesPath, messages(question, `{"role": "system", "output_config": {"effort": "low"}}`), "effort=low;"},
		{responsesPath, two + `"tool_choice": {"type": "allowed_tools", "mode": "auto", "tools": [{"type": "function", "name": "g"}]}`, "; +g -f;"},
		{chatPath, two + `"tool_choice": {"type": "allowed_tools", "allowed_tools": {"mode": "auto", "tools": [{"type": "function", "function": {"name": "f"}}]}}`, "; +f -g;"},
		{responsesPath, `"tools": [{"type": "function", "name": "f", "output_schema": {"title": "Bill"}}]`, "Bill"},
		{responsesPath, items(`{"type": "additional_tools", "role": "developer", "tools": [{"type": "function", "name": "f"}]}`, question), "; +f;"},
		{messagesPath, messages(question, from("system", `{"type": "tool_addition", "tool": {"type": "tool_definition", "definition": {"name": "g"}}}`,
			`{"type": "tool_removal", "tool": {"type": "tool_reference", "name": "f"}}`)) + `, "tools": [{"name": "f"}]`, "; +g -f;"},
	} {
		if seen := seenBy(t, test.path, test.fields); !strings.Contains(seen, test.want) {
			t.Errorf("%s %s: the engine got %s", test.path, test.fields, seen)
		}
	}
}

func TestContextManagementShortensTheConversation(t *testing.T) {
	history := messages(question, used("1", "f", `"result 1"`), used("2", "g", `"result 2"`), question, used("3", "f", `"result 3"`))
	const clearing = `"type": "clear_tool_uses_20250919", "keep": {"type": "tool_uses", "value": 1}, "trigger": `
	for edit, want := range map[string]string{
		`"type": "clear_thinking_20251015", "keep": "all"`:                                                         "",
		`"type": "clear_thinking_20251015"`:                                                                        "thought 1, thought 2",
		clearing + `{"type": "tool_uses", "value": 3}`:                                                             "",
		clearing + `{"type": "tool_uses", "value": 2}`:                                                             "result 1, result 2",
		clearing + `{"type": "input_tokens", "value": 9}, "exclude_tools": ["g"], "clear_tool_inputs": true`:       "input 1, result 1",
		clearing + `{"type": "input_tokens", "value": 9}, "clear_at_least": {"type": "input_tokens", "value": 99}`: "",
	} {
		seen := seenBy(t, messagesPath, history+`, "context_management": {"edits": [{`+edit+`}]}`)
		var lost []string
		for n := 1; n <= 3; n++ {
			for _, kind := range []string{"thought", "input", "result"} {
				if text := fmt.Sprint(kind, " ", n); !strings.Contains(seen, text) {
					lost = append(lost, text)
				}
			}
		}
		if got := strings.Join(lost, ", "); got != want {
			t.Errorf("%s dropped %q, want %q", edit, got, want)
		}
	}
}

func TestACallComesBackInTheFormOfItsTool(t *testing.T) {
	h := handler(chatFunc(func(_ context.Context, req engine.Request, out chatter.Callbacks) error {
		return out.Piece(engine.Piece{Call: &engine.Call{ID: "1", Name: req.Tools[0].Name, Arguments: `{"input":"a\nb"}`}})
	}))
	for _, test := range []struct{ path, tool, want string }{
		{chatPath, `"type": "custom", "custom": {"name": "f"}`, `"custom":{"input":"a\nb","name":"f"}`},
		{responsesPath, `"type": "custom", "name": "f"`, `"input":"a\nb","name":"f","status":"completed","type":"custom_tool_call"`},
		{responsesPath, `"type": "tool_search", "execution": "client"`, `{"arguments":{"input":"a\nb"},"call_id":"1","execution":"client"`},
	} {
		for _, stream := range []bool{false, true} {
			if w := postFields(h, test.path, fmt.Sprintf(`"stream": %t, "tools": [{%s}]`, stream, test.tool)); !strings.Contains(w.Body.String(), test.want) {
				t.Errorf("%s %s: got %d %s", test.path, test.tool, w.Code, w.Body)
			}
		}
	}
}

// Clients' libraries drop comments and pings, so those do not count.
func TestAWaitingStreamHasEventsThatReachTheCaller(t *testing.T) {
	for _, test := range []struct{ path, fields, blocks string }{
		{chatPath, "", ""},
		{"/v1/completions", `"messages": null, "prompt": "a", `, ""},
		{responsesPath, "", ""},
		{messagesPath, `"thinking": {"type": "adaptive"}, `, "thinking text tool_use "},
	} {
		synctest.Test(t, func(t *testing.T) {
			waiting := func(wait time.Duration) (events int, blocks string) {
				w := postFields(handler(chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
					for _, p := range []engine.Piece{{Reasoning: "Hm."}, {Content: "So."}, {Call: &engine.Call{Name: "f", Arguments: "{}"}}} {
						time.Sleep(wait)
						out.Piece(p)
					}
					time.Sleep(wait)
					return nil
				})), test.path, test.fields+`"stream": true`)
				for line := range strings.Lines(w.Body.String()) {
					var event struct {
						Type  string
						Block struct{ Type string } `json:"content_block"`
					}
					if json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &event) == nil && event.Type != "ping" {
						events++
					}
					if event.Block.Type != "" {
						blocks += event.Block.Type + " "
					}
				}
				return events, blocks
			}
			prompt, _ := waiting(0)
			slow, blocks := waiting(3*api.KeepAliveInterval + time.Second)
			if slow != prompt+4*3 || blocks != test.blocks {
				t.Errorf("%s has %d events without waits and %d with them, and the blocks %q", test.path, prompt, slow, blocks)
			}
		})
	}
}
