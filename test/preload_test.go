//go:build unix

package test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const modelSlices = experts + 2

// unreleased returns the versions that list shows as staged or cancelled.
func (m *machine) unreleased() (found []inventory.Model) {
	var list struct{ Retired []inventory.Model }
	m.query(&list, "list")
	for _, version := range list.Retired {
		if version.Unreleased() {
			found = append(found, version)
		}
	}
	return found
}

func (m *machine) wantSlicesToStayAt(want int) {
	m.t.Helper()
	time.Sleep(2 * time.Second)
	if got := len(m.slices(wire.Chatter)); got != want {
		m.t.Errorf("the chatter has %d slices, want %d", got, want)
	}
}

func (m *machine) beginChatWith(name string, flags ...string) *process {
	return m.begin(append([]string{"run", "--max-tokens", strconv.Itoa(tokens), name, prompt}, flags...)...)
}

func TestAPulledStagedModelAnswersOnlyAfterItsRelease(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	file := generate(t, 2)
	s.stage(file, "surprise")
	s.awaitCatalog()
	m := s.volunteer()
	m.run("pull", "--all", "surprise")
	pulled := m.unreleased()[0]
	if pulled.Retired != inventory.Staged || !pulled.Kept || pulled.LocalSlices != modelSlices {
		t.Fatalf("after the pull, list shows %+v", pulled)
	}
	m.beginChatWith("surprise").fail("only after its release")
	m.beginChatWith(pulled.Ref()).fail("only after its release")
	m.beginChatWith("surprise@staged").fail("only after its release")
	m.beginChatWith("surprise~" + pulled.Version).fail("unknown model")
	m.beginChatWith("surprise", "--offline").fail("surprise")
	m.begin("export", pulled.Ref(), m.data+"/out.gguf").fail("only after its release")

	s.operator.run("release", "surprise")
	s.awaitCatalog()
	s.seed.kill()
	want := reference(t, file, prompt, tokens)
	m.beginChatWith("surprise").wantReply(want)
	m.beginChatWith("surprise", "--offline").wantReply(want)
	wantWords(t, m.run("list"), "kept")
}

func TestACancelledVersionNeverAnswersAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.stage(generate(t, 2), model)
	s.awaitCatalog()
	m := s.volunteer()
	m.run("pull", "--all", model+"@staged")
	ref := m.unreleased()[0].Ref()
	m.beginChat().wantReply(s.want)

	s.operator.run("withdraw", "--staged", model)
	s.operator.run("withdraw", model)
	s.awaitCatalog()
	wantWords(t, m.run("list"), "cancelled by the operator")
	m.beginChatWith(ref).fail("cancelled", "only after its release")
	m.beginChatWith(ref, "--offline").fail()
	m.beginChat("--offline").wantReply(s.want)

	had := len(m.slices(wire.Chatter))
	m.run("rm", ref)
	if left := len(m.slices(wire.Chatter)); had-left != modelSlices || len(m.unreleased()) > 0 {
		t.Errorf("%d of %d slices are left, and list shows %v", left, had, m.unreleased())
	}
	m.beginChat("--offline").wantReply(s.want)
}

func TestAVersionThatIsStagedAgainGoesOnAnsweringWhereItWasUsed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	var first inventory.Model
	m.query(&first, "pull", "--all", model)
	file, want := s.file, s.want
	s.publish(generate(t, 2))
	s.stage(file, model)
	s.awaitCatalog()
	m.run("pull", "--all", model+"@staged")
	s.operator.run("withdraw", "--staged", model)
	s.awaitCatalog()
	wantWords(t, m.run("list"), "replaced by the operator")
	m.beginChatWith(model+"@"+first.Version, "--offline").wantReply(want)
}

func TestServePreloadsAChosenModelAndServesItAtTheRelease(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	serve := m.daemon("serve", "--preload", "surprise,other")
	file := generate(t, 2)
	s.stage(generate(t, 3), "unasked")
	s.stage(file, "surprise")
	eventually(t, "it has the staged model", func() bool { return len(m.slices(wire.Chatter)) >= modelSlices })
	if got := m.unreleased(); len(got) != 1 || got[0].Name != "surprise" || got[0].Kept {
		t.Fatalf("list shows %+v", got)
	}
	for _, path := range []string{"/v1/models", "/api/tags"} {
		response, err := http.Get(serve.URL + path)
		if shown := fetch(t, response, err); strings.Contains(shown, "surprise") {
			t.Errorf("%s offers a staged model: %s", path, shown)
		}
	}
	m.beginChatWith("surprise").fail("only after its release")

	s.operator.run("release", "surprise")
	s.awaitCatalog()
	s.seed.kill()
	want := reference(t, file, prompt, tokens)
	s.volunteer().beginChatWith("surprise").wantReply(want) // The preloader is the only holder.
	m.beginChatWith("surprise").wantReply(want)
}

func TestAPreloadEvictsNothingAndDoesNotUndoARemoval(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.beginChat("--no-idle-fetch").wantReply(s.want)
	had := len(m.slices(wire.Chatter))
	s.stage(generate(t, 2), "surprise")
	m.daemon("serve", "--preload", "surprise", "--no-relay", "--cache", strconv.Itoa(modelBytes*11/10)+"B")
	eventually(t, "it says why it waits", func() bool { return strings.Contains(m.run("list"), "no room") })
	m.wantSlicesToStayAt(had)

	m.run("config", "cache", "unlimited")
	eventually(t, "it has the staged model too", func() bool { return len(m.slices(wire.Chatter)) >= had+modelSlices })
	m.run("rm", "surprise")
	m.wantSlicesToStayAt(had)
	s.seed.kill()
	m.beginChat().wantReply(s.want)
}
