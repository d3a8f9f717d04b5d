package docs

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

// The program and its pages take the cost of a first chat from package estimate, and the documents must agree.
func TestTheDocumentsGiveTheProgramsCostOfAFirstChat(t *testing.T) {
	const modelGB, denseGB = 320, 9
	firstToken := denseGB + (modelGB-denseGB)*estimate.ExpertShare(estimate.PromptTokens, estimate.SparsePicks)
	firstReply := denseGB + (modelGB-denseGB)*estimate.ExpertShare(estimate.ChatTokens, estimate.SparsePicks)
	inTens := func(gb float64) float64 { return 10 * math.Round(gb/10) }
	inThirds := func(gb float64) float64 { return math.Round(3 * gb / modelGB) }
	if inThirds(firstToken) != 1 || inThirds(firstReply) != 2 {
		t.Errorf("%.0f and %.0f GB of 320 are not a third and two thirds", firstToken, firstReply)
	}
	for page, want := range map[string]string{
		"README.md":                  fmt.Sprintf("**%v GB before the reply begins, and %v GB by its end**", inTens(firstToken), inTens(firstReply)),
		"docs/guide/chat.md":         "a third of it before the reply begins, and two thirds by its end",
		"docs/guide/troubleshoot.md": "a third of it before the reply begins, and two thirds by its end",
	} {
		if text, err := os.ReadFile("../../" + page); !strings.Contains(string(text), want) {
			t.Errorf("%s does not say %q (%v)", page, want, err)
		}
	}
}
