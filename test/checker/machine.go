//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// These are the roles of nodes. Each is also the name of that role's folder on disk.
const (
	tracker = "tracker"
	seed    = "seed"
	donor   = "donor"
	chatter = "chatter"
)

const httpAddr = "127.0.0.1:4180"

// A machine has a network stack, a disk and a clock of its own, and runs one node.
type machine struct {
	swarm      *swarm
	name, role string
	// misbehaviour names the way in which the node misbehaves. It is empty if the node is honest.
	misbehaviour string
	// invite is the node's personal invite. It is empty if the node uses the public one.
	invite string
	// joinsByCommand means that the machine's commands are given no invite, and use the swarm that it joined last.
	joinsByCommand bool
	// steady means that no fault restarts the node. A restart would hide that a node had got stuck, or that it decays as it runs.
	steady bool
	// outdated means that the node still runs the older program, and upgradeDue that it is to be upgraded before its next fault.
	outdated, upgradeDue atomic.Bool

	host *netns.Host
	// plug names the device that joins the machine to the internet's bridge.
	plug string
	api  client
	log  *os.File
	args []string
	// model is the model that the machine chats with, if it is a chatter.
	model *model
	*drive

	// Only the goroutine that injects the machine's faults may use skew and process.
	skew    time.Duration
	process *process

	// chatting is held for the whole of each turn.
	chatting sync.Mutex
	// activeFaults is how many faults are in force on the machine.
	activeFaults atomic.Int32
	// healedAt is when the machine's last fault ended, in Unix nanoseconds.
	healedAt atomic.Int64
}

type process struct {
	*exec.Cmd
	exitExpected atomic.Bool
	exited       chan struct{}
}

// watchProcess waits for a command that has been started, and calls died if it ends before the checker has decided to stop it.
func watchProcess(cmd *exec.Cmd, died func(error)) *process {
	p := &process{Cmd: cmd, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		if err := p.Wait(); !p.exitExpected.Load() {
			died(err)
		}
	}()
	return p
}

// whyStopped returns the line of a log in which the last process that was started says why it stopped, or else its last line.
func whyStopped(log string) (why string) {
	_, latest, _ := strings.Cut(log[max(0, strings.LastIndex(log, " starting kestrel")):], "\n")
	for line := range strings.Lines(latest) {
		if why = strings.TrimSpace(line); strings.Contains(line, `msg="shutting down"`) {
			break
		}
	}
	return why
}

// ownSession keeps a node out of the checker's process group. When the shell that started the checker ends while a member
// of that group is paused, the kernel sends SIGHUP and SIGCONT, and a node takes SIGHUP as an order to stop.
func ownSession() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// newMachine plugs a machine in, behind a router unless nat is empty.
func (s *swarm) newMachine(name, role string, nat netns.NAT) (_ *machine, err error) {
	m := &machine{swarm: s, name: name, role: role}
	if nat == "" {
		m.host, err = s.internet.Host()
		if err != nil {
			return nil, err
		}
		m.plug = m.host.Plug
	} else {
		router, err := s.internet.Router(nat)
		if err != nil {
			return nil, err
		}
		m.host, err = router.Host()
		if err != nil {
			return nil, err
		}
		m.plug = router.Plug
	}
	m.api = client{&http.Client{Transport: &http.Transport{DialContext: m.dial}}, "http://" + httpAddr}
	m.log, err = os.Create(filepath.Join(s.dir, "logs", name+".log"))
	if err != nil {
		return nil, err
	}
	m.drive, err = mountDrive(filepath.Join(s.dir, "disks", name), role)
	return m, err
}

func (m *machine) dial(_ context.Context, network, addr string) (conn net.Conn, err error) {
	err = m.host.Do(func() error {
		conn, err = dialWithin(network, addr, time.Second)
		return err
	})
	return conn, err
}

func (m *machine) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = ownSession()
	cmd.Env = []string{
		"HOME=" + m.dir, "KESTREL_DATA=" + m.dir, "KESTREL_HEADROOM=0",
		"GOMAXPROCS=2", "GORACE=halt_on_error=1 atexit_sleep_ms=0",
		"KESTREL_THREADS=1", "KESTREL_LLAMA_DIR=" + os.Getenv("KESTREL_LLAMA_DIR"),
	}
	if !m.joinsByCommand {
		cmd.Env = append(cmd.Env, "KESTREL_JOIN="+cmp.Or(m.invite, m.swarm.invite))
	}
	return cmd
}

// run runs a verb to its end, and returns its standard output. Its error has what it wrote to standard error.
func (m *machine) run(ctx context.Context, args ...string) (string, error) {
	// The operator's commands share a folder with the seed, and an older seed cannot sign what a newer program has written.
	if m == m.swarm.seed && m.outdated.Load() {
		return m.runProgram(ctx, m.swarm.older, args...)
	}
	return m.runProgram(ctx, m.swarm.kestrel, args...)
}

func (m *machine) runProgram(ctx context.Context, program string, args ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd := m.command(ctx, program, args...)
	cmd.Stdout = &stdout
	cmd.Stderr = &stderr
	err := m.host.Start(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(program), args[0], err, strings.TrimSpace(stderr.String()))
	}
	return stdout.String(), err
}

// order runs a verb that must succeed, and returns its standard output.
func (m *machine) order(args ...string) string {
	out, err := m.run(m.swarm.life, args...)
	m.swarm.must(err)
	return out
}

// start starts the node, and waits until it answers or has exited.
func (m *machine) start(flags ...string) {
	s := m.swarm
	program := s.kestrel
	switch {
	case m.misbehaviour != "":
		program = s.liar
	case m.outdated.Load():
		program = s.older
	case m.skew != 0:
		program = s.skewed
	}
	cmd := m.command(s.life, program, append(m.args, flags...)...)
	cmd.Env = append(cmd.Env, fmt.Sprint("CLOCK_SKEW_S=", int(m.skew.Seconds())))
	cmd.Stdout = m.log
	cmd.Stderr = m.log
	m.note("starting %s, with CLOCK_SKEW_S at %v", filepath.Base(program), m.skew)
	if err := m.host.Start(cmd); err != nil {
		s.abort(err)
		return
	}
	p := watchProcess(cmd, func(err error) {
		if s.life.Err() == nil {
			s.record.add(event{Node: m.name, Exit: &exit{Status: fmt.Sprint(err), Said: whyStopped(m.said())}})
		}
	})
	m.process = p
	ctx, cancel := context.WithTimeout(s.life, hang)
	defer cancel()
	if !until(ctx, func() bool { return m.misbehaviour != "" || p.hasExited() || m.api.answers(ctx) }) {
		s.abort(fmt.Errorf("%s does not answer", m.name))
	}
}

// stop ends the node with a signal. One that is asked to leave must not hang.
func (m *machine) stop(sig syscall.Signal) {
	p := m.process
	if p == nil {
		return
	}
	p.exitExpected.Store(true)
	m.signal(sig)
	select {
	case <-p.exited:
	case <-time.After(hang):
		m.swarm.abort(fmt.Errorf("%s ignores the signal %q", m.name, sig))
	}
	m.process = nil
}

func (m *machine) signal(sig syscall.Signal) {
	if m.process != nil {
		m.process.Process.Signal(sig) //nolint:errcheck // an exit is recorded by itself
	}
}

// freeze pauses the node for as long as f runs.
func (m *machine) freeze(f func()) {
	m.signal(syscall.SIGSTOP)
	f()
	m.signal(syscall.SIGCONT)
}

// killChildren kills the processes that the node has started, and waits until they are gone.
func (m *machine) killChildren() {
	if m.process == nil {
		return
	}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", m.process.Process.Pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // The read fails if the thread has ended.
		for child := range strings.FieldsSeq(string(children)) {
			if pid, err := strconv.Atoi(child); err == nil && syscall.Kill(pid, syscall.SIGKILL) == nil {
				until(m.swarm.life, func() bool { return syscall.Kill(pid, 0) != nil })
			}
		}
	}
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// note adds a line of the checker's to the node's log.
func (m *machine) note(format string, args ...any) {
	fmt.Fprintf(m.log, "--- %s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// calmFor reports whether the machine has been free of faults for at least the given time.
func (m *machine) calmFor(d time.Duration) bool {
	return m.activeFaults.Load() == 0 && time.Since(time.Unix(0, m.healedAt.Load())) >= d
}

// said returns the node's log.
func (m *machine) said() string {
	log, err := os.ReadFile(m.log.Name())
	m.swarm.must(err)
	return string(log)
}
