//go:build unix

package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

// These tests are of commands that work through another kestrel, or whose terminal or pipe goes away.

func TestACommandIsNotAnsweredFromAnotherSwarm(t *testing.T) {
	t.Parallel()
	other := newSwarmOf(t, generate(t, 2))
	own := newSwarm(t)
	byCommand := newMachine(t)
	byCommand.run("join", own.invite.String())
	byVariable := newMachine(t)
	byVariable.env = append(byVariable.env, "KESTREL_JOIN="+own.invite.String())
	for _, m := range []*machine{byCommand, byVariable} {
		m.daemon("serve", "--join", other.invite.String())
		m.beginChat().fail("different swarm")
		m.begin("rm", model).fail("different swarm")
		m.beginChat("--join", other.invite.String()).wantReply(other.want)
	}
}

func TestASettingThatChangesAReplyIsNotIgnored(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	file := llamatest.Model{Arch: llamatest.Qwen3MoE}.Write(t)
	want := newMachine(t).run("run", "--file", file, "--context", "512", "--threads", "1", "--max-tokens", strconv.Itoa(tokens), prompt)
	s.operator.run("publish", file, "--no-profile", "--name", model)
	s.awaitCatalog()
	m := s.volunteer()
	m.daemon("serve", "--context", "512", "--threads", "1")
	m.beginChat("--context", "1024").fail("--context can change a reply")
	m.env = append(m.env, "KESTREL_CONTEXT=1024")
	m.beginChat().fail("--context can change a reply")
	m.beginChat("--context", "512", "--gpu-layers", "-1").wantReply(want)
}

func TestPauseSaysThatItWasNotHeard(t *testing.T) {
	t.Parallel()
	m := newSwarm(t).volunteer()
	m.daemon("serve").signal(syscall.SIGSTOP)
	m.begin("pause").fail("saved but not applied")
}

func TestTrafficIsCountedWhenThePipeOrTheTerminalCloses(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	args := []string{"run", "--max-tokens", "100000", "--token-time", "20ms", model, prompt}
	for name, chat := range map[string]func(*machine){
		"pipe": func(m *machine) {
			m.spawn(exec.Command("sh", append([]string{"-c", `"$@" | head -c 1`, "sh", kestrel}, args...)...)).succeed()
		},
		"terminal": func(m *machine) {
			// A child inherits the ignoring of SIGHUP, as under nohup, unless this process catches it.
			hangups := make(chan os.Signal, 1)
			signal.Notify(hangups, syscall.SIGHUP)
			chat := m.begin(args...)
			signal.Stop(hangups)
			eventually(t, "the reply begins", func() bool { return chat.stdout.String() != "" })
			chat.signal(syscall.SIGHUP)
			chat.wait()
		},
	} {
		m := s.volunteer()
		chat(m)
		var status control.Status
		m.query(&status, "config")
		if status.Traffic.MonthBytes < denseBytes {
			t.Errorf("after the %s closed, the month's total is %d bytes", name, status.Traffic.MonthBytes)
		}
	}
}

// A proxy that speaks HTTP/1.0 takes an orderly close for the end of the reply.
func TestAKilledServerDoesNotEndAStreamInOrder(t *testing.T) {
	t.Parallel()
	server := newSwarm(t).volunteer().daemon("serve", "--token-time", "20ms")
	conn, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
	check(t, err)
	defer conn.Close()
	body := fmt.Sprintf(`{"model": %q, "stream": true, "max_tokens": 100000, "messages": [{"role": "user", "content": "hello"}]}`, model)
	fmt.Fprintf(conn, "POST /v1/chat/completions HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	stream := bufio.NewReader(conn)
	for line := ""; !strings.HasPrefix(line, "data: "); {
		line, err = stream.ReadString('\n')
		check(t, err)
	}
	server.kill()
	if _, err := io.ReadAll(stream); err == nil {
		t.Error("half a reply ended as a whole one does")
	}
}

func TestTypedMarksStayWithTheirLetters(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	tty := s.volunteer().terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	// The last text is long enough for one of the editor's reads to end inside a character.
	for _, text := range []string{"ไม่ใช่ ข้าว", "मुझे पैसे नहीं चाहिए", "می\u200cخواهم", strings.Repeat("鷹", 400)} {
		tty.press("-l", text)
		tty.press("Enter")
		tty.await(reference(t, s.file, text, tokens) + " >>>")
		tty.press("/clear", "Enter")
		tty.await("/clear >>>")
	}
}

func TestATypedTabReachesTheModel(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	tty := s.volunteer().terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	tty.press("one", "Tab", "two", "Enter")
	tty.await(reference(t, s.file, "one\ttwo", tokens) + " >>>")
}

func TestAPastedDocstringIsSentAsItIs(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	tty := s.volunteer().terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	for _, last := range []string{"import os", `USAGE = """Run it."""`} {
		module := `"""A module."""` + "\n" + last
		tty.paste(module)
		tty.await(last)
		tty.press("Enter")
		tty.await(reference(t, s.file, module, tokens) + " >>>")
		tty.press("/clear", "Enter")
		tty.await("/clear >>>")
	}
}

func TestADonorsAPIListsAWithdrawnModelThatItsOwnerHas(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.run("pull", "--all", model)
	s.operator.run("withdraw", model)
	s.awaitCatalog()
	m.run("list")
	response, err := http.Get(m.donate(1).URL + "/v1/models")
	if body := fetch(t, response, err); !strings.Contains(body, `"id":"`+model+`"`) {
		t.Errorf("the models are %s", body)
	}
}

func TestAPrivateMachineKeepsNoHistory(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for name, becomePrivate := range map[string]func(*machine){
		"an earlier chat":  func(m *machine) { m.beginChat("--private").succeed() },
		"a running server": func(m *machine) { m.daemon("serve", "--private") },
	} {
		m := s.volunteer()
		becomePrivate(m)
		tty := m.terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
		tty.await(">>>")
		tty.press(prompt, "Enter")
		tty.await(s.want + " >>>")
		if _, err := os.Stat(filepath.Join(m.data, "history")); err == nil {
			t.Errorf("a machine that %s made private has a history", name)
		}
	}
}

func TestAConversationWhoseOutputIsRedirected(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	log := filepath.Join(t.TempDir(), "log")
	tty := s.volunteer().terminalWith(`"$@" >`+log, "run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	const pasted = "two lines,\npasted"
	tty.paste(pasted)
	tty.await("pasted")
	tty.press("Enter")
	tty.await("pasted >>>")
	tty.press("C-d")
	tty.await("exited with 0")
	if got, err := os.ReadFile(log); string(got) != reference(t, s.file, pasted, tokens) {
		t.Errorf("the log has %q (%v)", got, err)
	}
}
