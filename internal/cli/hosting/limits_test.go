package hosting

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/spf13/pflag"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A seedWithLostOrigin is the seed of kestrel host, once a model's web server has lost it.
type seedWithLostOrigin struct{ *seedBesideTracker }

func (seedWithLostOrigin) WebProblems() []string { return []string{"lost"} }

func TestTheStatusOfAHostHasItsSeedsWebProblems(t *testing.T) {
	s := newServer(t)
	tracker := s.startTracker(elsewhere, s.folder)
	limiter, err := NewLimiter(s.dir, wire.Seed, new(pflag.FlagSet), new(limits.Limits), slog.New(slog.DiscardHandler))
	s.check(err)
	defer limiter.Close()
	seed, err := StartSeed(t.Context(), s.dir, node.Config{DataDir: s.dir.Node(wire.Seed), OperatorDir: s.dir.Operator(), Listen: elsewhere}, "")
	s.check(err)
	defer seed.Close()
	limiter.Add(tracker)
	limiter.Add(seedWithLostOrigin{&seedBesideTracker{Seed: seed, tracker: tracker}})
	if status, err := limiter.Status(t.Context()); err != nil || !slices.Equal(status.WebProblems, []string{"lost"}) {
		t.Errorf("the status has the problems %q (%v)", status.WebProblems, err)
	}
}
