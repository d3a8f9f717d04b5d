//go:build unix

package test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
)

const sharingQuestion = "after each chat? [y/n]"

// chatAtTerminal sends the usual prompt from a line of shell, on a machine that has only its own answer to the question about sharing.
func (m *machine) chatAtTerminal(line string, flags ...string) terminal {
	m.t.Cleanup(func() { m.begin("stop").wait() })
	return m.terminalWith("unset KESTREL_KEEP_SHARING; "+line, append([]string{"run", "--max-tokens", strconv.Itoa(tokens), model, prompt}, flags...)...)
}

func (m *machine) lingers() bool {
	var ps struct {
		Until time.Time `json:"sharing_until"`
	}
	m.query(&ps, "ps")
	return !ps.Until.IsZero()
}

func TestAChatterThatAgreesGoesOnSharingUntilItIsStopped(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	tty := m.chatAtTerminal(`"$@"`, "--max-upload", "77Mbit")
	tty.await(sharingQuestion)
	tty.press("y", "Enter")
	tty.await("exited with 0")
	tty.tmux("kill-server")
	wantWords(t, m.run("ps"), "goes on uploading", "kestrel stop")
	wantWords(t, m.run("config", "max-upload"), "77Mbit")
	wantWords(t, m.run("list"), model)

	s.seed.kill()
	s.volunteer().beginChat().wantReply(s.want) // Only the process in the background has the weights.

	again := m.chatAtTerminal(`"$@"`)
	again.await("ends that. exited with 0")
	if strings.Contains(again.screen(), sharingQuestion) || !m.lingers() {
		t.Errorf("the answer was not kept: %s", again.screen())
	}
	m.run("stop")
	if m.lingers() || node.InUse(m.data) {
		t.Error("it goes on after kestrel stop")
	}
}

func TestAChatterThatDeclinesIsNotAskedAgain(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	for _, answer := range []string{"ls", "n"} { // What was typed ahead for the shell is no answer.
		tty := m.chatAtTerminal(`"$@"`)
		tty.await(sharingQuestion)
		tty.press(answer, "Enter")
		tty.await("exited with 0")
	}
	tty := m.chatAtTerminal(`"$@"`)
	tty.await("exited with 0")
	if strings.Contains(tty.screen(), sharingQuestion) || node.InUse(m.data) {
		t.Errorf("it asked again, or went on: %s", tty.screen())
	}
}

func TestScriptsAndPrivateOrMeteredMachinesDoNotGoOnSharing(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for _, line := range []string{`"$@" | cat`, `"$@" </dev/null`, `"$@" --private`, `"$@" --private | cat; "$@"`, `"$@" --monthly-cap 1TB`} {
		m := s.volunteer()
		m.run("config", "keep-sharing", "10m")
		m.chatAtTerminal(line).await("exited with 0")
		if node.InUse(m.data) {
			t.Errorf("it goes on after %s", line)
		}
	}
}

func TestSharingEndsInTimeAndGivesWayToOtherCommands(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	for name, next := range map[string]func(){
		"a private setting": func() { m.run("config", "private", "false") },
		"a monthly cap":     func() { m.run("config", "monthly-cap", "unlimited") },
		"an offline chat":   func() { m.beginChat("--offline").wantReply(s.want) },
		"serve":             func() { m.daemon("serve").kill() },
		"rm":                func() { m.run("rm", model) },
	} {
		m.chatAtTerminal(`"$@"`, "--keep-sharing", "10m").await("exited with 0")
		if !m.lingers() {
			t.Fatalf("it does not go on before %s", name)
		}
		if next(); m.lingers() {
			t.Errorf("it goes on after %s", name)
		}
	}
	m.chatAtTerminal(`"$@"`, "--keep-sharing", "2s").await("exited with 0")
	eventually(t, "its time is up", func() bool { return !node.InUse(m.data) })
}

func TestAChatInTheBackgroundOrInAScriptAsksNothing(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for _, line := range []string{`set -m; "$@" & wait $!`, `set -m; sh -c '"$@"; exit $?' sh "$@"`} {
		m := s.volunteer()
		tty := m.chatAtTerminal(line)
		tty.await("exited with 0")
		if screen := tty.screen(); strings.Contains(screen, sharingQuestion) || node.InUse(m.data) {
			t.Errorf("after %s: %s", line, screen)
		}
	}
}

func TestWhatIsSavedDuringAChatDecidesWhetherSharingGoesOn(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for name, value := range map[string]string{"keep-sharing": "0", "private": "true"} {
		m := s.volunteer()
		m.run("config", "keep-sharing", "10m")
		m.t.Cleanup(func() { m.begin("stop").wait() })
		tty := m.terminalWith(`unset KESTREL_KEEP_SHARING; "$@"`, "run", model)
		tty.await(">>>")
		m.run("config", name, value)
		tty.press("/bye", "Enter")
		tty.await("exited with 0")
		if node.InUse(m.data) {
			t.Errorf("it goes on although %s is %s", name, value)
		}
	}
}
