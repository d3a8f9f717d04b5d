//go:build unix

package test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// awaitSeedHealth waits until the seed's /healthz has some words.
func (s *swarm) awaitSeedHealth(words string) {
	s.t.Helper()
	eventually(s.t, "the seed's health says "+words, func() bool {
		resp, err := http.Get(s.seed.URL + "/healthz")
		check(s.t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		check(s.t, err)
		return strings.Contains(string(body), words)
	})
}

func TestASeedWithDamagedRecordsIsNotHealthy(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for _, suffix := range []string{".manifest", ".files"} {
		s.seed.kill()
		record := filepath.Join(s.operator.data, "operator", "models", s.catalog().Models[0].Manifest.String()+suffix)
		check(t, os.Truncate(record, 1))
		s.startSeed()
		s.awaitSeedHealth("publish it again")
		s.publish(s.file)
		s.awaitSeedHealth(`"ok":true`)
	}
}

// The seed's machine is restored from a backup, and the operator follows the remedy in docs/guide/operate.md.
func TestAnOldOperatorsFolderIsNoticedAndFixed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	folder, backup := filepath.Join(s.operator.data, "operator"), filepath.Join(t.TempDir(), "operator")
	check(t, os.CopyFS(backup, os.DirFS(folder)))
	second, third := generate(t, 2), generate(t, 3)
	s.operator.run("publish", second, "--name", "second")
	s.awaitCatalog()

	s.seed.kill()
	library := filepath.Join(s.operator.data, "seed", "library")
	check(t, os.RemoveAll(library))
	check(t, os.RemoveAll(folder))
	check(t, os.Rename(backup, folder))
	s.startSeed()
	for _, change := range [][]string{
		{"publish", third, "--name", "third"}, {"withdraw", model}, {"rotate-key"},
		{"trackers", "--add", strings.Repeat("ab", 32) + "@192.0.2.1"},
	} {
		s.operator.begin(change...).fail("behind the swarm", filepath.Join("library", "catalog.json"))
	}
	s.awaitSeedHealth("behind the swarm")
	eventually(t, "the seed has logged it", func() bool { return strings.Contains(s.seed.stderr.String(), "behind the swarm") })

	newest, err := os.ReadFile(filepath.Join(s.operator.data, "tracker", "library", "catalog.json"))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(folder, "catalog.json"), newest, 0o644))
	s.awaitSeedHealth("publish it again")
	s.operator.run("publish", second, "--name", "second")
	s.operator.run("publish", third, "--name", "third")
	s.awaitCatalog()
	s.awaitSeedHealth(`"ok":true`)
	chatter := s.volunteer()
	for name, file := range map[string]string{model: s.file, "second": second, "third": third} {
		chatter.begin("run", "--max-tokens", fmt.Sprint(tokens), name, prompt).wantReply(reference(t, file, prompt, tokens))
	}
}

// A change that is made to an old folder before the seed has heard from the swarm leaves
// the seed and the tracker with different catalogues of one version.
func TestAForkedCatalogueIsFixed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	folder, backup := filepath.Join(s.operator.data, "operator"), filepath.Join(t.TempDir(), "operator")
	check(t, os.CopyFS(backup, os.DirFS(folder)))
	second := generate(t, 2)
	s.operator.run("publish", second, "--name", "second")
	s.awaitCatalog()

	s.seed.kill()
	check(t, os.RemoveAll(folder))
	check(t, os.Rename(backup, folder))
	unaware := newMachine(t)
	check(t, os.CopyFS(filepath.Join(unaware.data, "operator"), os.DirFS(folder)))
	s.tracker.kill() // The command would compare with it.
	unaware.run("withdraw", model)
	s.startTracker()
	seeds, trackers := filepath.Join(s.operator.data, "seed", "library", "catalog.json"), filepath.Join(s.operator.data, "tracker", "library", "catalog.json")
	place := func(from, to string) {
		envelope, err := os.ReadFile(from)
		check(t, err)
		check(t, os.WriteFile(to, envelope, 0o644))
	}
	place(filepath.Join(unaware.data, "operator", "catalog.json"), seeds)

	publish := []string{"publish", second, "--name", "second"}
	s.operator.begin(publish...).fail("behind the swarm", "kestrel catch-up")
	place(trackers, filepath.Join(folder, "catalog.json"))
	s.operator.begin(publish...).fail("behind the swarm", seeds)
	check(t, os.Remove(seeds))
	s.operator.run(publish...)
	s.startSeed()
	s.awaitCatalog()
	s.awaitSeedHealth(`"ok":true`)
	s.volunteer().begin("run", "--max-tokens", fmt.Sprint(tokens), "second", prompt).wantReply(reference(t, second, prompt, tokens))
}
