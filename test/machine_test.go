//go:build unix

package test

import (
	"encoding/json"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A machine is one user's data folder and environment.
type machine struct {
	t       testing.TB
	program string // the build of kestrel that it has
	data    string
	env     []string
	ip      string
	start   func(*exec.Cmd) error
}

func newMachine(t testing.TB) *machine {
	return &machine{
		t: t, program: kestrel, data: t.TempDir(), ip: "127.0.0.1", start: (*exec.Cmd).Start,
		// The tests' model is so small that a fill would bring all of it at once, and leave nothing missing to test with.
		env: []string{"KESTREL_HTTP=127.0.0.1:0", "KESTREL_HEADROOM=0", "KESTREL_NO_FILL=true"},
	}
}

// spawn starts a program in the machine's environment. It is killed, with its children, when the test ends.
func (m *machine) spawn(cmd *exec.Cmd) *process {
	m.t.Helper()
	p := &process{t: m.t, cmd: cmd, stdout: newOutput(m.t), stderr: newOutput(m.t), exited: make(chan struct{})}
	cmd.Env = slices.Concat(os.Environ(), []string{"KESTREL_DATA=" + m.data, "GORACE=atexit_sleep_ms=0", "KESTREL_NO_LAN=true"}, m.env)
	cmd.Stdout, cmd.Stderr = p.stdout.file, p.stderr.file
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	check(m.t, m.start(cmd))
	go func() {
		cmd.Wait()
		close(p.exited)
	}()
	m.t.Cleanup(func() {
		p.kill()
		if strings.Contains(p.stderr.String(), "DATA RACE") {
			m.t.Error("a data race")
		}
		if m.t.Failed() && p.stderr.String() != "" {
			m.t.Logf("%s said:\n%s", p, p.stderr.String())
		}
	})
	return p
}

// begin starts a kestrel command.
func (m *machine) begin(args ...string) *process {
	m.t.Helper()
	return m.spawn(exec.Command(m.program, args...))
}

// run returns the output of a command that must succeed.
func (m *machine) run(args ...string) string {
	m.t.Helper()
	return m.begin(args...).succeed()
}

// query reads a command's JSON into result.
func (m *machine) query(result any, args ...string) {
	m.t.Helper()
	check(m.t, json.Unmarshal([]byte(m.run(append(args, "--json")...)), result))
}

// daemon is a node that has said that it is working.
type daemon struct {
	*process
	on   *machine
	ID   wire.PeerID
	Port int
	URL  string
}

func (m *machine) daemon(args ...string) *daemon {
	m.t.Helper()
	cmd := exec.Command(m.program, append(args, "--json", "--tethered")...)
	_, err := cmd.StdinPipe() // which ends it even if the test binary crashes
	check(m.t, err)
	d := &daemon{process: m.spawn(cmd), on: m}
	check(m.t, json.Unmarshal([]byte(d.firstLine()), d))
	return d
}

// files returns the slices on the machine's disk for a role, finished or not.
func (m *machine) files(role wire.Role) []store.File {
	m.t.Helper()
	files, err := store.Survey(filepath.Join(m.data, role.String(), node.SlicesDir))
	check(m.t, err)
	return files
}

// slices returns the finished ones.
func (m *machine) slices(role wire.Role) []store.File {
	m.t.Helper()
	return slices.DeleteFunc(m.files(role), func(f store.File) bool { return !f.Final })
}

// soundSlices is like slices, and checks every byte of them.
func (m *machine) soundSlices(role wire.Role) []store.File {
	m.t.Helper()
	return slices.DeleteFunc(m.slices(role), func(f store.File) bool {
		err := f.Verify()
		if _, statErr := os.Stat(f.Path); err != nil && statErr == nil { // not merely evicted meanwhile
			m.t.Fatalf("%s is named as a finished slice, but: %v", f.Path, err)
		}
		return err != nil
	})
}

type process struct {
	t              testing.TB
	cmd            *exec.Cmd
	stdout, stderr output
	exited         chan struct{}
}

func (p *process) String() string { return "`" + strings.Join(p.cmd.Args[1:], " ") + "`" }

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) wait() (exitCode int) {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(hang):
		p.t.Fatalf("%s hangs", p)
	}
	return p.cmd.ProcessState.ExitCode()
}

func (p *process) succeed() (stdout string) {
	p.t.Helper()
	if code := p.wait(); code != 0 {
		p.t.Fatalf("%s exited with %d", p, code)
	}
	return p.stdout.String()
}

// fail waits for the process to fail with a message that has all the words.
func (p *process) fail(words ...string) {
	p.t.Helper()
	if code := p.wait(); code != 1 {
		p.t.Fatalf("%s exited with %d, want 1; it printed %q", p, code, p.stdout.String())
	}
	_, message, _ := strings.Cut(p.stderr.String(), "kestrel: ")
	wantWords(p.t, message, words...)
}

func (p *process) firstLine() string {
	p.t.Helper()
	eventually(p.t, p.String()+" prints a line", func() bool { return p.hasExited() || strings.Contains(p.stdout.String(), "\n") })
	line, _, ok := strings.Cut(p.stdout.String(), "\n")
	if !ok {
		p.t.Fatalf("%s exited without a word", p)
	}
	return line
}

// signal returns once a SIGKILL or a SIGSTOP has taken hold. Threads run on for a while after either is sent.
func (p *process) signal(sig syscall.Signal) {
	p.t.Helper()
	check(p.t, p.cmd.Process.Signal(sig))
	switch sig {
	case syscall.SIGKILL:
		p.wait()
	case syscall.SIGSTOP:
		_, err := syscall.Wait4(p.cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
		check(p.t, err)
	}
}

func (p *process) kill() {
	if !p.hasExited() {
		syscall.Kill(-p.cmd.Process.Pid, syscall.SIGKILL)
	}
	<-p.exited
}

// output is a file that can be read while a process writes it. All that the process wrote is there once it has exited.
// A pipe would have to be drained, with a time limit since the process's children may keep it open, and on a busy machine
// such a limit cuts the output short.
type output struct {
	t    testing.TB
	file *os.File
}

func newOutput(t testing.TB) output {
	file, err := os.CreateTemp("", "output")
	check(t, err)
	check(t, os.Remove(file.Name()))
	t.Cleanup(func() { file.Close() })
	return output{t, file}
}

func (o output) String() string {
	text, err := io.ReadAll(io.NewSectionReader(o.file, 0, math.MaxInt64))
	if err != nil {
		o.t.Error(err)
	}
	return string(text)
}

func wantWords(t testing.TB, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("%q is not in:\n%s", word, text)
		}
	}
}
