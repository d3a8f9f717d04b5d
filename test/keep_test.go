//go:build unix

package test

import (
	"path/filepath"
	"testing"
)

func TestExportSaysThatItWritesAReplacedVersion(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	chatter := s.volunteer()
	chatter.run("pull", "--all", model)
	old := s.version()
	s.publish(generate(t, 2))
	s.awaitCatalog()
	chatter.run("list")
	export := chatter.begin("export", "--offline", model, filepath.Join(t.TempDir(), "out.gguf"))
	wantWords(t, export.succeed(), old)
	wantWords(t, export.stderr.String(), old, "replaced")
}

func TestConfigRefusesACacheThatIsTooSmallForWhatItHolds(t *testing.T) {
	t.Parallel()
	chatter := newSwarm(t).volunteer()
	chatter.run("pull", "--all", model)
	chatter.begin("config", "cache", "100").fail("too small", model)
}
