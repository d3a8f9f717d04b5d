//go:build unix

package test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/httpd"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// TestRealClients runs the packages of OpenAI, Anthropic, Ollama, Vercel and LangChain against a chatter in a
// swarm, whose models recite a script in llama.cpp. What no model does on cue comes from a second server.
func TestRealClients(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("clients/node_modules"); err != nil && os.Getenv("CI") == "" {
		t.Skip("the client packages are not installed; make test installs them")
	}
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	for _, m := range []struct{ name, says string }{
		{"answers", "\n\nIt is¦ sunny."},
		{"calls", "<tool_call>¦\n{\"name\": \"weather\", \"arguments\": ¦{\"city\": \"Oslo\"}}\n¦</tool_call>"},
	} {
		s.operator.run("publish", "--no-profile", "--name", m.name, llamatest.Model{
			Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Template: llamatest.Template(t, llamatest.TemplateQwen3),
			Says: "<think>¦\nLet me see.\n¦</think>¦" + m.says, Metadata: gguf.Metadata{{Key: "general.license", Value: "CC0-1.0"}},
		}.Write(t))
	}
	s.awaitCatalog()
	serve := s.volunteer().daemon("serve", "--threads", "1", "--context", "2048", "--api-key", "secret")

	mux := http.NewServeMux()
	httpd.MountAPIs(mux, scripted{})
	other := httptest.NewServer(mux)
	defer other.Close()

	cmd := exec.CommandContext(t.Context(), "node", "--test-reporter=spec", "clients/clients.test.js")
	cmd.Env = append(os.Environ(), "KESTREL_URL="+serve.URL, "SCRIPTED_URL="+other.URL)
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	check(t, err)
	wantWords(t, serve.stderr.String(), "a chat failed", "the context holds")
}

// scripted is a chatter whose models do what their names say.
type scripted struct{ unusedMethods }

// unusedMethods stands for the methods of a chatter that the test never calls.
type unusedMethods interface{ api.Chatter }

func (scripted) List(context.Context) ([]inventory.Model, error) { return nil, nil }
func (s scripted) Chatter() (api.Chatter, error)                 { return s, nil }
func (scripted) ChatFailed(string, error)                        {}

func (scripted) Chat(_ context.Context, model string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	result := engine.Result{PromptTokens: 1, ReplyTokens: 1}
	switch model {
	case "calls", "calls-twice":
		call := engine.Piece{Call: &engine.Call{Name: "weather", Arguments: `{"city": "Oslo"}`}}
		out.Piece(engine.Piece{Reasoning: "Let me see."})
		out.Piece(engine.Piece{Content: "I will look."})
		if model == "calls-twice" {
			out.Piece(call)
		}
		result.Finish = engine.FinishCalls
		return result, out.Piece(call)
	case "breaks":
		out.Piece(engine.Piece{Content: "It is"})
		return result, errors.New("no reachable holder")
	case "pauses":
		out.Piece(engine.Piece{Content: "It is"})
		time.Sleep(api.KeepAliveInterval + time.Second)
		return result, out.Piece(engine.Piece{Content: " sunny."})
	}
	// The model "echoes" says what it was asked, with the fields that a message leaves out of its JSON.
	type message struct {
		Role, Content, Reasoning string
		Calls                    []engine.Call
		Name                     string
		CallID                   string
	}
	seen := struct {
		engine.Request
		Messages []message
	}{Request: req}
	for _, m := range req.Messages {
		seen.Messages = append(seen.Messages, message{m.Role, m.Content, m.Reasoning, m.Calls, m.Name, m.CallID})
	}
	text, _ := json.Marshal(seen)
	return result, out.Piece(engine.Piece{Content: string(text)})
}
