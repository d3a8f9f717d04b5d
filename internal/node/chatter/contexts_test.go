package chatter_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAChatWithAnyModelBringsSavedContextsWithinTheSettings(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cfg           node.Config
		headroomBytes int64
		left          []string
	}{
		"a private chat":   {cfg: node.Config{Private: true, Llama: llama.Config{SavedContextBytes: 1000}}},
		"no setting":       {},
		"a lower size":     {cfg: node.Config{Llama: llama.Config{SavedContextBytes: 250}}, left: []string{"b", "c"}},
		"enough room":      {cfg: node.Config{Llama: llama.Config{SavedContextBytes: 1000}}, left: []string{"a", "b", "c"}},
		"a short headroom": {cfg: node.Config{Llama: llama.Config{SavedContextBytes: 1000}}, headroomBytes: 1 << 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t, nodetest.New(t), test.cfg)
			dir := filepath.Join(u.cfg.DataDir, "contexts")
			staged := t.TempDir()
			for i, name := range []string{"a", "c", "b", "killed" + durable.TempSuffix} {
				must(0, os.WriteFile(filepath.Join(staged, name), make([]byte, 100), 0o600))(t)
				must(0, os.Chtimes(filepath.Join(staged, name), time.Time{}, time.Unix(1e9+int64(i), 0)))(t)
			}
			must(0, os.Rename(staged, dir))(t)
			u.Store().Room.SetLimits(0, test.headroomBytes)
			if err := u.chat(u.model, "hi"); (err != nil) != (test.headroomBytes > 0) {
				t.Errorf("the chat gave %v", err)
			}
			var left []string
			entries, _ := os.ReadDir(dir)
			for _, entry := range entries {
				left = append(left, entry.Name())
			}
			if !slices.Equal(left, test.left) {
				t.Errorf("it left %v, want %v", left, test.left)
			}
		})
	}
}
