package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestABareNameKeepsItsPresetAndWaitsForNoTracker(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	file := generate(t, 1)
	s.operator.run("publish", "--no-profile", "--name", "q:Q4_K_M", file)
	s.awaitCatalog()
	m := s.volunteer()
	m.run("pull", "--all", "q:Q4_K_M")
	m.run("preset", "q", "--system", "Be brief.")
	s.tracker.kill()
	s.seed.kill()
	// A chat that waited for its patience would be taken for hung.
	got := m.run("run", "q", prompt, "--max-tokens", "12", "--patience", "1h")
	if want := m.run("run", "--file", file, prompt, "--max-tokens", "12", "--system", "Be brief."); got != want {
		t.Errorf("the name gives %q, and the file with the preset's settings %q", got, want)
	}
}

func TestAContextThatIsTypedIsNeverOverruledByAPreset(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	s.operator.run("publish", "--no-profile", "--name", "m", llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1}.Write(t))
	s.awaitCatalog()
	m := s.volunteer()
	m.env = append(m.env, "KESTREL_THREADS=1")
	m.run("preset", "short", "m", "--context", "256")
	long := []string{"run", "m", strings.Repeat("a", 300), "--max-tokens", "1"}
	m.begin(long...).fail("holds only 256")
	m.run(append(long, "--context", "512")...)

	m.run("config", "context", "512")
	m.daemon("serve")
	m.begin("run", "m", "Hi", "--max-tokens", "1", "--context", "512").fail("a preset gives m a context of 256")
}

func TestServeFileTakesPresets(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	file := generate(t, 1)
	name := strings.TrimSuffix(filepath.Base(file), ".gguf")
	m.run("preset", name, "--system", "Be brief.")
	m.run("preset", "terse", name, "--system", "Be brief.")
	want := m.run("run", "--file", file, prompt, "--max-tokens", "12", "--system", "Be brief.")
	url := m.daemon("serve", "--file", file).URL
	for _, asked := range []string{name, "terse"} {
		var reply struct{ Response string }
		askAPI(t, url+"/api/generate", `{"model": "`+asked+`", "prompt": "`+prompt+`", "stream": false, "options": {"num_predict": 12, "temperature": 0}}`, &reply)
		if reply.Response != want {
			t.Errorf("%s gives %q, and the file with the preset's settings %q", asked, reply.Response, want)
		}
	}
}

func TestPullKeepsTheModelThatRunMeans(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	file := generate(t, 2)
	s.operator.run("publish", "--no-profile", "--name", "meant", file)
	s.awaitCatalog()
	m := s.volunteer()
	m.run("preset", model, "meant")
	m.run("pull", "--all", model)
	if got, want := m.run("run", model, prompt, "--max-tokens", "12", "--offline"), m.run("run", "--file", file, prompt, "--max-tokens", "12"); got != want {
		t.Errorf("offline, the preset gives %q, and its model's file %q", got, want)
	}
}

func TestRmRefusesANameThatAPresetGivesToAnotherModel(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("publish", "--no-profile", "--name", "meant", generate(t, 2))
	s.awaitCatalog()
	m := s.volunteer()
	var kept struct{ Version string }
	m.run("pull", "--all", model)
	m.query(&kept, "show", model)
	m.run("preset", model, "meant")
	m.begin("rm", model).fail("is a preset for meant")
	m.run("run", model+"@"+kept.Version, prompt, "--max-tokens", "1", "--offline")
	wantWords(t, m.run("rm", model+"@"+kept.Version), "Freed")
}
