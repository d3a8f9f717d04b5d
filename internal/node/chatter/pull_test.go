package chatter_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// slowChatter returns a chatter that has the dense slices of a model with 160 experts. Its downlink brings 30 slices
// within its patience, just as a link of 85 Mbit/s brings 30 slices of 21 MB in a minute.
func slowChatter(t *testing.T) (n *node.Chatter, model string) {
	const sliceBytes, patience = 20_000, 3 * time.Second
	file := filepath.Join(t.TempDir(), "model.gguf")
	spec := synth.DefaultSpec()
	spec.Layers = 4
	spec.Experts = 40
	spec.SliceBytes = sliceBytes
	spec.DenseBytes = 2 * sliceBytes
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	s := nodetest.Publish(t, file, publish.Options{Name: spec.Name, ChunkBytes: 500})
	n = s.StartChatter(node.Config{DownBytesPerS: 10 * sliceBytes, Patience: patience})
	s.Await("the model", func() bool {
		_, err := n.Pull(t.Context(), spec.Name, false)
		return err == nil
	})
	return n, spec.Name
}

func TestAPullThatIsMovingDoesNotRunOutOfPatience(t *testing.T) {
	n, model := slowChatter(t)
	if _, err := n.Pull(t.Context(), model, true); err != nil {
		models, _ := n.List(t.Context())
		t.Errorf("%v\nwith %+v", err, models)
	}
}

func TestAChatDoesNotRunOutOfPatienceBehindAnother(t *testing.T) {
	n, model := slowChatter(t)
	m, err := n.TrackerClient().Model(t.Context(), model)
	if err != nil {
		t.Fatal(err)
	}
	// Downloading these 60 slices takes twice as long as the chatter's patience.
	var layer []manifest.Ref
	for i := range 60 {
		layer = append(layer, m.Ref(10+i))
	}
	first := make(chan error)
	go func() { first <- n.Exchange().Fetch(t.Context(), wire.ClassDemand, layer...) }()
	for n.Stats().AwaitedSlices == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	second := n.Exchange().Fetch(t.Context(), wire.ClassDemand, m.Ref(100))
	if err := errors.Join(<-first, second); err != nil {
		t.Error(err)
	}
}
