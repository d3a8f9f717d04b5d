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

// askAPI sends a GET if body is empty, and decodes the answer.
func askAPI(t *testing.T, url, body string, answer any) {
	t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, _ := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	raw, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK || json.Unmarshal(raw, answer) != nil {
		t.Fatalf("%s answers %d %s", url, response.StatusCode, raw)
	}
}

func TestAnEditorIsToldTheTruthOfAModelBeforeAnyDownload(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	for name, template := range map[string]string{"plain": "", "thinker": llamatest.Template(t, llamatest.TemplateQwen3)} {
		s.operator.run("publish", "--no-profile", "--name", name, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Template: template}.Write(t))
	}
	s.awaitCatalog()
	m := s.volunteer()
	m.run("preset", "short", "thinker", "--context", "1024")
	url := m.daemon("serve", "--threads", "1").URL

	told := make(map[string]float64)
	for name, reasons := range map[string]bool{"plain": false, "thinker": true, "short": true} {
		var shown struct {
			Capabilities []string
			Details      map[string]any
			Info         map[string]any `json:"model_info"`
		}
		askAPI(t, url+"/api/show", `{"model": "`+name+`"}`, &shown)
		var listed struct {
			ContextLength float64 `json:"context_length"`
		}
		askAPI(t, url+"/v1/models/"+name, "", &listed)
		told[name] = listed.ContextLength
		isDescribed := shown.Info["general.architecture"] == "qwen3moe" && shown.Details["quantization_level"] != "" && shown.Details["parameter_size"] != ""
		if !isDescribed || shown.Info["qwen3moe.context_length"] != told[name] || slices.Contains(shown.Capabilities, "thinking") != reasons {
			t.Errorf("%s is shown as %+v, and listed with a context of %v", name, shown, told[name])
		}
	}
	for _, name := range []string{"plain", "short"} {
		askAPI(t, url+"/api/generate", `{"model": "`+name+`", "prompt": "Hi", "stream": false, "options": {"num_predict": 1}}`, new(any))
		var running struct {
			Models []struct {
				Name          string
				ContextLength float64 `json:"context_length"`
			}
		}
		askAPI(t, url+"/api/ps", "", &running)
		for _, loaded := range running.Models {
			if loaded.ContextLength != told[loaded.Name] || (loaded.Name == "thinker") != (loaded.ContextLength == 1024) {
				t.Errorf("%s was said to have a context of %v, and has %v", loaded.Name, told[loaded.Name], loaded.ContextLength)
			}
		}
		if len(running.Models) == 0 {
			t.Error("no model is loaded")
		}
	}
}

func TestAPresetGivesWhatItsSettingsWould(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	settings := []string{"--system", "Be brief.", "--temperature", "0.7"}
	m.run(append([]string{"preset", "mine", model}, settings...)...)
	chat := func(name string, flags ...string) string {
		return m.run(append([]string{"run", name, prompt, "--max-tokens", "12", "--seed", "3"}, flags...)...)
	}
	want := chat(model, settings...)
	if got := chat("mine"); got != want || got == chat(model) {
		t.Errorf("the preset gives %q, and its settings %q", got, want)
	}
	if own := []string{"--system", "Be long.", "--temperature", "0"}; chat("mine", own...) != chat(model, own...) {
		t.Error("the preset outranks the request")
	}

	url := m.daemon("serve").URL
	var reply struct{ Response string }
	askAPI(t, url+"/api/generate", `{"model": "mine:latest", "prompt": "`+prompt+`", "stream": false, "options": {"num_predict": 12, "seed": 3}}`, &reply)
	if reply.Response != want {
		t.Errorf("through the API, the preset gives %q, want %q", reply.Response, want)
	}

	m.run("preset", model, "other")
	if chat(model, settings...) != want {
		t.Error("a preset hides a model")
	}
	wantWords(t, m.run("preset"), "mine", "Be brief.")
	m.run("preset", "--delete", "mine")
	m.begin("run", "mine", prompt).fail("unknown model")
	m.begin("preset", "bad", model, "--top-p", "2").fail("from 0 to 1")
}
