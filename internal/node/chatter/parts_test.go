package chatter_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// publishFile publishes a small GGUF file of some architecture, whose weights all have one value.
func (u *user) publishFile(architecture string, weight byte, opts publish.Options) *manifest.Manifest {
	metadata := gguf.Metadata{{Key: gguf.KeyArchitecture, Value: architecture}, {Key: "general.name", Value: opts.Name}}
	header := must(gguf.NewHeader(metadata, []gguf.Tensor{{Name: "token_embd.weight", Dims: []int64{10, 100}}}))(u.t)
	f := must(os.Create(filepath.Join(u.t.TempDir(), "file.gguf")))(u.t)
	defer f.Close()
	must(0, gguf.Write(f, header, func(t gguf.Tensor, w io.Writer) error {
		_, err := w.Write(bytes.Repeat([]byte{weight}, int(t.Bytes())))
		return err
	}))(u.t)
	m := must(u.swarm.Operator.Publish(u.t.Context(), f.Name(), opts))(u.t)
	u.awaitListing(m, true)
	return m
}

func TestWhateverFetchesAllOfAModelFetchesItsProjector(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		staged, kept bool
		fetch        func(u *user)
	}{
		"a pull":                   {false, true, func(u *user) { u.pull("seer") }},
		"a pull of a staged model": {true, true, func(u *user) { u.pull("seer@staged") }},
		"a pull in the background": {false, true, func(u *user) {
			must(u.FetchWhenIdle(u.t.Context(), "seer", inventory.GoalWhole))(u.t)
			u.ResumeIdle()
		}},
		"a preload": {true, false, func(u *user) {
			u.cfg.Preload = []string{"seer"}
			u.restart()
			u.ResumeIdle()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUser(t, nodetest.New(t), node.Config{})
			projector := u.publishFile("clip", 1, publish.Options{Name: "eyes"})
			seer := u.publishFile("llama", 2, publish.Options{Name: "seer", Projector: inventory.FullName(projector), Staged: c.staged})
			c.fetch(u)
			u.swarm.Await("both parts", func() bool { return u.held(seer) == seer.Len() && u.held(projector) == projector.Len() })
			u.wantKept(projector, c.kept)
		})
	}
}

func TestAProjectorGoesWithTheLastModelThatNeedsIt(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	projector := u.publishFile("clip", 1, publish.Options{Name: "eyes"})
	for i, name := range []string{"seer", "tuned"} {
		u.publishFile("llama", byte(2+i), publish.Options{Name: name, Projector: inventory.FullName(projector)})
		u.pull(name)
	}
	for _, name := range []string{"eyes", "seer"} {
		must(u.Remove(t.Context(), name))(t)
		if u.held(projector) < projector.Len() {
			t.Fatalf("the removal of %s has blinded another model", name)
		}
	}
	u.wantKept(projector, true)
	must(u.Remove(t.Context(), "tuned"))(t)
	if left := u.held(projector); left > 0 {
		t.Errorf("%d of the projector's slices are left", left)
	}
	u.wantKept(projector, false)
}

func TestAPullFetchesNoModelThatIsOnlyCalledAProjector(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.publishFile("llama", 2, publish.Options{Name: "small", Projector: inventory.FullName(s.Model)})
	u.pull("small")
	if held := u.held(s.Model); held > 0 {
		t.Errorf("%d slices of the other model were fetched", held)
	}
}
