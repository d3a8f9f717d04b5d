//go:build unix

package test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func writeSettings(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "own.toml")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAPauseAndALimitOutliveAServeThatHasItsOwnSettingsFile(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	own := writeSettings(t, "")
	serve := m.daemon("serve", "--config", own)
	m.run("config", "max-upload", "1MB/s")
	serve.signal(syscall.SIGTERM)
	serve.succeed()
	m.run("pause")

	serve = m.daemon("serve", "--config", own)
	wantWords(t, m.run("config"), "1MB/s", "is paused")
	m.run("resume")
	serve.kill()
	m.daemon("serve", "--config", own)
	if settings := m.run("config"); strings.Contains(settings, "is paused") {
		t.Errorf("after resume and a restart:\n%s", settings)
	}
}

func TestJoinOutranksASavedInviteAndWarnsOfTheVariable(t *testing.T) {
	t.Parallel()
	first := newSwarm(t)
	second := newSwarmOf(t, generate(t, 2))
	m := newMachine(t)
	check(t, os.WriteFile(filepath.Join(m.data, "config.toml"), []byte(`join = "`+first.invite.String()+`"`), 0o600))
	m.run("join", second.invite.String())
	m.beginChat().wantReply(second.want)

	m = newMachine(t)
	m.run("join", second.invite.String())
	m.beginChat("--defaults", writeSettings(t, `join = "`+first.invite.String()+`"`)).wantReply(second.want)

	// An earlier version left no mark, and its saved invite came after the defaults.
	check(t, os.Remove(filepath.Join(m.data, "invite-chosen")))
	m.beginChat("--defaults", writeSettings(t, `join = "`+first.invite.String()+`"`)).wantReply(first.want)

	m = newMachine(t)
	own := writeSettings(t, `join = "`+first.invite.String()+`"`)
	m.daemon("serve", "--config", own)
	named := strings.TrimSpace(first.operator.run("invite", "friend"))
	m.run("join", named)
	if saved := string(readFile(t, own)); strings.Contains(saved, "join") {
		t.Errorf("the running node's file still has %q", saved)
	}

	join := first.volunteer().begin("join", second.invite.String())
	join.succeed()
	wantWords(t, join.stderr.String(), "KESTREL_JOIN")
}

func TestConfigDiskSaysWhatItDoes(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.daemon("serve")
	config := m.begin("config", "disk", "20MB")
	config.succeed()
	wantWords(t, config.stderr.String(), "donates nothing")

	m = s.volunteer()
	m.daemon("donate", "--defaults", writeSettings(t, `disk = "10MB"`))
	m.run("config", "disk", "20MB")
	m.run("config", "--unset", "disk")
	wantWords(t, m.run("config", "disk"), "10MB")
}

func TestCommandsThatRootRunsLeaveTheFolderToItsOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("only root can write in another user's folder")
	}
	const nobody = 65534
	s := newSwarm(t)
	eachFile := func(do func(path string, uid uint32)) {
		for _, pattern := range []string{".", "config.toml*", "operator", "operator/*", "operator/invites/*", "chatter", "chatter/*", "chatter/*/*"} {
			paths, err := filepath.Glob(filepath.Join(s.operator.data, pattern))
			check(t, err)
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil {
					do(path, info.Sys().(*syscall.Stat_t).Uid)
				}
			}
		}
	}
	eachFile(func(path string, _ uint32) { check(t, os.Chown(path, nobody, nobody)) })
	s.operator.run("config", "max-upload", "100MB/s")
	s.operator.run("invite", "friend")
	s.operator.run("rotate-key")
	s.operator.run("pull", model)
	eachFile(func(path string, uid uint32) {
		if uid != nobody {
			t.Errorf("%s now belongs to user %d", path, uid)
		}
	})
}

func TestALoweredCacheIsTrimmedWithoutAChat(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for _, donates := range []bool{false, true} {
		m := s.volunteer()
		m.run("export", model, filepath.Join(t.TempDir(), "model.gguf")) // This fills the cache, and keeps nothing.
		if donates {
			m.donate(0.1)
		}
		m.run("config", "cache", strconv.Itoa(modelBytes/2))
		held := 0
		for _, f := range m.files(wire.Chatter) {
			held += f.Slice.Bytes
		}
		if held == 0 || held > modelBytes/2 {
			t.Errorf("the cache has %d bytes under a cap of %d (a donor runs: %v)", held, modelBytes/2, donates)
		}
	}
}

func TestOnlyLimitsAreSavedInAHostsOwnSettingsFile(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	own := writeSettings(t, "")
	s.seed.kill()
	s.operator.daemon("seed", "--listen", "127.0.0.1:0", "--config", own)
	s.operator.run("config", "listen", "127.0.0.1:4321")
	s.operator.run("config", "max-upload", "100MB/s")
	if saved := string(readFile(t, own)); strings.Contains(saved, "listen") || !strings.Contains(saved, "100MB/s") {
		t.Errorf("the seed's file has %q", saved)
	}
}

func TestConfigRefusesWhatNoCommandCouldStartWith(t *testing.T) {
	t.Parallel()
	newMachine(t).begin("config", "patience", "0s").fail("at least 1s")
}
