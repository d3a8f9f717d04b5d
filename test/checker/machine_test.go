//go:build linux

package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
)

// The test runs itself in the background of a shell, pauses a node there, and has the shell end.
func TestAPausedNodeOutlivesTheShellThatStartedTheChecker(t *testing.T) {
	const inside = "CHECKER_TEST_IN_A_SHELL"
	if os.Getenv(inside) != "" {
		pauseUntilTheShellEnds(t)
		return
	}
	shell := exec.Command("sh", "-c", `"$@" & read line`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	shell.Env = append(os.Environ(), inside+"=1")
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := shell.StdinPipe()
	check(t, err)
	output, err := shell.StdoutPipe()
	check(t, err)
	check(t, shell.Start())
	defer shell.Wait()
	lines := bufio.NewScanner(output)
	lines.Scan()
	input.Close()
	if lines.Scan(); lines.Text() != "signal: killed" {
		t.Errorf("the node should have lived until the checker killed it, but it ended with %q", lines.Text())
	}
}

// pauseUntilTheShellEnds prints a line once its node is paused, and another that says how the node ended.
func pauseUntilTheShellEnds(t *testing.T) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // Some kernels hang up on the whole group.
	m := &machine{swarm: &swarm{}, drive: &drive{}}
	node := m.command(t.Context(), "cat")
	input, err := node.StdinPipe()
	check(t, err)
	echo, err := node.StdoutPipe()
	check(t, err)
	check(t, node.Start())
	check(t, node.Process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(node.Process.Pid, nil, syscall.WUNTRACED, nil)
	check(t, err)

	shell := os.Getppid()
	fmt.Println("paused")
	until(t.Context(), func() bool { return os.Getppid() != shell })
	node.Process.Signal(syscall.SIGCONT)
	fmt.Fprintln(input)
	echo.Read(make([]byte, 1))
	node.Process.Kill()
	fmt.Println(node.Wait())
}

func TestAnExitIsReportedWithTheNodesReason(t *testing.T) {
	const earlier = "--- 1 starting kestrel\nmsg=\"shutting down\" reason=SIGTERM\n--- 2 starting kestrel\n"
	for log, want := range map[string]string{
		earlier + "msg=\"shutting down\" reason=SIGHUP\nmsg=\"handing over\"\n": "SIGHUP",
		earlier + "msg=hello\nkestrel: the node is stopping\n":                  "the node is stopping",
	} {
		if got := whyStopped(log); !strings.HasSuffix(got, want) {
			t.Errorf("got %q, and want %q", got, want)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
