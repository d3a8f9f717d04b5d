package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

// Promise C7, for a command on its own and for one that works through another.
func TestEveryCommandSaysThatTheDiskHasNoRoom(t *testing.T) {
	t.Parallel()
	const words = "no room on this disk"
	s := newSwarm(t)
	m, drive := s.volunteer(), s.volunteer()
	fill := drive.smallDisk()
	drive.run("config", "max-upload", "2Mbit")
	fill()
	file := filepath.Join(drive.data, "model.gguf")
	m.begin("generate", file, "--layers", "2", "--experts", "4", "--slice", "10kB").fail(words)
	drive.begin("config", "max-upload", "1Mbit").fail(words)
	m.daemon("serve")
	m.begin("export", model, file).fail(words)
	m.begin("export", "--move", model, file).fail(words)
}

func TestAReleaseSaysThatTheSeedLacksItsHashes(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	pattern := filepath.Join(s.operator.data, "operator", publish.ModelsDir, "*")
	listed, _ := filepath.Glob(pattern)
	s.stage(generate(t, 2), model)
	all, _ := filepath.Glob(pattern)
	for _, path := range all {
		if !slices.Contains(listed, path) {
			check(t, os.Remove(path))
		}
	}
	release := s.operator.begin("release", model)
	release.succeed()
	wantWords(t, release.stderr.String(), "keeps the earlier version", "lacks hashes", "kestrel publish")
}

func TestAdviceNamesTheProgramIfTheShellWouldNotFindIt(t *testing.T) {
	t.Parallel()
	for path, wantsName := range map[string]bool{t.TempDir(): true, filepath.Dir(kestrel): false} {
		m := newMachine(t)
		m.env = append(m.env, "PATH="+path)
		listing := m.begin("list")
		listing.fail("`kestrel join")
		if said := listing.stderr.String(); strings.Contains(said, "type "+kestrel) != wantsName {
			t.Errorf("with PATH=%s it said: %s", path, said)
		}
	}
}
