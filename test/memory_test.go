//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestAnOwnerSeesAndFreesTheMemoryOfRealModels(t *testing.T) {
	t.Parallel()
	settings := []string{"KESTREL_THREADS=1", "KESTREL_CACHE_TYPE_K=q8_0", "KESTREL_SAVED_CONTEXTS=100MB"}
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	user := s.volunteer()
	user.env = append(user.env, settings...)
	document := strings.Repeat("Kestrels hover. ", 30) + "Why?"
	want := make(map[string]string)
	for seed, name := range []string{"one:Q4_K_M", "two"} {
		file := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2, Experts: 4, Seed: uint64(seed)}.Write(t)
		want[name] = user.run("run", "--file", file, "--max-tokens", "8", document)
		s.operator.run("publish", file, "--no-profile", "--name", name)
	}
	s.awaitCatalog()
	serve := user.daemon("serve")
	chat := func(typed, name string) {
		t.Helper()
		if got := user.run("run", typed, "--max-tokens", "8", document); got != want[name] {
			t.Errorf("%s gave %q; want %q", typed, got, want[name])
		}
	}
	post := func(path, format string, args ...any) (answer map[string]any) {
		t.Helper()
		resp, err := http.Post(serve.URL+path, "application/json", strings.NewReader(fmt.Sprintf(format, args...)))
		check(t, err)
		defer resp.Body.Close()
		check(t, json.NewDecoder(resp.Body).Decode(&answer))
		if resp.StatusCode != http.StatusOK {
			t.Fatalf("%s gave %v", path, answer)
		}
		return answer
	}
	wantAlive := func(engine int, want bool) {
		t.Helper()
		if alive := syscall.Kill(enginePID(t, serve, engine), 0) == nil; alive != want {
			t.Errorf("engine %d is alive: %v", engine, alive)
		}
	}

	reason := post("/api/generate", `{"model": "two"}`)["done_reason"]
	if loaded := user.run("ps"); reason != "load" || strings.Contains(loaded, "two") {
		t.Errorf("an empty request must load nothing, but it ended with %v, and ps shows:\n%s", reason, loaded)
	}
	chat("one", "one:Q4_K_M")
	chat("two", "two")
	chat("one", "one:Q4_K_M")
	wantWords(t, user.run("ps"), "one:Q4_K_M", "two", "the CPU")
	wantAlive(0, true)
	user.run("stop", "one")
	wantAlive(0, false)
	wantAlive(1, true)
	if answer := post("/api/generate", `{"model": "two:latest", "keep_alive": 0}`); answer["done_reason"] != "unload" {
		t.Errorf("got %v", answer)
	}
	wantAlive(1, false)

	const request = `{"model": "two", "max_tokens": 1, "messages": [{"role": "user", "content": %q}]%s}`
	counted := post("/v1/messages/count_tokens", request, document, "")["input_tokens"]
	if got := fmt.Sprint(post("/tokenize", `{"content": "ab"}`)["tokens"]); !strings.HasSuffix(got, "100 101]") {
		t.Errorf("the tokens of two bytes are %s", got)
	}
	usage := post("/v1/chat/completions", request, document, `, "keep_alive": "0s"`)["usage"].(map[string]any)
	if cached := usage["prompt_tokens_details"].(map[string]any)["cached_tokens"].(float64); usage["prompt_tokens"] != counted || cached < 400 {
		t.Errorf("%v tokens were counted, and the chat after an unload used %v", counted, usage)
	}
	wantAlive(2, false)
	chat("two", "two")
}

func TestARequestsKeepAliveOutranksTheSetting(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	user := s.volunteer()
	user.env = append(user.env, "KESTREL_THREADS=1", "KESTREL_KEEP_ALIVE=0")
	s.operator.run("publish", llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2}.Write(t), "--no-profile", "--name", "small")
	s.awaitCatalog()
	const request = `{"model": "small", "prompt": "Hi", "stream": false, "keep_alive": -1, "options": {"num_predict": 1}}`
	resp, err := http.Post(user.daemon("serve").URL+"/api/generate", "application/json", strings.NewReader(request))
	check(t, err)
	resp.Body.Close()
	wantWords(t, user.run("ps"), "small", "never")
}
