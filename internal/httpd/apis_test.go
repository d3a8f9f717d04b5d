package httpd

import (
	"context"
	"encoding/json"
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
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
)

// chatFunc is a Backend with two models.
type chatFunc func(ctx context.Context, req engine.Request, out chatter.Callbacks) error

func (chatFunc) List(context.Context) ([]inventory.Model, error) {
	big := inventory.Model{Model: catalog.Model{Name: "big"}}
	return []inventory.Model{big, {Model: catalog.Model{Name: "org/small"}}, big}, nil
}

func (f chatFunc) Chatter() (api.Chatter, error) { return fakeChatter{chat: f}, nil }
func (chatFunc) ChatFailed(string, error)        {}

type fakeChatter struct {
	api.Chatter
	chat chatFunc
}

func handler(backend api.Backend) http.Handler {
	mux := http.NewServeMux()
	MountAPIs(mux, backend)
	return mux
}

func (c fakeChatter) Chat(ctx context.Context, model string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	if model != "big" {
		return engine.Result{}, fmt.Errorf("%w %q", trackerclient.ErrUnknownModel, model)
	}
	result := engine.Result{PromptTokens: 2, ReplyTokens: 3}
	if req.MaxTokens > 0 {
		result.Finish = engine.FinishLength
	}
	return result, c.chat(ctx, req, out)
}

var errNoHolder = errors.New("model big: no reachable holder for slice 7")

// says returns a chatter that emits the pieces, and then returns err.
func says(err error, pieces ...string) chatFunc {
	return func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
		for _, piece := range pieces {
			if err := out.Piece(engine.Piece{Content: piece}); err != nil {
				return err
			}
		}
		return err
	}
}

func officialClient(t *testing.T, backend api.Backend) *openai.Client {
	server := httptest.NewServer(handler(backend))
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
		client := officialClient(t, says(nil, "a kestrel", " 🦅", "\n\nhovers"))
		for limit, reason := range map[int]string{-1: "stop", 1: "length"} {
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
			client := officialClient(t, chatFunc(func(ctx context.Context, req engine.Request, out chatter.Callbacks) error {
				calls <- struct{}{}
				return says(errNoHolder, pieces...)(ctx, req, out)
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
	client := officialClient(t, chatFunc(func(ctx context.Context, _ engine.Request, _ chatter.Callbacks) error {
		leave()
		<-ctx.Done()
		close(ended)
		return ctx.Err()
	}))
	client.Chat.Completions.New(ctx, hello("big"))
	<-ended
}

func post(backend api.Backend, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	handler(backend).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/chat/completions", strings.NewReader(body)))
	return w
}

func TestAQuietStreamIsKeptAlive(t *testing.T) {
	var recorded *httptest.ResponseRecorder
	synctest.Test(t, func(*testing.T) {
		recorded = post(chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
			time.Sleep(2*api.KeepAliveInterval + time.Second)
			out.Piece(engine.Piece{Content: "late"})
			time.Sleep(3*api.KeepAliveInterval + time.Second)
			return errNoHolder
		}), `{"model": "big", "stream": true, "messages": [{"role": "user", "content": "hello"}]}`)
		time.Sleep(time.Hour)
	})
	body := recorded.Body.String()
	if before, after, _ := strings.Cut(body, "late"); strings.Count(before, ": working\n\n") != 2 || strings.Count(after, ": working\n\n") != 3 {
		t.Fatalf("got %s", body)
	}

	// The official client must ignore the keep-alive comments in the stream.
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

func TestAnAnswerThatIsNotStreamedIsKeptAlive(t *testing.T) {
	const body = `{"model": "big", "stream": false, "messages": [{"role": "user", "content": "hello"}]}`
	after := func(wait time.Duration, err error) chatFunc {
		return func(ctx context.Context, req engine.Request, out chatter.Callbacks) error {
			for range wait / time.Second { // The server drops these pieces, so it must still send keep-alives while they come.
				time.Sleep(time.Second)
				out.Piece(engine.Piece{Content: "x"})
			}
			return err
		}
	}
	for _, path := range []string{"/v1/chat/completions", "/v1/messages", "/api/chat"} {
		synctest.Test(t, func(t *testing.T) {
			serve := func(backend api.Backend) (w *httptest.ResponseRecorder, cut any) {
				defer func() { cut = recover() }()
				w = httptest.NewRecorder()
				handler(backend).ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
				return w, nil
			}
			w, cut := serve(after(time.Hour, nil))
			padding := strings.Repeat(" ", int((time.Hour-api.StatusHold)/api.KeepAliveInterval))
			if cut != nil || !strings.HasPrefix(w.Body.String(), padding) || !json.Valid(w.Body.Bytes()) {
				t.Errorf("%s: a slow reply gives %.500q, %v", path, w.Body, cut)
			}
			if w, _ := serve(after(time.Minute, errNoHolder)); w.Code != http.StatusServiceUnavailable {
				t.Errorf("%s: an early failure has status %d", path, w.Code)
			}
			if w, cut := serve(after(time.Hour, errNoHolder)); cut == nil || !strings.Contains(w.Body.String(), errNoHolder.Error()) {
				t.Errorf("%s: a late failure passes for an answer: %.500q", path, w.Body)
			}
		})
	}
}

func TestSettingsReachTheEngine(t *testing.T) {
	var got engine.Request
	post(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error { got = req; return nil }),
		`{"model": "big", "max_tokens": 9, "temperature": 0.5, "top_p": 0.9, "seed": 4, "frequency_penalty": 1, "logit_bias": {"7": -100},
		"stop": "END", "user": "ignored", "chat_template_kwargs": {"enable_thinking": false},
		"messages": [{"role": "developer", "content": "be brief"}, {"role": "assistant", "content": null},
		{"role": "user", "content": [{"type": "text", "text": "a"}, {"type": "text", "text": "b"}]}]}`)
	want := engine.Request{
		Messages:  []engine.Message{{Role: "system", Content: "be brief"}, {Role: "assistant"}, {Role: "user", Content: "a\nb"}},
		MaxTokens: 9, Stop: []string{"END"}, Effort: engine.EffortNone,
		Sampling: engine.Sampling{
			Recommended: true, Temperature: engine.Given(0.5), TopP: engine.Given(0.9), Seed: 4,
			FrequencyPenalty: engine.Given(1.0), LogitBias: map[int]float64{7: -100},
		},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestANegativeLimitOnTokensIsNone(t *testing.T) {
	got := engine.Request{MaxTokens: 1}
	w := post(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error { got = req; return nil }),
		`{"model": "big", "max_tokens": -1, "messages": [{"role": "user", "content": "hello"}]}`)
	if w.Code/100 != 2 || got.MaxTokens != 0 {
		t.Errorf("got %d %s, and the engine a limit of %d", w.Code, w.Body, got.MaxTokens)
	}
}

func TestBadRequestsSayWhatIsWrong(t *testing.T) {
	const start = `{"model": "big", "messages": [{"role": "user", "content": "hello"}], `
	for body, want := range map[string]string{
		``:                           "not a JSON object",
		`{"model": "big"}`:           "messages",
		start + `"model": ""}`:       "model is required",
		start + `"temperature": -1}`: "temperature",
		start + `"n": 2}`:            "n is not supported",
		start + `"stop": 7}`:         "cannot use",
		start + `"messages": [{"role": "robot"}]}`:                                    "role",
		start + `"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}`: "image_url cannot be used",
		strings.Repeat(" ", 16<<20+1):                                                 "the request is too large",
	} {
		if w := post(says(nil), body); w.Code/100 != 4 || !strings.Contains(w.Body.String(), want) {
			t.Errorf("%.200s: got %d %s", body, w.Code, w.Body)
		}
	}
}

func TestNoParameterIsSilentlyIgnored(t *testing.T) {
	const start = `{"model": "big", "messages": [{"role": "user", "content": "hello"}], `
	for name, field := range map[string]string{
		"top_logprobs": `"top_logprobs": 2`,
		"tools":        `"tools": [{"type": "function"}]`,
		"tool_choice":  `"tool_choice": "required"`,
		"yaml":         `"response_format": {"type": "yaml"}`,
		"new_sampler":  `"new_sampler": 3`,
		"new_switch":   `"chat_template_kwargs": {"new_switch": [true]}`,
		"audio":        `"messages": [{"role": "assistant", "audio": {"id": "7"}}]`,
	} {
		if w := post(says(nil), start+field+"}"); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), name) {
			t.Errorf("%s: got %d %s", field, w.Code, w.Body)
		}
	}
	const idle = `"mirostat": 0.0, "n": 1, "tools": [], "logit_bias": null, "response_format": {"type": "text"}, "user": "me"}`
	if w := post(says(nil), start+idle); w.Code != http.StatusOK {
		t.Errorf("fields that ask for nothing got %d %s", w.Code, w.Body)
	}
}

func FuzzRequests(f *testing.F) {
	f.Add(`{"model": "big", "stop": ["a"], "messages": [{"role": "user", "content": [{"type": "text", "text": "a"}]}]}`)
	f.Add(`{"model": "big", "stream": true, "input": [{"type": "function_call"}], "tool_choice": {"name": "a"}}`)
	f.Add(`{"model": "big", "prompt": "a", "format": "json", "options": {"num_predict": -1}}`)
	f.Fuzz(func(t *testing.T, body string) {
		h := handler(chatFunc(func(_ context.Context, req engine.Request, out chatter.Callbacks) error {
			if len(req.Messages) == 0 && req.Prompt == "" || req.MaxTokens < 0 {
				t.Errorf("accepted %+v", req)
			}
			return out.Piece(engine.Piece{Content: "a"})
		}))
		for _, path := range strings.Fields("/v1/chat/completions /v1/completions /v1/responses /v1/messages /api/chat /api/generate") {
			h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
		}
	})
}
