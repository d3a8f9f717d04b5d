//go:build unix

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A terminal is a kestrel command in tmux, which gives it a pty and draws what it writes.
type terminal struct {
	on     *machine
	socket string
}

func (m *machine) terminal(args ...string) terminal { return m.terminalWith(`"$@"`, args...) }

// terminalWith runs a line of shell, in which "$@" is the kestrel command.
func (m *machine) terminalWith(line string, args ...string) terminal {
	if _, err := exec.LookPath("tmux"); err != nil && os.Getenv("CI") == "" {
		m.t.Skip("tmux is not installed; make test installs it")
	}
	dir, err := os.MkdirTemp("", "tmux") // a socket's path must be short
	check(m.t, err)
	tty := terminal{m, filepath.Join(dir, "socket")}
	m.t.Cleanup(func() {
		if m.t.Failed() {
			screen, _ := exec.Command("tmux", "-S", tty.socket, "capture-pane", "-p", "-S", "-").Output()
			m.t.Logf("the screen:\n%s", screen)
		}
		// A command that is only hung up on goes on writing to its folder, which the test is about to delete.
		pane, _ := exec.Command("tmux", "-S", tty.socket, "display-message", "-p", "#{pane_pid}").Output()
		if group, err := strconv.Atoi(strings.TrimSpace(string(pane))); err == nil && group > 1 {
			syscall.Kill(-group, syscall.SIGKILL)
		}
		exec.Command("tmux", "-S", tty.socket, "kill-server").Run()
		os.RemoveAll(dir)
	})
	script := `trap : INT; export KESTREL_KEEP_SHARING=${KESTREL_KEEP_SHARING-0}; ` + line + `; echo "exited with $?"; read -r _`
	tty.tmux(append([]string{"new-session", "-d", "-x", "120", "-y", "40", "sh", "-c", script, "sh", kestrel}, args...)...)
	return tty
}

func (tty terminal) tmux(args ...string) string {
	tty.on.t.Helper()
	return tty.on.spawn(exec.Command("tmux", append([]string{"-u", "-f", os.DevNull, "-S", tty.socket}, args...)...)).succeed()
}

func (tty terminal) screen() string {
	return strings.Join(strings.Fields(tty.tmux("capture-pane", "-p", "-J", "-S", "-")), " ")
}

// await waits until the screen ends with text.
func (tty terminal) await(text string) {
	tty.on.t.Helper()
	text = strings.Join(strings.Fields(text), " ")
	eventually(tty.on.t, fmt.Sprintf("the screen ends with %q", text), func() bool { return strings.HasSuffix(tty.screen(), text) })
}

func (tty terminal) press(keys ...string) { tty.tmux(append([]string{"send-keys"}, keys...)...) }

func (tty terminal) paste(text string) {
	tty.tmux("set-buffer", text)
	tty.tmux("paste-buffer", "-p")
}

func TestAConversationInATerminal(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	args := []string{"run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens)}
	tty := m.terminal(args...)
	// exchange sends what has been typed, and checks by the reply that it was exactly want.
	exchange := func(want string) {
		t.Helper()
		tty.press("Enter")
		tty.await(reference(t, s.file, want, tokens) + " >>>")
		tty.press("/clear", "Enter")
		tty.await("/clear >>>")
	}
	tty.await(">>>")

	tty.press("never mind", "C-c")
	tty.await("never mind >>>")
	tty.press("do kestrels hovr 鷹é", "BSpace", "Left", "Left", "Left", "e", "C-a", "why ")
	exchange("why do kestrels hover 鷹")

	const pasted = "three lines:\n\tone, and\n\nthé last"
	tty.paste(pasted)
	tty.await("thé last")
	exchange(pasted)

	tty.press(`"""two`, "Enter", `lines"""`)
	exchange("two\nlines")

	wantWords(t, m.run("list"), model)
	m.beginChat().wantReply(s.want)

	tty.press("the last one")
	exchange("the last one")
	tty.press("C-d")
	tty.await("exited with 0")

	tty = m.terminal(args...)
	tty.await(">>>")
	tty.press("Up", "Up")
	exchange("the last one")
}

func TestCtrlCStopsAReplyAndKeepsTheConversation(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	tty := m.terminal("run", model, "--temperature", "0", "--max-tokens", "100000", "--token-time", "100ms", "--private")
	tty.await(">>>")
	tty.press(prompt, "Enter")
	opening := strings.Join(strings.Fields(s.want)[:3], " ")
	eventually(t, "the reply begins", func() bool { return strings.Contains(tty.screen(), opening) })
	tty.press("C-c")
	tty.await("Stopped. >>>")

	// The same words get another reply, since what was said before the stop is part of the conversation.
	tty.press(prompt, "Enter")
	var second string
	eventually(t, "the second reply begins", func() bool {
		_, second, _ = strings.Cut(tty.screen(), "Stopped. >>> "+prompt)
		return len(strings.Fields(second)) > 30
	})
	if strings.HasPrefix(strings.TrimSpace(second), opening) {
		t.Errorf("the stopped turn was forgotten: %s", second)
	}
	tty.press("C-c")
	tty.await("Stopped. >>>")
	tty.press("/bye", "Enter")
	tty.await("exited with 0")
	if _, err := os.Stat(filepath.Join(m.data, "history")); err == nil {
		t.Error("a private conversation left its history on disk")
	}
}

func TestTextThatIsPastedDuringAReplyIsSentWhole(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	serve := m.daemon("serve")
	tty := m.terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	// The reply cannot end before the text has been pasted.
	serve.signal(syscall.SIGSTOP)
	tty.press(prompt, "Enter")
	history := filepath.Join(m.data, "history")
	eventually(t, "the message is sent", func() bool {
		saved, _ := os.ReadFile(history)
		return len(saved) > 0
	})
	time.Sleep(time.Second) // A paste that came before the editor had ended would prove nothing.
	pasted := "Fix this:\n" + strings.Repeat("Some words. ", 400) + "\nThe end."
	tty.paste(pasted)
	serve.signal(syscall.SIGCONT)
	tty.await("The end.")
	tty.press("Enter")
	eventually(t, "the text is sent as one message", func() bool {
		saved, _ := os.ReadFile(history)
		return strings.Contains(string(saved), strconv.Quote(pasted))
	})
}

func TestAConversationOutlastsARestartOfServe(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	serve := m.daemon("serve")
	tty := m.terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	tty.press(prompt, "Enter")
	tty.await(s.want + " >>>")
	serve.kill()
	serve = m.daemon("serve")
	tty.press("/retry", "Enter")
	tty.await("/retry " + s.want + " >>>")

	// This conversation has saved what is typed, which a private machine must not.
	serve.kill()
	m.daemon("serve", "--private")
	tty.press("/clear", "Enter")
	tty.await("/clear >>>")
	tty.press("a secret", "Enter")
	eventually(t, "the message is dealt with", func() bool {
		_, after, _ := strings.Cut(tty.screen(), "a secret")
		return strings.HasSuffix(after, ">>>") && len(strings.Fields(after)) > 1
	})
	if saved, err := os.ReadFile(filepath.Join(m.data, "history")); err != nil || strings.Contains(string(saved), "secret") {
		t.Errorf("the history has %q (%v)", saved, err)
	}
	tty.await(reference(t, s.file, "a secret", tokens) + " >>>")
}

func TestCtrlBackslashDuringAReplyDoesNotLeaveTheTerminalWithoutEcho(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	serve := m.daemon("serve")
	tty := m.terminalWith(`trap : QUIT; "$@"; stty -a | grep -ow -e -echo -e echo; echo ended; sleep 600`, "run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	serve.signal(syscall.SIGSTOP)
	tty.press(prompt, "Enter")
	eventually(t, "the message is sent", func() bool {
		saved, _ := os.ReadFile(filepath.Join(m.data, "history"))
		return len(saved) > 0
	})
	time.Sleep(time.Second) // A key that came before the editor had ended would prove nothing.
	tty.press(`C-\`)
	serve.signal(syscall.SIGCONT)
	eventually(t, "the command has ended", func() bool {
		tty.press("C-u", "C-d")
		return strings.Contains(tty.screen(), "echo ended")
	})
	if strings.Contains(tty.screen(), "-echo") {
		t.Error("the terminal has no echo")
	}
}

func TestTextThatIsPastedAfterFgIsSentWhole(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	serve := m.daemon("serve")
	// An interactive shell resets the terminal as this line does.
	tty := m.terminalWith(`set -m; "$@"; stty sane; printf '\033[?2004l'; echo suspended; read -r _; fg; echo "exited with $?"; sleep 600`, "run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	serve.signal(syscall.SIGSTOP)
	tty.press(prompt, "Enter")
	history := filepath.Join(m.data, "history")
	device := strings.TrimSpace(tty.tmux("display-message", "-p", "#{pane_tty}"))
	hasMode := func(flag string) bool {
		return slices.Contains(strings.Fields(m.spawn(exec.Command("sh", "-c", `stty -a < "$0"`, device)).succeed()), flag)
	}
	eventually(t, "the editor has ended, so that Ctrl-Z sends its signal", func() bool {
		saved, _ := os.ReadFile(history)
		return len(saved) > 0 && hasMode("isig")
	})
	time.Sleep(time.Second) // The editor has then also told the terminal to mark what is pasted, which the shell undoes.
	tty.press("C-z")
	tty.await("suspended")
	tty.press("Enter")
	eventually(t, "the terminal keeps keys again", func() bool { return hasMode("-icanon") })
	time.Sleep(time.Second) // The terminal is told to mark what is pasted only after that.
	pasted := "Fix this:\n" + strings.Repeat("Some words. ", 400) + "\nThe end."
	tty.paste(pasted)
	serve.signal(syscall.SIGCONT)
	tty.await("The end.")
	tty.press("Enter")
	eventually(t, "the text is sent as one message", func() bool {
		saved, _ := os.ReadFile(history)
		return strings.Contains(string(saved), strconv.Quote(pasted))
	})
	eventually(t, "the command has ended", func() bool {
		tty.press("C-d")
		return strings.Contains(tty.screen(), "exited with 0")
	})
}

func TestAConversationKeepsThePrivacyOfTheServeThatItBeganWith(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for _, flag := range []string{"--private", "--offline"} {
		m := s.volunteer()
		m.run("pull", "--all", model)
		serve := m.daemon("serve", flag)
		tty := m.terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
		tty.await(">>>")
		serve.kill()
		serve = m.daemon("serve")
		tty.press(prompt, "Enter")
		tty.await("restart it with " + flag + " >>>")

		serve.kill()
		tty.press("/retry", "Enter")
		tty.await("and then type /retry >>>")
		m.daemon("serve", flag)
		tty.press("/retry", "Enter")
		tty.await(s.want + " >>>")
	}
}

func TestNoHistoryIsKeptWhileAPrivateServeIsSuspended(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.run("pull", "--all", model)
	serve := m.daemon("serve")
	tty := m.terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	serve.kill()
	serve = m.daemon("serve", "--private")
	serve.signal(syscall.SIGSTOP)
	tty.press("a secret", "Enter")
	eventually(t, "the message is dealt with", func() bool {
		_, after, _ := strings.Cut(tty.screen(), "a secret")
		return strings.HasSuffix(after, ">>>") && len(strings.Fields(after)) > 1
	})
	if saved, _ := os.ReadFile(filepath.Join(m.data, "history")); strings.Contains(string(saved), "secret") {
		t.Errorf("the history has %q", saved)
	}
}

func TestAConversationUnderSudoLeavesItsFilesToTheFoldersOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a folder to another user")
	}
	const nobody = 65534
	s := newSwarm(t)
	m := s.volunteer()
	check(t, os.Chown(m.data, nobody, nobody))
	check(t, os.RemoveAll(filepath.Join(m.data, "told-of-uploads")))
	tty := m.terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	tty.press(prompt, "Enter")
	tty.await(s.want + " >>>")
	for _, name := range []string{"history", "told-of-uploads"} {
		info, err := os.Stat(filepath.Join(m.data, name))
		check(t, err)
		if owner := info.Sys().(*syscall.Stat_t).Uid; owner != nobody {
			t.Errorf("%s belongs to user %d", name, owner)
		}
	}
}

func TestMessagesAfterAVeryLongOneAreRecalled(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	var saved string
	for _, message := range []string{"an old one", strings.Repeat("word ", 20_000), prompt} {
		saved += fmt.Sprintf(`{"datetime":"2026-01-01T00:00:00Z","block":%q}`+"\n", message)
	}
	check(t, os.WriteFile(filepath.Join(m.data, "history"), []byte(saved), 0o600))
	tty := m.terminal("run", model)
	tty.await(">>>")
	tty.press("Up")
	tty.await(">>> " + prompt)
}

func TestAFullScreenKeepsItsPromptAndItsReplies(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	tty := m.terminalWith(`seq 100; "$@"`, "run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await("leave. >>>")
	tty.press(prompt, "Enter")
	shown := prompt + " " + s.want + " >>>"
	tty.await(shown)
	// The first of these ends at the edge of the screen, which is 120 columns wide.
	for _, text := range []string{" " + strings.Repeat("a", 115), strings.Repeat(" word", 60), " end"} {
		tty.press(text)
		shown += text
		eventually(t, "the screen has the reply and all that was typed", func() bool {
			return strings.HasSuffix(strings.ReplaceAll(tty.screen(), " ", ""), strings.ReplaceAll(shown, " ", ""))
		})
	}
	tty.press("C-c")
	tty.paste(strings.Repeat("a line\n", 60) + "the last")
	tty.await("the last")
	tty.press("C-c")
	tty.await(">>>")
}
