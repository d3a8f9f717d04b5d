//go:build unix

package test

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// publishAs publishes a further model, and returns its file.
func (s *swarm) publishAs(name string, seed int) string {
	s.t.Helper()
	file := generate(s.t, seed)
	s.operator.run("publish", file, "--no-profile", "--name", name, "--chunk", strconv.Itoa(chunkBytes))
	return file
}

func TestAMirrorKeepsItsModelWholeAndFollowsARelease(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.publishAs("other", 3)
	// These donors hold the promised copies, so the tracker would fill only half of another's disk.
	donors := []*daemon{s.donor(8), s.donor(8), s.donor(8)}
	s.await("both models have spread", func(status wire.Status) bool {
		return len(status.Models) == 2 && min(status.Models[0].MinCopies, status.Models[1].MinCopies) == 3
	})
	s.volunteer().begin("donate", "--disk", "1GB", model).fail("usage")
	s.donor(1.2, "--mirror", model)
	s.awaitCopies(4, 4)

	s.publish(generate(t, 2)) // It fits only in the old version's room.
	s.awaitCatalog()
	s.await("the mirror has the new version", func(status wire.Status) bool { return status.Models[1].MinCopies == 4 })
	for _, d := range append(donors, s.seed) {
		d.kill()
	}
	s.volunteer().beginChat().wantReply(s.want)
}

// A mirror offers the tracker none of the room that its model needs, so it must fill that by itself.
func TestAMirrorUsesTheRoomThatItKeepsForItsModel(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.publishAs("other", 3)
	s.awaitCatalog()
	s.donor(0.8, "--mirror", model)
	snug := s.donor(1.1, "--mirror", model)
	s.await("one mirror is whole, and the other has most of the model", func(status wire.Status) bool {
		m := status.Models[0]
		return m.MinCopies == 1 && len(m.ByCopies) > 2 && m.ByCopies[2] > m.ByCopies[1]
	})
	if log := snug.stderr.String(); strings.Contains(log, "no room for all") {
		t.Error(log)
	}
}

func TestAMirrorOfEverythingNeedsNoSizeAndCopiesAStagedModel(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.stage(generate(t, 2), "next")
	s.volunteer().daemon("donate", "--mirror")
	s.await("it has both", func(status wire.Status) bool {
		return status.Models[0].MinCopies == 1 && len(status.Staged) == 1 && status.Staged[0].MinCopies == 1
	})
}

// A mirror needs no size, so one that stayed a mirror after leaving would fill the disk at its next start.
func TestAMirrorThatHasLeftIsNoLongerAMirror(t *testing.T) {
	t.Parallel()
	m := newReadySwarm(t).volunteer()
	m.run("config", "mirror", "true")
	m.donate(2).kill()
	m.run("leave", "--force")
	wantWords(t, m.run("config", "mirror"), "false")
}

func TestADonorsImportedFileCountsUntilItChanges(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	owner := s.volunteer()
	file := generate(t, 1)
	owner.run("import", model, file)
	donor := owner.donate(4)
	s.awaitCopies(1, 1)
	if files := owner.files(wire.Donor); len(files) > 0 {
		t.Errorf("the donor has stored %d slices again", len(files))
	}
	s.seed.kill()
	s.volunteer().beginChat().wantReply(s.want)

	sound, err := os.ReadFile(file)
	check(t, err)
	changed := bytes.Clone(sound)
	changed[len(changed)/2] ^= 1
	check(t, os.WriteFile(file, changed, 0o600))
	s.await("only the changed slice has no copy", func(status wire.Status) bool { return status.Models[0].ByCopies[0] == 1 })
	check(t, os.WriteFile(file, sound, 0o600))
	s.awaitCopies(1, 1)

	donor.kill()
	owner.run("leave", "--force")
	if now, err := os.ReadFile(file); !bytes.Equal(now, sound) {
		t.Errorf("the file has not survived the donor: %v", err)
	}
}

func TestAScanFindsModelsInOtherProgramsFolders(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	home := t.TempDir()
	put := func(file string, path ...string) string {
		to := filepath.Join(home, filepath.Join(path...))
		check(t, os.MkdirAll(filepath.Dir(to), 0o700))
		check(t, os.Symlink(file, to))
		return to
	}
	want := map[string]string{
		model:    put(s.file, ".ollama", "models", "blobs", "sha256-"+strings.Repeat("a", 64)),
		"studio": put(s.publishAs("studio", 2), ".lmstudio", "models", "maker", "repo", "a.gguf"),
		"llama":  put(s.publishAs("llama", 3), "elsewhere", "maker_repo_b.gguf"),
		"hub":    put(s.publishAs("hub", 4), ".cache", "huggingface", "hub", "models--maker--repo", "snapshots", "0123", "c.gguf"),
	}
	s.publishAs("absent", 5)
	put(generate(t, 6), "elsewhere", "absent.gguf")
	put(filepath.Join(home, "elsewhere"), "elsewhere", "loop")
	check(t, os.WriteFile(filepath.Join(home, "elsewhere", "page.gguf"), []byte("<html>"), 0o600))
	s.awaitCatalog()

	user := s.volunteer()
	user.env = append(user.env, "HOME="+home, "LLAMA_CACHE="+filepath.Join(home, "elsewhere"))
	var result struct{ Models []struct{ Name, From string } }
	user.query(&result, "import", "--scan")
	for _, m := range result.Models {
		if filepath.Base(m.From) != filepath.Base(want[m.Name]) {
			t.Errorf("%s was imported from %s", m.Name, m.From)
		}
	}
	if len(result.Models) != len(want) {
		t.Errorf("the scan imported %v", result.Models)
	}
	wantWords(t, user.run("import", "--scan", t.TempDir()), "none of this swarm's")
	s.seed.kill()
	user.beginChat().wantReply(s.want)
}
