package node_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Patience is worth 30 slices of the downlink, as a minute is of 21 MB slices at 85 Mbit/s.
func TestAPullThatIsMovingDoesNotRunOutOfPatience(t *testing.T) {
	const sliceBytes, patience = 20_000, 3 * time.Second
	file := filepath.Join(t.TempDir(), "model.gguf")
	spec := synth.DefaultSpec()
	spec.Layers, spec.Experts, spec.SliceBytes, spec.DenseBytes = 4, 40, sliceBytes, 2*sliceBytes
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	s := nodetest.Publish(t, file, publish.Options{Name: spec.Name, ChunkBytes: 500})
	n := s.Start(node.Config{Role: wire.Chatter, DownBytesPerS: 10 * sliceBytes, Patience: patience})
	s.Await("the model", func() bool {
		_, err := n.Pull(t.Context(), spec.Name, false)
		return err == nil
	})
	if _, err := n.Pull(t.Context(), spec.Name, true); err != nil {
		models, _ := n.List(t.Context())
		t.Errorf("%v\nwith %+v", err, models)
	}
}
