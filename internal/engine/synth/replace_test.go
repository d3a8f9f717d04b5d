package synth

import (
	"os"
	"path/filepath"
	"testing"
)

func TestGenerateReplacesNoOtherFile(t *testing.T) {
	spec := DefaultSpec()
	spec.Layers = 1
	spec.SliceBytes = 10
	spec.DenseBytes = 4000
	path := filepath.Join(t.TempDir(), "model.gguf")
	for range 2 {
		if err := Generate(path, spec); err != nil {
			t.Fatal(err)
		}
	}
	spec.Seed++
	if Generate(path, spec) == nil {
		t.Error("another synthetic model, which may have been published, is written over")
	}
	const weights = "the only copy"
	if err := os.WriteFile(path, []byte(weights), 0o600); err != nil {
		t.Fatal(err)
	}
	err := Generate(path, spec)
	if now, _ := os.ReadFile(path); err == nil || string(now) != weights {
		t.Errorf("generating over another file gave %v, and left %d bytes", err, len(now))
	}
}
