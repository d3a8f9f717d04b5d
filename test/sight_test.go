package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A seer is the files of one version of a model that sees.
type seer struct{ model, projector string }

func newSeer(t *testing.T, seed uint64) seer {
	s := seer{llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1, Seed: seed, Tags: llamatest.PictureTags()}.Write(t), llamatest.Projector(t)}
	raw, err := os.ReadFile(s.projector)
	check(t, err)
	raw[len(raw)-4] ^= byte(seed) // This changes the least of one weight, so that each version has a projector of its own.
	check(t, os.WriteFile(s.projector, raw, 0o644))
	return s
}

func (s *swarm) publishSeer(files seer) {
	s.operator.run("publish", "--no-profile", "--name", "seer", files.model, "--mmproj", files.projector)
	s.awaitCatalog()
}

func newSeerSwarm(t *testing.T, files seer) (*swarm, *machine) {
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	s.publishSeer(files)
	m := s.volunteer()
	m.env = append(m.env, "KESTREL_THREADS=1", "KESTREL_CONTEXT=512")
	return s, m
}

// look asks about a picture with kestrel run, which is also given args.
func (m *machine) look(args ...string) string {
	picture := filepath.Join(m.t.TempDir(), "noise.png")
	check(m.t, os.WriteFile(picture, llamatest.Picture(1).File, 0o644))
	return m.run(slices.Concat([]string{"run", "--max-tokens", "12", "--image", picture}, args, []string{"What?"})...)
}

func TestATurnWithAPictureSavesTheProjectorThatTheDiskHasLost(t *testing.T) {
	t.Parallel()
	_, m := newSeerSwarm(t, newSeer(t, 1))
	serve := m.daemon("serve", "--no-idle-fetch")
	m.run("run", "seer", "--max-tokens", "1", "Hello")
	ofModel := m.slices(wire.Chatter)
	want := m.look("seer")
	lost := 0
	for _, file := range m.slices(wire.Chatter) {
		if !slices.ContainsFunc(ofModel, func(other store.File) bool { return other.Path == file.Path }) {
			check(t, os.Remove(file.Path))
			lost++
		}
	}
	m.look("seer")
	serve.stop()
	if got := m.look("seer", "--offline"); got != want || lost == 0 {
		t.Errorf("after %d files were lost, the picture gets %q offline, want %q", lost, got, want)
	}
}

func TestAVersionThatHasOnlyHadWordsCanStillSeeOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	old := newSeer(t, 1)
	s, m := newSeerSwarm(t, old)
	url := m.daemon("serve").URL
	var words struct{ Kestrel struct{ Version string } }
	eventually(t, "a turn of words has fetched the projector's manifest", func() bool {
		askAPI(t, url+"/api/generate", `{"model": "seer", "prompt": "Hello", "stream": false, "options": {"num_predict": 1}}`, &words)
		return len(m.manifests()) == 2
	})
	s.publishSeer(newSeer(t, 2))
	eventually(t, "the machine has heard of the replacement", func() bool { return strings.Contains(m.run("list"), "replaced") })
	if got, want := m.look(words.Kestrel.Version), m.look("--file", old.model, "--mmproj", old.projector); got != want {
		t.Errorf("the replaced version says %q, and its files %q", got, want)
	}
}

// manifests returns the paths of those that the machine's chatter has saved.
func (m *machine) manifests() (paths []string) {
	check(m.t, filepath.WalkDir(m.data, func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasSuffix(path, ".manifest") {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestOfflineAPictureGoesToTheKeptVersionThatCanSeeIt(t *testing.T) {
	t.Parallel()
	old := newSeer(t, 1)
	s, m := newSeerSwarm(t, old)
	m.run("pull", "--all", "seer")
	useNewest := func() {
		listed, _ := s.catalog().Named("seer")
		m.run("run", "seer@"+inventory.VersionOf(listed.Manifest), "--max-tokens", "1", "Hello")
	}
	s.operator.run("withdraw", "seer")
	s.operator.run("publish", "--no-profile", "--name", "seer", newSeer(t, 3).model)
	s.awaitCatalog()
	useNewest()
	s.publishSeer(newSeer(t, 2))
	useNewest()
	for _, path := range m.manifests() {
		raw, err := os.ReadFile(path)
		check(t, err)
		if listed, _ := s.catalog().Named("seer-mmproj"); manifest.Sum(raw) == listed.Manifest {
			check(t, os.Remove(path))
		}
	}
	if got, want := m.look("seer", "--offline"), m.look("--file", old.model, "--mmproj", old.projector); got != want {
		t.Errorf("offline, the picture gets %q, and from the kept version's files %q", got, want)
	}
}
