//go:build unix

package test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestServeOffersLocalFilesWithNoSwarm(t *testing.T) {
	t.Parallel()
	paths := map[string]string{}
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.Mixtral} {
		paths[arch] = llamatest.Model{Arch: arch, Layers: 1, Experts: 2}.Write(t)
	}
	m := newMachine(t)
	m.env = append(m.env, "KESTREL_THREADS=1", "KESTREL_CONTEXT=512")
	url := m.daemon("serve", "--file", paths[llamatest.Qwen3MoE], "--file", paths[llamatest.Mixtral]).URL
	const hello = `", "temperature": 0, "max_tokens": 8, "messages": [{"role": "user", "content": "Hello"}]}`
	for name, path := range paths {
		var answer struct {
			Choices []struct{ Message struct{ Content string } }
		}
		askAPI(t, url+"/v1/chat/completions", `{"model": "`+name+hello, &answer)
		if want := m.run("run", "--file", path, "--max-tokens", "8", "Hello"); answer.Choices[0].Message.Content != want {
			t.Errorf("%s answers %+v, want %q", name, answer, want)
		}
	}

	check(t, os.Rename(paths[llamatest.Qwen3MoE], paths[llamatest.Mixtral]))
	response, err := http.Post(url+"/v1/chat/completions", "application/json", strings.NewReader(`{"model": "`+llamatest.Mixtral+hello))
	check(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a file that has been replaced answers with status %d", response.StatusCode)
	}
}
