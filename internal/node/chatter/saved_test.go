package chatter_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAFinishedReplysWeightsAreDurable(t *testing.T) {
	s := nodetest.New(t)
	// A private chatter fetches only what its chats use.
	n := s.StartChatter(node.Config{Private: true})
	request := engine.Request{Messages: []engine.Message{{Role: "user", Content: "hello"}}, MaxTokens: 1}
	out := chatter.Callbacks{Piece: func(engine.Piece) error { return nil }}
	if _, err := n.Chat(t.Context(), s.Model.Name(), request, out); err != nil {
		t.Fatal(err)
	}
	for i := range s.Model.Len() {
		if h := s.Model.Slice(i).Hash; n.Store().Has(h) && !n.Store().Durable(h) {
			t.Errorf("a power cut would lose %s", s.Model.Describe(i))
		}
	}
}
