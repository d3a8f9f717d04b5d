package node_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A replacement is a swarm with no donor, whose model is to be replaced, and a chatter that knows the first version.
type replacement struct {
	*nodetest.Swarm
	t       *testing.T
	seed    node.Config
	chatter *node.Chatter
}

func newReplacement(t *testing.T) *replacement {
	r := &replacement{t: t}
	r.Swarm = nodetest.Publish(t, r.modelFile(1), publish.Options{Name: "m"}, func(cfg *node.Config) { r.seed = *cfg })
	r.chatter = r.StartChatter(node.Config{})
	_, err := r.chatter.TrackerClient().Model(t.Context(), "m")
	r.check(err)
	return r
}

func (r *replacement) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *replacement) modelFile(seed uint64) string {
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 8
	spec.SliceBytes = 2000
	spec.DenseBytes = 4000
	spec.Seed = seed
	file := filepath.Join(r.t.TempDir(), "model.gguf")
	r.check(synth.Generate(file, spec))
	return file
}

// replace publishes another version, and returns its file.
func (r *replacement) replace() string {
	file := r.modelFile(2)
	_, err := r.Operator.Publish(r.t.Context(), file, publish.Options{Name: "m"})
	r.check(err)
	return file
}

// restoreSeed starts the seed again with nothing but its key and the operator's folder.
func (r *replacement) restoreSeed() {
	cfg := r.seed
	cfg.DataDir = r.t.TempDir()
	cfg.Listen = "127.0.0.1:0"
	r.check(os.Rename(filepath.Join(r.seed.DataDir, node.KeyFile), filepath.Join(cfg.DataDir, node.KeyFile)))
	var err error
	cfg.Invite, err = r.Operator.Invite()
	r.check(err)
	r.Seed, err = node.StartSeed(r.t.Context(), cfg)
	r.check(err)
	r.t.Cleanup(func() { r.Seed.Close() })
}

func (r *replacement) fetchOfFirstVersion() error {
	ref := manifest.Ref{Model: r.Model.ID(), Index: uint32(r.Model.Len() - 1)}
	return r.chatter.Exchange().Fetch(r.t.Context(), wire.ClassDemand, ref)
}

func TestARestoredSeedUploadsAReplacedVersionUntilItIsWithdrawn(t *testing.T) {
	r := newReplacement(t)
	r.replace()
	isReplacedOn := func(n node.Member) bool {
		_, replaced := n.Metadata().Replaced(r.Model.ID())
		return replaced
	}
	r.Await("the chatter to hear of the replacement", func() bool { return isReplacedOn(r.chatter) })
	r.check(r.Seed.Close())
	r.restoreSeed()
	r.Await("the seed to offer the replaced version", func() bool { return isReplacedOn(r.Seed) && r.Seed.TrackerClient().InTouch() })
	r.check(r.fetchOfFirstVersion())

	r.check(r.Operator.Withdraw("m"))
	r.Await("the seed to stop offering it", func() bool { return !isReplacedOn(r.Seed) })
}

func TestASeedUploadsTheEarlierVersionWhileItsReplacementWaits(t *testing.T) {
	r := newReplacement(t)
	r.check(r.Seed.Close())
	r.check(os.Remove(r.replace()))
	r.restoreSeed()
	r.check(r.fetchOfFirstVersion())
}

func TestAServerHeedsWhatARivalHasRetiredOrRevokedUntilItCatchesUp(t *testing.T) {
	r := newReplacement(t)
	mallory, err := r.Operator.NamedInvite("mallory")
	r.check(err)
	dir := t.TempDir()
	r.check(os.CopyFS(dir, withoutHistory{os.DirFS(r.seed.OperatorDir)}))
	swarm, err := publish.Open(dir)
	r.check(err)
	r.check(errors.Join(swarm.Withdraw("m"), swarm.Revoke("mallory"), r.Operator.TrustEveryone(true)))
	r.Await("the server's own change", func() bool { return r.Tracker.Metadata().Catalog().TrustsEveryone })
	rival, err := swarm.Envelope()
	r.check(err)
	for _, n := range []node.Member{r.Tracker, r.Seed} {
		_, err = n.Metadata().Offer(rival)
		r.check(err)
	}

	slice := r.Model.Slice(0).Hash
	r.Await("the seed to stop uploading the model", func() bool { return !r.Seed.Origin().Has(slice) })
	r.Await("the tracker to refuse the revoked invite", func() bool {
		heard, _ := node.AskCatalogs(t.Context(), mallory, catalog.NewSigner())
		return heard.Denial != nil
	})
	if len(r.Tracker.Metadata().Suspended()) == 0 {
		t.Error("a tracker with no operator's folder hands out a model that it knows is withdrawn")
	}
	_, err = r.Operator.WithCopies(func() []publish.Copy { return []publish.Copy{{Envelope: rival}} }).CatchUp(publish.Mine, false)
	r.check(err)
	r.check(r.fetchOfFirstVersion())
}

// withoutHistory is an operator's folder whose history seems empty. A running seed writes there, which would disturb a copying.
type withoutHistory struct{ fs.FS }

func (w withoutHistory) ReadDir(name string) ([]fs.DirEntry, error) {
	if name == "history" {
		return nil, nil
	}
	return fs.ReadDir(w.FS, name)
}

func TestAVersionThatOnlyAPausedSeedHasTakenStillWaits(t *testing.T) {
	r := newReplacement(t)
	before := []publish.Copy{{Envelope: r.Tracker.Metadata().Envelope()}}
	r.Seed.SetPaused("for a test")
	r.replace()
	r.Await("the seed to take the catalogue", func() bool { return !r.Seed.Metadata().Catalog().IsReleased(r.Model.ID()) })
	if _, heldBack, err := r.Operator.WithCopies(func() []publish.Copy { return before }).Interim(); heldBack == nil {
		t.Errorf("a command would announce the replacement: %v", err)
	}
}
