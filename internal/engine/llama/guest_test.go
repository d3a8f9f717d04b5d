package llama_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestOnlyTheOwnersConversationsAreSaved(t *testing.T) {
	t.Parallel()
	s := nodetest.Publish(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 1, Experts: 4}.Write(t), publish.Options{})
	dir := t.TempDir()
	n := s.StartChatter(node.Config{DataDir: dir, Llama: saving(t)})
	savedAfter := func(ctx context.Context, req engine.Request) []string {
		must(n.Chat(ctx, s.Model.Name(), req, chatter.Callbacks{Piece: func(engine.Piece) error { return nil }}))
		return must(filepath.Glob(filepath.Join(dir, "contexts", "*")))
	}
	if files := savedAfter(chatter.AsGuest(t.Context()), brief(letters(1, 400))); len(files) != 0 {
		t.Errorf("a guest's words are in %v", files)
	}
	if files := savedAfter(t.Context(), brief(letters(2, 400))); len(files) != 1 {
		t.Errorf("the owner's conversation left %v", files)
	}
}
