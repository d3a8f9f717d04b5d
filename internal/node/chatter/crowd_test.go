package chatter

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A crowdTalk is one of many conversations that share questions, openings and whole exchanges.
type crowdTalk struct {
	version  string
	messages []engine.Message
	// isOwn says of each reply whether it is whole, and no other conversation has it.
	isOwn []bool
	trims bool
}

// answer has the conversation's version answer the messages, and the client keep all, some or none of the reply.
func (c *crowdTalk) answer(f *fingerprints, rng *rand.Rand, asked []engine.Message) {
	question := asked[len(asked)-1]
	text := fmt.Sprint("Sure, here it is for you: ", rng.Uint32())
	isCommon := question.Content == "Hi" || question.Content == "Thanks!"
	if isCommon {
		text = "The usual answer to " + question.Content
	}
	// Most replies are whole. The others never begin, or are stopped while reasoning or later.
	given := []int{-1, 0, rng.IntN(len(text)), rng.IntN(len(text)), len(text), len(text), len(text), len(text)}[rng.IntN(8)]
	kept := max(given, 0)
	if given >= 0 {
		trail := f.newTrail("m", c.version, asked)
		trail.grow(text[:given])
		trail.end(engine.Message{Role: "assistant", Content: text[:given]}, given < len(text))
	}
	if given < len(text) {
		kept = rng.IntN(kept + 1)
	}
	c.messages = append(c.messages, question, engine.Message{Role: "assistant", Content: text[:kept]})
	c.isOwn = append(c.isOwn, !isCommon && kept == len(text))
}

func TestNoConversationThatHasAReplyOfItsOwnChangesVersionInACrowd(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		dir := filepath.Join(t.TempDir(), "replies")
		f := newFingerprints(dir, true, nil)
		listed := "old"
		var talks []*crowdTalk
		for step := range 60 {
			if step == 20 {
				listed = "new"
				if restarts := seed%2 == 0; restarts {
					f = newFingerprints(dir, true, nil)
				}
			}
			at := rng.IntN(len(talks) + 1)
			if at == len(talks) {
				talks = append(talks, &crowdTalk{version: listed, trims: rng.IntN(2) == 0})
			}
			c := talks[at]
			first := 0
			if c.trims {
				first = max(0, len(c.isOwn)-1-rng.IntN(3))
			}
			question := []string{"Hi", "Go on.", "Thanks!", fmt.Sprint("Why ", step)}[rng.IntN(4)]
			asked := append(slices.Clone(c.messages[2*first:]), engine.Message{Role: "user", Content: question})
			if got := f.recognise(clues("m", asked), []string{"new", "old"}); slices.Contains(c.isOwn[first:], true) {
				goesOn := listed
				if got.used != nil {
					goesOn = got.used[0]
				}
				isRefused := listed == "new" && slices.Contains(got.suspects, "old")
				if goesOn != c.version && !isRefused {
					t.Fatalf("with seed %d, the %s version's conversation %+v got %+v", seed, c.version, asked, got)
				}
			}
			c.answer(f, rng, asked)
		}
	}
}
