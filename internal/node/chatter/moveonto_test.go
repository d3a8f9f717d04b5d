package chatter_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// A fine-tune has the size of its base model, and may share most of its weights.
func TestAMoveLeavesAFineTuneOfTheModelAlone(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	for _, state := range []string{"imported", "downloaded but for its start"} {
		t.Run(state, func(t *testing.T) {
			c := s.StartChatter(node.Config{})
			path := filepath.Join(t.TempDir(), "tuned.gguf")
			tuned := must(os.ReadFile(s.File))(t)
			copy(tuned[len(tuned)-1000:], "weights of the user's own")
			if state != "imported" {
				clear(tuned[:len(tuned)/2])
			}
			os.WriteFile(path, tuned, 0o600)
			if state == "imported" {
				must(c.Import(t.Context(), s.Model.Name(), path))(t)
			}
			_, err := c.Move(t.Context(), s.Model.Name(), path)
			if intact := bytes.Equal(must(os.ReadFile(path))(t), tuned); err == nil || !intact {
				t.Errorf("the move gave %v, and intact is %v", err, intact)
			}
		})
	}
}
