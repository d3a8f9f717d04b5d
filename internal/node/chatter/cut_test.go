package chatter_test

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// A conversation whose reply is cut to another version's whole reply is, byte for byte, that other version's conversation.
func TestAfterAReplyIsCutToAnotherVersionsTheAnswerNamesTheVersionThatWroteIt(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	n := s.StartChatter(node.Config{DataDir: t.TempDir()})
	model := s.Model.Name()
	pullWhole(t, n, model)
	oldReplies := make([]string, 64)
	var old string
	for i := range oldReplies {
		oldReplies[i], old = answer(t, n, model, 0, talk(fmt.Sprint("question ", i)))
	}
	newest := replaceModel(t, s, n)

	// Find a question whose replies begin with the same letter, and have the newest version end its reply there.
	var question, oldReply, newReply string
	for i := 0; oldReply == "" || oldReply[0] != newReply[0]; i++ {
		question = fmt.Sprint("question ", i)
		oldReply = oldReplies[i]
		newReply, _ = answer(t, n, newest, 0, talk(question))
	}
	stopped := engine.Request{Messages: talk(question), Stop: []string{newReply[1:]}, MaxTokens: 5}
	if _, err := n.Chat(t.Context(), model, stopped, chatter.Callbacks{Piece: func(engine.Piece) error { return nil }}); err != nil {
		t.Fatal(err)
	}
	if _, got := answer(t, n, model, 0, talk(question, oldReply, "go on")); got != old {
		t.Errorf("the whole reply of %s went on with %s", old, got)
	}

	cut := talk(question, oldReply[:1], "go on")
	reply, named := answer(t, n, model, 0, cut)
	if want, _ := answer(t, n, newest, 0, cut); named != newest || reply != want {
		t.Errorf("got %q from %s, want %q from %s", reply, named, want, newest)
	}
	if _, got := answer(t, n, chatter.Continuing(old), 0, cut); got != old {
		t.Errorf("a conversation that names %s went on with %s", old, got)
	}
}

func TestAConversationKeepsTheVersionThatItsClientHasNamed(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	n := s.StartChatter(node.Config{DataDir: t.TempDir()})
	model := s.Model.Name()
	pullWhole(t, n, model)
	first, old := answer(t, n, model, 0, talk("moved"))
	named, _ := answer(t, n, old, 0, talk("named"))
	newest := replaceModel(t, s, n)
	if _, got := answer(t, n, model, 0, talk("named", named, "go on")); got != old {
		t.Errorf("a conversation that began with %s went on with %s", old, got)
	}
	second, _ := answer(t, n, newest, 0, talk("moved", first, "and you?"))
	if _, got := answer(t, n, model, 0, talk("moved", first, "and you?", second, "go on")); got != newest {
		t.Errorf("a conversation that was moved to %s went back to %s", newest, got)
	}
}
