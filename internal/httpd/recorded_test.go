package httpd

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

// prompting returns a handler that renders each request as an engine does, and keeps the latest prompt.
func prompting(t *testing.T, prompt *string) http.Handler {
	template, err := dialect.Compile("chatml", nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	return handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error {
		req, err := req.WithoutPictures(engine.NoProjector)
		if err != nil {
			return err
		}
		turn, err := template.Begin(req)
		*prompt = turn.Prompt
		for _, m := range req.Messages {
			*prompt += m.Reasoning // This template does not show it.
		}
		return err
	}))
}

// Each file in testdata/recorded is the last request of a real coding tool, which had been told to look at a picture, and whose
// model had called its tools for reading, patching and finding more tools. Every text has been replaced by "Text N.", and only
// one tool of each form is left.
func TestRecordedRequestsOfCodingToolsReachTheModelWhole(t *testing.T) {
	files, _ := filepath.Glob("testdata/recorded/*.json")
	if len(files) == 0 {
		t.Fatal("there are no recorded requests")
	}
	for _, file := range files {
		var recorded struct {
			Path string
			Body json.RawMessage
		}
		raw, _ := os.ReadFile(file)
		if err := json.Unmarshal(raw, &recorded); err != nil {
			t.Fatal(err)
		}
		var prompt string
		w := httptest.NewRecorder()
		prompting(t, &prompt).ServeHTTP(w, httptest.NewRequest(http.MethodPost, recorded.Path, bytes.NewReader(recorded.Body)))
		if w.Code != http.StatusOK {
			t.Errorf("%s got %d %s", file, w.Code, w.Body)
			continue
		}
		for _, text := range regexp.MustCompile(`Text \d+\.`).FindAllString(string(raw), -1) {
			if !strings.Contains(prompt, text) {
				t.Errorf("%s: the prompt lacks %q", file, text)
			}
		}
		const png = "iVBOR"
		if strings.Contains(prompt, "billing") || strings.Contains(prompt, png) || strings.Contains(prompt, "cannot see") != bytes.Contains(raw, []byte(png)) {
			t.Errorf("%s: the prompt is %s", file, prompt)
		}
	}
}
