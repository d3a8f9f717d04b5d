package workload

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/sample"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func TestTheSampleChatsKeepToAScenariosAllowance(t *testing.T) {
	requests := sample.Requests()
	var tokens int
	for _, req := range requests {
		tokens += len(strings.Fields(req.Messages[0].Content)) + req.MaxTokens
	}
	if len(requests) > 6 || tokens > 2000 {
		t.Errorf("there are %d chats of %d tokens in all", len(requests), tokens)
	}
}

func TestAProfileComesOnlyFromConversationsThatNoChatterReplays(t *testing.T) {
	profileOf := func(conversations ...scenario.Conversation) popularity.Profile {
		p := onePlan(scenario.Routing{Conversations: conversations}, &plan.Chat{Topic: 0})
		paths, err := Generate(p, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		profiles, err := Profiles(t.Context(), p, paths)
		if err != nil {
			t.Fatal(err)
		}
		return profiles[0]
	}
	replayed := scenario.Conversation{{{0}, {1}}}
	spare := scenario.Conversation{{{7}, {2}}, {{6}, {2}}}
	if got := profileOf(replayed); got.Exists() {
		t.Errorf("with no conversation to spare, the profile is %v", got)
	}
	want := []uint8{1, 1, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 1, 0, 0, 0, 0, 0}
	if got := profileOf(replayed, spare); got.Chats != 1 || !slices.Equal(got.Uses, want) {
		t.Errorf("got %v, want one chat that used %v", got, want)
	}
}
