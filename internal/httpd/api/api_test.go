package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// chatFunc is a Backend with two models.
type chatFunc func(ctx context.Context, req engine.Request, emit func(engine.Piece) error) error

func (chatFunc) Models(context.Context) ([]string, error) { return []string{"big", "org/small"}, nil }

func (f chatFunc) Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	if model != "big" {
		return engine.Result{}, fmt.Errorf("%w %q", ErrUnknownModel, model)
	}
	result := engine.Result{PromptTokens: 2, ReplyTokens: 3}
	if req.MaxTokens > 0 {
		result.Finish = engine.FinishLength
	}
	return result, f(ctx, req, emit)
}

var errNoHolder = errors.New("model big: no reachable holder for slice 7")

// says emits the pieces, and then returns err.
func says(err error, pieces ...string) chatFunc {
	return func(_ context.Context, _ engine.Request, emit func(engine.Piece) error) error {
		for _, piece := range pieces {
			if err := emit(engine.Piece{Content: piece}); err != nil {
				return err
			}
		}
		return err
	}
}

func officialClient(t *testing.T, backend Backend) *openai.Client {
	server := httptest.NewServer(New(backend))
	t.Cleanup(server.Close)
	return new(openai.NewClient(option.WithBaseURL(server.URL+"/v1"), option.WithAPIKey("secret")))
}

func hello(model string) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{Model: model, Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("hello")}}
}

func streamed(t *testing.T, client *openai.Client, params openai.ChatCompletionNewParams) (*openai.ChatCompletion, error) {
	var all openai.ChatCompletionAccumulator
	stream := client.Chat.Completions.NewStreaming(t.Context(), params)
	for stream.Next() {
		if !all.AddChunk(stream.Current()) {
			t.Errorf("the client rejects %s", stream.Current().RawJSON())
		}
	}
	return &all.ChatCompletion, stream.Err()
}

func whole(t *testing.T, client *openai.Client, params openai.ChatCompletionNewParams) (*openai.ChatCompletion, error) {
	return client.Chat.Completions.New(t.Context(), params)
}

type caller func(*testing.T, *openai.Client, openai.ChatCompletionNewParams) (*openai.ChatCompletion, error)

func bothWays(t *testing.T, test func(t *testing.T, call caller)) {
	t.Run("whole", func(t *testing.T) { test(t, whole) })
	t.Run("streamed", func(t *testing.T) { test(t, streamed) })
}

func TestModels(t *testing.T) {
	client := officialClient(t, says(nil))
	page, err := client.Models.List(t.Context())
	if err != nil || len(page.Data) != 2 || page.Data[1].ID != "org/small" {
		t.Fatalf("got %v, %v", page, err)
	}
	if m, err := client.Models.Get(t.Context(), "org/small"); err != nil || m.ID != "org/small" {
		t.Errorf("got %v, %v", m, err)
	}
	if _, err := client.Models.Get(t.Context(), "other"); err == nil {
		t.Error("found a model that is not there")
	}
}

func TestReply(t *testing.T) {
	bothWays(t, func(t *testing.T, call caller) {
		client := officialClient(t, says(nil, "a kestrel", " \xf0\x9f", "\xa6", "\x85\n\nhovers"))
		for limit, reason := range []string{"stop", "length"} {
			params := hello("big")
			params.MaxCompletionTokens = openai.Int(int64(limit))
			params.StreamOptions.IncludeUsage = openai.Bool(true)
			c, err := call(t, client, params)
			if err != nil {
				t.Fatal(err)
			}
			got := c.Choices[0]
			if got.Message.Content != "a kestrel 🦅\n\nhovers" || got.Message.Role != "assistant" ||
				got.FinishReason != reason || c.Usage.TotalTokens != 5 || c.Model != "big" {
				t.Errorf("got %+v", c)
			}
		}
	})
}

func TestFailuresReachTheClientOnce(t *testing.T) {
	bothWays(t, func(t *testing.T, call caller) {
		for _, pieces := range [][]string{nil, {"half a", " reply"}} {
			calls := make(chan struct{}, 10)
			client := officialClient(t, chatFunc(func(ctx context.Context, req engine.Request, emit func(engine.Piece) error) error {
				calls <- struct{}{}
				return says(errNoHolder, pieces...)(ctx, req, emit)
			}))
			_, err := call(t, client, hello("big"))
			if err == nil || !strings.Contains(detail(err), errNoHolder.Error()) || len(calls) != 1 {
				t.Errorf("after %q: %d calls, error %v", pieces, len(calls), err)
			}
		}
		_, err := call(t, officialClient(t, says(nil)), hello("other"))
		if e, ok := errors.AsType[*openai.Error](err); !ok || e.StatusCode != http.StatusNotFound || e.Code != "model_not_found" {
			t.Errorf("an unknown model gives %v", err)
		}
	})
}

func detail(err error) string {
	if e, ok := errors.AsType[*openai.Error](err); ok {
		return e.Message
	}
	return err.Error()
}

func TestAClientThatLeavesEndsItsChat(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	ended := make(chan struct{})
	client := officialClient(t, chatFunc(func(ctx context.Context, _ engine.Request, _ func(engine.Piece) error) error {
		leave()
		<-ctx.Done()
		close(ended)
		return ctx.Err()
	}))
	client.Chat.Completions.New(ctx, hello("big"))
	<-ended
}

func post(backend Backend, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	New(backend).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/chat/completions", strings.NewReader(body)))
	return w
}

func TestAQuietStreamIsKeptAlive(t *testing.T) {
	var recorded *httptest.ResponseRecorder
	synctest.Test(t, func(*testing.T) {
		recorded = post(chatFunc(func(_ context.Context, _ engine.Request, emit func(engine.Piece) error) error {
			time.Sleep(2*keepAliveInterval + time.Second)
			emit(engine.Piece{Content: "late"})
			time.Sleep(3*keepAliveInterval + time.Second)
			return errNoHolder
		}), `{"model": "big", "stream": true, "messages": [{"role": "user", "content": "hello"}]}`)
		time.Sleep(time.Hour)
	})
	body := recorded.Body.String()
	if before, after, _ := strings.Cut(body, "late"); strings.Count(before, ": working\n\n") != 2 || strings.Count(after, ": working\n\n") != 3 {
		t.Fatalf("got %s", body)
	}

	// The official client must see through the comments.
	replay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", recorded.Header().Get("Content-Type"))
		w.Write([]byte(body))
	}))
	defer replay.Close()
	c, err := streamed(t, new(openai.NewClient(option.WithBaseURL(replay.URL))), hello("big"))
	if err == nil || !strings.Contains(err.Error(), errNoHolder.Error()) || c.Choices[0].Message.Content != "late" {
		t.Errorf("got %+v, %v", c, err)
	}
}

func TestSettingsReachTheEngine(t *testing.T) {
	_, got, err := parseChat([]byte(`{"model": "big", "max_tokens": 9, "temperature": 0.5, "top_p": 0.9, "seed": 4,
		"stop": "END", "user": "ignored", "messages": [{"role": "developer", "content": "be brief"},
		{"role": "assistant", "content": null},
		{"role": "user", "content": [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]}]}`))
	want := engine.Request{
		Messages:  []engine.Message{{Role: "system", Content: "be brief"}, {Role: "assistant"}, {Role: "user", Content: "a\nb"}},
		MaxTokens: 9, Stop: []string{"END"},
		Sampling: engine.Sampling{Recommended: true, Temperature: engine.Given(0.5), TopP: engine.Given(0.9), Seed: 4},
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBadRequestsSayWhatIsWrong(t *testing.T) {
	const start = `{"model": "big", "messages": [{"role": "user", "content": "hello"}], `
	for body, want := range map[string]string{
		``:                          "not a chat request",
		`{"model": "big"}`:          "messages",
		start + `"model": ""}`:      "model is required",
		start + `"max_tokens": -1}`: "negative",
		start + `"temperature": 3}`: "temperature",
		start + `"n": 2}`:           "n must be 1",
		start + `"stop": 7}`:        "not a chat request",
		start + `"messages": [{"role": "tool"}]}`:                                     "role",
		start + `"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}`: "only text",
		strings.Repeat(" ", maxRequestBytes+1):                                        "may have up to",
	} {
		if w := post(says(nil), body); w.Code/100 != 4 || !strings.Contains(w.Body.String(), want) {
			t.Errorf("%.200s: got %d %s", body, w.Code, w.Body)
		}
	}
}

func TestNoParameterIsSilentlyIgnored(t *testing.T) {
	const start = `{"model": "big", "messages": [{"role": "user", "content": "hello"}], `
	for name, field := range map[string]string{
		"frequency_penalty":      `"frequency_penalty": 1`,
		"logit_bias":             `"logit_bias": {"7": -100}`,
		"tools":                  `"tools": [{"type": "function"}]`,
		"response_format":        `"response_format": {"type": "json_object"}`,
		"new_sampler":            `"new_sampler": 3`,
		"messages[0].tool_calls": `"messages": [{"role": "assistant", "tool_calls": [{}]}]`,
	} {
		if w := post(says(nil), start+field+"}"); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), name) {
			t.Errorf("%s: got %d %s", field, w.Code, w.Body)
		}
	}
	const idle = `"frequency_penalty": 0.0, "tools": [], "logit_bias": null, "response_format": {"type": "text"}, "user": "me"}`
	if w := post(says(nil), start+idle); w.Code != http.StatusOK {
		t.Errorf("fields that ask for nothing got %d %s", w.Code, w.Body)
	}
}

func FuzzParseChat(f *testing.F) {
	f.Add([]byte(`{"model": "m", "stop": ["a"], "messages": [{"role": "user", "content": [{"type": "text", "text": "a"}]}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, req, err := parseChat(body); err == nil && (len(req.Messages) == 0 || req.MaxTokens < 0) {
			t.Errorf("accepted %+v", req)
		}
	})
}
