package phases

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// chat needs 2, 3 and 1 s of its downlink in its three phases of weights, and computes for 1 and 4 s in the last two.
func chat(beganS, lateInReplyS float64) Chat {
	return Chat{
		Node:  &plan.Node{Link: plan.Link{DownMbit: 8}, NAT: scenario.Open, Chat: &plan.Chat{Turns: []plan.Turn{{ReplyTokens: 4}}}},
		Model: &scenario.Model{SliceMB: 1, DenseMB: 2, TokenMs: 1000},
		Need: plan.Need{
			{Layer: plan.DenseLayer, Slices: []int{0, 1}}, {Layer: 0, Slices: []int{0, 1, 2}}, {Pass: 2, Layer: 0, Slices: []int{3}},
		},
		BeganS: beganS, EndedS: [Phases]float64{0.5, 2.5, 6.5, 11.5 + lateInReplyS},
		PerfectStallS: 6.25, LostS: map[string]float64{"busy": lateInReplyS},
	}
}

func TestTablesSetTheSlowestChatsApart(t *testing.T) {
	chats := []Chat{chat(7, 30)}
	for range 99 {
		chats = append(chats, chat(100, 0))
	}
	var rows []string
	for line := range strings.Lines(Tables(chats)) {
		rows = append(rows, strings.Join(strings.Fields(line), " "))
	}
	for _, want := range []string{
		"dense took 2.0 2.0 2.0 2.0",
		"reply took 5.0 5.0 5.0 35.0",
		"at least 11.0 11.0 11.0 11.0",
		"reply ended at 111.5 111.5 111.5 111.5",
		"excess, s 0.5 0.5 30.5",
		"in phase join 0.5 0.5 0.5",
		"in phase prompt 0.0 0.0 0.0",
		"in phase reply 0.0 0.0 30.0",
		"for busy 0.0 0.0 30.0",
		"arrived at, s 100.0 100.0 7.0",
	} {
		if !slices.Contains(rows, want) {
			t.Errorf("no row %q in\n%s", want, strings.Join(rows, "\n"))
		}
	}
}

func TestALoneChatIsTheLast(t *testing.T) {
	if got := strings.Join(strings.Fields(Tables([]Chat{chat(0, 1)})), " "); !strings.Contains(got, "excess, s - - 1.5") {
		t.Errorf("the lone chat is not in the last column of %s", got)
	}
}
