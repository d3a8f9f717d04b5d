// Package workload turns a plan into synthetic models and chat requests, and
// works out on full local copies what each reply must be and what it needs.
package workload

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Turn is one turn of a chat, ready for an engine.
type Turn struct {
	Request engine.Request
	// Trace holds the experts that each token picks, if the turn replays a recording.
	Trace scenario.Conversation
	// ThinkS is the pause between the end of this turn and the start of the next.
	ThinkS float64
}

// Turns returns all the turns of a chatter.
func Turns(s *scenario.Scenario, c *plan.Chat) []Turn {
	routing := s.Model(c.Model).Routing
	position := 0
	turns := make([]Turn, len(c.Turns))
	for i, t := range c.Turns {
		turns[i] = Turn{Request: engine.Request{MaxTokens: t.ReplyTokens}, ThinkS: t.ThinkS}
		if routing.Conversations == nil {
			turns[i].Request.Messages = prompt(t, c.Topic, routing.Topics)
			continue
		}
		turns[i].Request.Messages = prompt(t, 0, 1)
		recorded := routing.Conversations[c.Topic]
		for range t.PromptTokens + t.ReplyTokens {
			turns[i].Trace = append(turns[i].Trace, recorded[position%len(recorded)])
			position++
		}
	}
	return turns
}

// prompt draws words until the engine takes them to be on the topic, so that
// the same request routes the same way when it is sent through the API.
func prompt(t plan.Turn, topic, topics int) []engine.Message {
	rng := rand.New(rand.NewPCG(t.PromptSeed, 0))
	words := make([]string, t.PromptTokens)
	for {
		for i := range words {
			words[i] = fmt.Sprintf("%x", rng.Uint32())
		}
		messages := []engine.Message{{Role: "user", Content: strings.Join(words, " ")}}
		if synth.TopicOf(messages)%topics == topic {
			return messages
		}
	}
}

// Play runs the turn on an engine, and returns the digest of its reply. It calls wrote for each token, unless that is nil.
func (t Turn) Play(ctx context.Context, e *synth.Engine, wrote func()) (replySHA256 string, err error) {
	script := synth.Script{Topic: synth.TopicOf(t.Request.Messages)}
	if t.Trace != nil {
		script.Trace = func(token, layer int) []int { return t.Trace[token][layer] }
	}
	var reply strings.Builder
	_, err = e.Play(ctx, t.Request, script, func(piece engine.Piece) error {
		reply.WriteString(piece.Content)
		if wrote != nil {
			wrote()
		}
		return nil
	})
	return Digest(reply.String()), err
}

// Digest is the SHA-256 of a reply, in hexadecimal.
func Digest(reply string) string {
	sum := sha256.Sum256([]byte(reply))
	return hex.EncodeToString(sum[:])
}
