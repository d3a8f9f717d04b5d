//go:build unix

package test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The verbs work alike on their own and through a running serve.
func TestManagingModels(t *testing.T) {
	t.Parallel()
	for name, serving := range map[string]bool{"alone": false, "through serve": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			m := newMachine(t)
			joining := m.begin("join", s.invite.String())
			wantWords(t, joining.succeed(), model)
			wantWords(t, joining.stderr.String(), "also uploads", "--max-upload")
			if serving {
				m.daemon("serve")
			}
			wantLocal := func(after string, want int64) {
				t.Helper()
				var shown inventory.Model
				m.query(&shown, "show", model)
				if shown.LocalBytes != want {
					t.Errorf("after %s it has %d bytes, want %d", after, shown.LocalBytes, want)
				}
			}

			m.run("pull", model)
			wantLocal("pulling the hot set of an unused model", denseBytes)
			first := m.beginChat()
			first.wantReply(s.want)
			wantWords(t, first.stderr.String(), "A first chat", "The disk has room", "meaningless words")
			m.run("pull", "--all", model)
			wantLocal("pulling all", modelBytes)
			wantWords(t, m.run("list"), model, "100.0%")
			m.run("rm", model)
			wantLocal("rm", 0)

			s.seed.kill()
			whole, err := os.ReadFile(s.file)
			check(t, err)
			whole[len(whole)-1] ^= 1
			m.run("import", model, writeFile(t, whole))
			wantLocal("importing a damaged file", modelBytes-sliceBytes)
			m.run("import", model, s.file)
			wantLocal("importing the right one", modelBytes)
			m.beginChat().wantReply(s.want)
			wantWords(t, m.run("__complete", "run", ""), model)
			wantWords(t, m.run("rm", model), "Freed 0 B", "imported")
		})
	}
}

// A prompt may come from a file in another encoding.
func TestAPromptKeepsItsBytesThroughServe(t *testing.T) {
	t.Parallel()
	const latin1 = "caf\xe9 cr\xe8me"
	s := newSwarm(t)
	m := s.volunteer()
	m.daemon("serve")
	m.begin("run", "--max-tokens", strconv.Itoa(tokens), model, latin1).wantReply(reference(t, s.file, latin1, tokens))
}

func TestPullTakesWhatOthersUse(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	first := s.volunteer()
	first.daemon("serve")
	first.beginChat().wantReply(s.want)

	second := s.volunteer()
	eventually(t, "a pull brings what the first chat used", func() bool {
		second.run("pull", model)
		return len(second.slices(wire.Chatter)) == len(first.slices(wire.Chatter))
	})
}

func TestSettingsComeFromFlagsThenEnvironmentThenFile(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := newMachine(t)
	config := filepath.Join(m.data, "config.toml")
	check(t, os.WriteFile(config, []byte("join = '"+s.invite.String()+"'\ncache = '1kB'\ndisk = '20GB'\n"), 0o600))
	m.beginChat().fail("1.0 kB", "too small")
	m.env = append(m.env, "KESTREL_CACHE=2kB")
	m.beginChat().fail("2.0 kB", "too small")
	m.beginChat("--cache", "1GB").wantReply(s.want)

	check(t, os.WriteFile(config, []byte("max-uplaod = '1MB'\n"), 0o600))
	m.begin("list").fail(config, "max-uplaod")
}

func TestDoctor(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	wantWords(t, m.run("doctor"), s.trackerAddr()+" answers", "peers can connect to this machine directly", "room for", "synthetic models run")

	s.tracker.kill()
	failing := m.begin("doctor", "--headroom", "1EB")
	failing.fail("will not work")
	wantWords(t, failing.stdout.String(), "no tracker answers", "ask the operator", "less than --headroom", "Free some space")
}

func TestSecondTrackerCarriesOn(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	addr, err := loopback.FreeAddr()
	check(t, err)
	second := newMachine(t).daemon("tracker", "--join", s.invite.String(), "--listen", addr)
	id, err := second.ID.MarshalText()
	check(t, err)
	wantWords(t, s.operator.run("trackers", "--add", string(id)+"@"+addr), addr, s.trackerAddr())
	s.awaitCatalog()

	chatter := s.volunteer() // with the invite that names only the first
	chatter.run("list")
	s.tracker.kill()
	chatter.beginChat().wantReply(s.want)
	wantWords(t, chatter.run("status"), model)
	wantWords(t, chatter.run("doctor"), addr+" answers")
}

func TestEveryRoleStopsCleanly(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	for _, d := range []*daemon{s.volunteer().daemon("serve"), s.donor(1), s.seed, s.tracker} {
		d.signal(syscall.SIGTERM)
		d.succeed()
	}
}

func TestHelp(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	wantWords(t, m.run("--version"), "kestrel version")
	for _, shell := range []string{"bash", "zsh", "fish", "powershell"} {
		wantWords(t, m.run("completion", shell), "kestrel")
	}
	for line := range strings.Lines(m.run("__complete", "")) {
		if verb, _, ok := strings.Cut(line, "\t"); ok && verb != "help" && verb != "completion" {
			wantWords(t, m.run(verb, "--help"), "Examples:\n  kestrel "+verb)
		}
	}
}
