package httpd

import (
	"context"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

func TestAResponseThatHasNotEndedNamesItsVersionAndCanBeContinued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		defer close(release)
		server := handler(chatFunc(func(_ context.Context, req engine.Request, out chatter.Callbacks) error {
			if n := len(req.Messages); n > 1 {
				return out.Piece(engine.Piece{Content: "after " + req.Messages[n-2].Content})
			}
			time.Sleep(11 * time.Second)
			out.Version(chatter.Version{Ref: "big@12ab"})
			out.Piece(engine.Piece{Content: "so far"})
			<-release
			return nil
		}))
		post := func(w *httptest.ResponseRecorder, fields string) {
			server.ServeHTTP(w, httptest.NewRequest(http.MethodPost, responsesPath, strings.NewReader(`{"model": "big", `+fields+"}")))
		}
		stream := httptest.NewRecorder()
		go post(stream, `"input": "hi", "stream": true`)
		time.Sleep(12 * time.Second)
		synctest.Wait()
		events := stream.Body.String()
		if !strings.Contains(events, "big@12ab") {
			t.Errorf("no version is in %s", events)
		}
		id := func(prefix string) string { return regexp.MustCompile(`"` + prefix + `_\w+"`).FindString(events) }
		for _, fields := range []string{
			`"input": "no", "previous_response_id": ` + id("resp"),
			`"input": [{"id": ` + id("msg") + `}, {"role": "user", "content": "no"}]`,
		} {
			next := httptest.NewRecorder()
			if post(next, fields); !strings.Contains(next.Body.String(), "after so far") {
				t.Errorf("%s gave %s", fields, next.Body)
			}
		}
	})
}

// slowTokenizer is a Backend that takes two minutes to count tokens.
type slowTokenizer struct {
	api.Backend
	fakeChatter
}

func (s slowTokenizer) Chatter() (api.Chatter, error) { return s, nil }

func (slowTokenizer) Tokenize(context.Context, string, engine.Request) ([]int32, error) {
	time.Sleep(125 * time.Second)
	return []int32{7}, nil
}

func TestCountingTokensGivesSignsOfLife(t *testing.T) {
	for path, fields := range map[string]string{"/v1/messages/count_tokens": `"messages": [{"role": "user", "content": "hi"}]`, "/tokenize": `"content": "hi"`} {
		synctest.Test(t, func(t *testing.T) {
			w := httptest.NewRecorder()
			handler(slowTokenizer{}).ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(`{"model": "big", `+fields+"}")))
			if !strings.HasPrefix(w.Body.String(), "    {") {
				t.Errorf("%s gave %q", path, w.Body)
			}
		})
	}
}
