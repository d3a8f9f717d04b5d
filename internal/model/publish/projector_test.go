package publish

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// publishSeeing publishes a version of "m" with a projector.
func publishSeeing(t *testing.T, f *Folder, opts Options, projectorName string, seed uint64) (file string, _ error) {
	opts.With = new(Pending)
	defer opts.With.Close()
	projector := must(f.Publish(t.Context(), tiny(seed+100).Write(t), Options{
		Name: projectorName, Defer: opts.With, Facts: func(gguf.Model) gguf.Facts { return gguf.Facts{Purpose: gguf.Projecting} },
	}))
	opts.Name = "m"
	opts.Facts = func(gguf.Model) gguf.Facts {
		return gguf.Facts{Projector: fmt.Sprintf("%s@%.12s", projectorName, projector.Hash())}
	}
	file = tiny(seed).Write(t)
	_, err := f.Publish(t.Context(), file, opts)
	return file, err
}

func wantSight(t *testing.T, c catalog.Catalog) {
	t.Helper()
	if m, _ := c.Named("m"); !hasProjectorOf(c, m) {
		t.Errorf("the model lacks its projector: %q", facts(c))
	}
}

func TestAProjectorIsSignedOnlyWithItsModel(t *testing.T) {
	f := newPublicFolder(t)
	must(publishSeeing(t, f, meanwhile(func() error { publishTiny(t, f, "other", 8); publishTiny(t, f, "other", 9); return nil }), "m-mmproj", 1))
	wantSight(t, must(f.Catalog()))
	was := must(f.Catalog()).Stamp()
	if _, err := publishSeeing(t, f, meanwhile(func() error { return os.ErrClosed }), "m-mmproj", 2); err == nil || must(f.Catalog()).Stamp() != was {
		t.Errorf("a publish that gives %v has changed the catalogue", err)
	}
	ticket := must(AllowPublisher(f, "alice", []string{"m-*"})).Ticket.Key()
	if Submit(f, ticket, Submission{Action: Withdraw, Entry: catalog.Model{Name: "m-mmproj"}}) == nil || second(f.Publish(t.Context(), tiny(3).Write(t), Options{Name: "m-mmproj"})) == nil {
		t.Error("the projector can be taken away in passing")
	}
	c := must(f.Catalog())
	if projector, _ := c.Named("m-mmproj"); !strings.HasSuffix(publishCommand(c, projector), "--name m --mmproj PROJECTOR") {
		t.Errorf("the advice is %s", publishCommand(c, projector))
	}
}

func TestAProjectorStaysUntilTheLastVersionThatNeedsItIsWithdrawn(t *testing.T) {
	f := newFolder(t)
	must(publishSeeing(t, f, Options{}, "m-mmproj", 1))
	first, _ := must(f.Catalog()).Named("m")
	must(publishSeeing(t, f, Options{Staged: true}, "m-mmproj2", 2))
	check(t, f.Release("m", must(f.Catalog()).Staged[0].Manifest))
	publishTiny(t, f, "other", 8)
	check(t, f.Withdraw("other"))
	if wantSight(t, must(f.Catalog())); !hasProjectorOf(must(f.Catalog()), first) {
		t.Error("conversations on the replaced version have lost their projector")
	}
	check(t, f.Withdraw("m"))
	if left := must(f.Catalog()).Models; len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAProjectorWaitsWithItsModelsFile(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	must(publishSeeing(t, f, Options{}, "m-mmproj", 1))
	seed.announce(f)
	check(t, os.Remove(must(publishSeeing(t, f, Options{}, "m-mmproj", 2))))
	wantSight(t, seed.announce(f))
}

func TestAJoinKeepsAModelWithItsProjector(t *testing.T) {
	for _, withdraws := range []bool{false, true} {
		swarm := newFolder(t)
		must(publishSeeing(t, swarm, Options{}, "m-mmproj", 1))
		f := backUp(t, swarm)
		first, _ := must(swarm.Catalog()).Named("m")
		must(swarm.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m", Facts: func(gguf.Model) gguf.Facts { return first.Facts }}))
		if withdraws {
			check(t, f.Withdraw("m"))
		} else {
			must(publishSeeing(t, f, Options{}, "m-mmproj", 3))
		}
		must(hearing(f, swarm).CatchUp(Unchosen, false))
		wantSight(t, must(f.Catalog()))
	}
}

func TestAPublisherCannotBlindAModel(t *testing.T) {
	f := newPublicFolder(t)
	must(publishSeeing(t, f, Options{}, "m-mmproj", 1))
	if Submit(f, must(AllowPublisher(f, "alice", []string{"m"})).Ticket.Key(), staging(t, "m", 2)) == nil {
		t.Error("her version, which has no projector, is staged")
	}
}
