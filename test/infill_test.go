//go:build unix

package test

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestAGapInCodeIsFilledAsItsMarkersWouldHaveIt(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	for name, tags := range map[string][]string{"talker": nil, "coder": {"<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>", "<|file_sep|>"}} {
		s.operator.run("publish", "--no-profile", "--name", name, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, BPE: true, Tags: tags}.Write(t))
	}
	s.awaitCatalog()
	url := s.volunteer().daemon("serve", "--threads", "1", "--context", "512").URL

	type answer struct {
		Choices           []struct{ Text string }
		Content, Response string
		Usage             struct {
			Prompt int `json:"prompt_tokens"`
		}
	}
	ask := func(path, fields string) (a answer) {
		askAPI(t, url+path, `{"model": "coder", "stream": false, `+fields+"}", &a)
		if a.Choices != nil {
			a.Content = a.Choices[0].Text
		}
		a.Content += a.Response
		return a
	}
	const greedy = `"temperature": 0, "max_tokens": 6, `
	raw := func(prompt string) answer {
		text, _ := json.Marshal(prompt)
		return ask("/v1/completions", greedy+`"prompt": `+string(text))
	}
	want := raw("<|fim_prefix|>def f(<|fim_suffix|>):<|fim_middle|>")
	for path, fields := range map[string]string{
		"/v1/completions": greedy + `"prompt": "def f(", "suffix": "):"`,
		"/infill":         `"temperature": 0, "n_predict": 6, "input_prefix": "def ", "prompt": "f(", "input_suffix": "):", "n_indent": 0`,
		"/api/generate":   `"prompt": "def f(", "suffix": "):", "options": {"temperature": 0, "num_predict": 6}`,
	} {
		if got := ask(path, fields); got.Content != want.Content || want.Content == "" || (got.Response == "" && got.Usage != want.Usage) {
			t.Errorf("%s gives %+v, want %+v", path, got, want)
		}
	}
	want = raw("<|file_sep|>a.py\nimport b\n<|file_sep|>\n<|fim_prefix|><|fim_suffix|>x<|fim_middle|>")
	if got := ask("/infill", greedy+`"input_suffix": "x", "input_extra": [{"filename": "a.py", "text": "import b\n"}]`); got.Content != want.Content || got.Usage != want.Usage {
		t.Errorf("with another file, the gap gets %+v, want %+v", got, want)
	}
	if spelt, plain := ask("/infill", greedy+`"input_suffix": "<|fim_middle|>"`), ask("/infill", greedy+`"input_suffix": "x"`); spelt.Usage.Prompt <= plain.Usage.Prompt {
		t.Error("a marker in the user's code is taken for the token")
	}

	// This is what llama.cpp's plug-ins send.
	var chosen map[string]any
	askAPI(t, url+"/infill", `{"model": "coder", "input_prefix": "def f(", "input_suffix": "):", "n_predict": 6, "n_indent": 4, "top_k": 40, "top_p": 0.9,
		"samplers": ["top_k", "top_p", "infill"], "t_max_prompt_ms": 500, "t_max_predict_ms": 1000, "response_fields": ["content", "timings/prompt_n"]}`, &chosen)
	if chosen["content"] == nil || chosen["timings/prompt_n"] == nil || chosen["usage"] != nil {
		t.Errorf("a plug-in gets %v", chosen)
	}

	for name, fills := range map[string]bool{"coder": true, "talker": false} {
		var shown struct{ Capabilities []string }
		if askAPI(t, url+"/api/show", `{"model": "`+name+`"}`, &shown); slices.Contains(shown.Capabilities, "insert") != fills {
			t.Errorf("%s has the capabilities %v", name, shown.Capabilities)
		}
	}
	response, err := http.Post(url+"/v1/completions", "application/json", strings.NewReader(`{"model": "talker", "prompt": "a", "suffix": "b"}`))
	check(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), "suffix") {
		t.Errorf("a model without markers gives %d %s", response.StatusCode, body)
	}
}
