package httpd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

func TestEveryAnswerNamesItsVersion(t *testing.T) {
	const messages = `"messages": [{"role": "user", "content": "hi"}]`
	requests := map[string]string{
		"/v1/chat/completions": messages,
		"/v1/completions":      `"prompt": "hi"`,
		"/v1/responses":        `"input": "hi"`,
		"/v1/messages":         messages + `, "max_tokens": 9`,
		"/api/chat":            messages,
		"/api/generate":        `"prompt": "hi"`,
	}
	listed := chatter.Version{Ref: "big@12ab", Confirmed: true}
	replaced := chatter.Version{Ref: "big@12ab", Retired: inventory.Replaced}
	const saysReplaced = `"kestrel":{"version":"big@12ab","retired":"replaced","confirmed":false}`
	cases := map[string]struct {
		version chatter.Version
		wait    time.Duration
		header  string
		words   []string
	}{
		"listed":            {listed, 0, "big@12ab", []string{`"model":"big"`, `"kestrel":{"version":"big@12ab","confirmed":true}`}},
		"replaced":          {replaced, 0, "big@12ab", []string{`"model":"big@12ab"`, saysReplaced}},
		"after a long wait": {replaced, time.Hour, "", []string{saysReplaced}},
	}
	for name, c := range cases {
		backend := chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
			time.Sleep(c.wait)
			out.Version(c.version)
			return out.Piece(engine.Piece{Content: "hello"})
		})
		for path, fields := range requests {
			for _, stream := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					body := fmt.Sprintf(`{"model": "big", "stream": %v, %s}`, stream, fields)
					w := httptest.NewRecorder()
					handler(backend).ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
					if got := w.Result().Header.Get("Kestrel-Version"); got != c.header {
						t.Errorf("%s, %s %s: the header is %q", name, path, body, got)
					}
					for _, word := range c.words {
						if !strings.Contains(w.Body.String(), word) {
							t.Errorf("%s, %s %s: no %s in %.500s", name, path, body, word, w.Body)
						}
					}
				})
			}
		}
	}
}

// versioned is a Backend with two versions of one model. It records what is pulled.
type versioned struct {
	api.Backend
	fakeChatter
	pulled string
}

func (*versioned) List(context.Context) ([]inventory.Model, error) {
	big := catalog.Model{Name: "big"}
	return []inventory.Model{{Model: big, Version: "new"}, {Model: big, Version: "old", Retired: inventory.Replaced}}, nil
}

func (v *versioned) Chatter() (api.Chatter, error) { return v, nil }

func (*versioned) Show(context.Context, string) (inventory.Model, error) {
	return inventory.Model{Model: catalog.Model{Name: "big"}}, nil
}

func (v *versioned) Pull(_ context.Context, model string, _ bool) (inventory.Model, error) {
	v.pulled = model
	return inventory.Model{}, nil
}

func TestAVersionCanBeDescribedAndPulled(t *testing.T) {
	backend := new(versioned)
	for path, body := range map[string]string{"/api/show": `{"model": "big@old"}`, "/api/pull": `{"model": "big@old", "stream": false}`} {
		w := httptest.NewRecorder()
		handler(backend).ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
		if w.Code != http.StatusOK {
			t.Errorf("%s: %d %s", path, w.Code, w.Body)
		}
	}
	if backend.pulled != "big@old" {
		t.Errorf("it pulled %q", backend.pulled)
	}
}

func TestAModelIsFoundByEitherNameOfItsVersion(t *testing.T) {
	for _, name := range []string{"big@old", "big~old"} {
		if m, err := api.Find(t.Context(), new(versioned), name); err != nil || m.Version != "old" {
			t.Errorf("%s: got %+v and %v", name, m, err)
		}
	}
}

func TestAStreamThatFailsAfterALongWaitNamesItsVersion(t *testing.T) {
	backend := chatFunc(func(_ context.Context, _ engine.Request, out chatter.Callbacks) error {
		time.Sleep(time.Minute)
		out.Version(chatter.Version{Ref: "big@12ab"})
		return errors.Join(out.Piece(engine.Piece{Content: "so far"}), errNoHolder)
	})
	for _, path := range []string{chatPath, responsesPath, messagesPath, ollamaPath} {
		synctest.Test(t, func(t *testing.T) {
			var last string
			for line := range strings.Lines(postFields(handler(backend), path, `"stream": true`).Body.String()) {
				if strings.Contains(line, "so far") {
					last = line
				}
			}
			if !strings.Contains(last, `"kestrel":{"version":"big@12ab"`) {
				t.Errorf("%s: the last event with content is %s", path, last)
			}
		})
	}
}
