package dialect

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestCallsInAListAreReadExactly(t *testing.T) {
	m := model{llamatest.Template(t, "granite3.1-moe:1b"), special("<|tool_call|>", "<|end_of_text|>")}
	req := engine.Request{Messages: hello, Tools: tools}
	history := engine.Request{Tools: tools, Messages: []engine.Message{
		hello[0], {Role: "assistant", Calls: calls}, {Role: "tool", Content: "written"}, {Role: "tool", Content: "noon"},
	}}
	reply, results, _ := strings.Cut(strings.TrimPrefix(m.begin(t, history).Prompt, m.begin(t, req).Prompt), "<|end_of_text|>")
	list, isAnnounced := strings.CutPrefix(reply, "<|tool_call|>")
	if !isAnnounced || !strings.Contains(results, "tool<|end_of_role|>noon") {
		t.Fatalf("the calls are written as %s, and then come %s", reply, results)
	}
	for _, form := range []string{reply, "<tool_call>" + list, list} {
		m.expect(t, req, form, engine.Message{Calls: calls})
	}
	// The trained model puts the arguments first.
	m.expect(t, req, `<tool_call>[{"arguments": {"text": "a"}, "name": "write"}]`, engine.Message{Calls: writes(1)})
	p := m.begin(t, req).Parser
	if got := parse(p, strings.Replace(reply, "get-time", "erase", 1), 3); !errors.Is(p.Err(), errBrokenCall) {
		t.Errorf("a list whose second tool is unknown gives %+q and %v", got, p.Err())
	}
	m.expectFailure(t, req, list+" is what I would send.", errUnclearCall)
	m.expectContent(t, req, `[1, {"name": "Paris"}]`)
}
