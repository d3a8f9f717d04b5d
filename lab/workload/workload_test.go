package workload

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// onePlan has one chatter, of a model with two layers of eight experts.
func onePlan(routing scenario.Routing, chat *plan.Chat) *plan.Plan {
	chat.Model = "m"
	model := scenario.Model{Name: "m", Layers: 2, Experts: 8, TopK: 1, SliceMB: 2, DenseMB: 3, Routing: routing}
	return &plan.Plan{
		Scenario: &scenario.Scenario{Scale: 1000, Models: []scenario.Model{model}},
		Nodes:    []plan.Node{{Chat: chat}},
	}
}

func TestATraceIsReadOnFromTurnToTurnAndWraps(t *testing.T) {
	other := scenario.Conversation{{{7}, {7}}}
	mine := scenario.Conversation{{{0}, {1}}, {{2}, {1}}, {{0}, {3}}, {{4}, {3}}, {{0}, {5}}}
	p := onePlan(scenario.Routing{Conversations: []scenario.Conversation{other, mine}}, &plan.Chat{
		Topic: 1, Turns: []plan.Turn{{PromptTokens: 2, ReplyTokens: 1}, {PromptTokens: 1, ReplyTokens: 4}},
	})
	needs, err := Needs(t.Context(), p, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	miss := func(pass, layer int, slices ...int) plan.Miss {
		return plan.Miss{Pass: pass, Layer: layer, Slices: slices}
	}
	want := []plan.Need{
		{miss(0, plan.DenseLayer, 0, 1), miss(0, 0, 0, 2), miss(0, 1, 1), miss(1, 1, 3)},
		{miss(0, 0, 4), miss(1, 1, 5)},
	}
	if !reflect.DeepEqual(needs[0], want) {
		t.Errorf("got %v\nwant %v", needs[0], want)
	}
}

func TestPromptsHaveTheirLengthAndTopic(t *testing.T) {
	p := onePlan(scenario.Routing{Topics: 8}, &plan.Chat{
		Topic: 5, Turns: []plan.Turn{{PromptTokens: 1, PromptSeed: 1}, {PromptTokens: 90, PromptSeed: 2}},
	})
	chat := p.Nodes[0].Chat
	for i, turn := range Turns(p.Scenario, chat) {
		words := len(strings.Fields(turn.Request.Messages[0].Content))
		topic := synth.TopicOf(turn.Request.Messages) % 8
		if words != chat.Turns[i].PromptTokens || topic != 5 {
			t.Errorf("turn %d has %d words on topic %d", i, words, topic)
		}
	}
}

// An empty miss would cost the ideal swarm a round trip, and so flatter the margin.
func TestAModelWithoutDenseWeightsNeedsNone(t *testing.T) {
	p := onePlan(scenario.Routing{Topics: 1}, &plan.Chat{Turns: []plan.Turn{{PromptTokens: 1, ReplyTokens: 1}}})
	p.Scenario.Models[0].DenseMB = 0
	needs, err := Needs(t.Context(), p, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if first := needs[0][0][0]; first.Layer == plan.DenseLayer {
		t.Errorf("the first miss is %+v", first)
	}
}
