package chatter_test

import (
	"context"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAChatThatWaitsForItsManifestIsInProgress(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	s.Tracker.Close()
	s.Seed.Close()
	n := s.StartChatter(node.Config{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var chat sync.WaitGroup
	chat.Go(func() { n.Chat(ctx, s.Model.Name(), engine.Request{Prompt: "hi"}, chatter.Callbacks{}) })
	s.Await("the chat counts", n.IsChatting)
	cancel()
	if chat.Wait(); n.IsChatting() {
		t.Error("a chat that has ended still counts")
	}
}
