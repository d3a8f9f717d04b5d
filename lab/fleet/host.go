//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// leavePatience is how long a node that is told to leave has before it is killed.
const leavePatience = 20 * time.Second

// A host is one planned node. It outlasts the restarts of the node's process.
type host struct {
	*plan.Node
	nodeRecord
	dir string
	// process is nil while the node is down.
	process *process
	// gone means that the node will never run again.
	gone bool
}

type process struct {
	cmd *exec.Cmd
	// line is the socket on which the process takes orders and gives notes, as package member describes.
	line     *os.File
	gauges   member.Gauges
	stopping bool
}

func (m *machine) newHost(n *plan.Node) *host {
	h := &host{Node: n, nodeRecord: nodeRecord{Number: n.ID}, dir: filepath.Join(m.data, n.Name())}
	if n.Chat != nil {
		h.Turns = make([]turnRecord, len(n.Chat.Turns))
	}
	return h
}

func (h *host) logPath() string { return h.dir + ".log" }

// hasTurnsLeft reports whether a turn of the host's may yet end.
func (h *host) hasTurnsLeft() bool {
	return len(h.Turns) > 0 && !h.gone && h.Turns[len(h.Turns)-1].End == nil
}

func (h *host) isChatting() bool {
	return h.process != nil && slices.ContainsFunc(h.Turns, func(t turnRecord) bool { return t.Began != 0 && t.End == nil })
}

// goAheadOfNodes gives this process's threads the cores before any node, since all packets pass through them. New threads inherit that.
func goAheadOfNodes() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, -20) // If this fails, the count of late packets shows the effect.
	}
}

// becomeParent gives the calling thread what the nodes are to inherit. journal/lab-cost.md says why their timers have slack.
func becomeParent() error {
	return errors.Join(unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0), unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0))
}

func (m *machine) specOf(h *host) member.Spec {
	spec := member.Spec{
		ID: h.ID, Role: h.Role, DataDir: h.dir, DiskBytes: h.DiskBytes, Listen: listenAddr(h.ID).String(),
		Invite: m.invite, NewSwarm: m.record.Zero == 0, Started: member.Now(),
	}
	if h.Role == scenario.Seed {
		spec.OperatorDir = m.operatorDir()
	}
	if h.Chat != nil {
		spec.Model = m.model
		spec.Turns = workload.Turns(m.plan.Scenario, h.Chat)
		spec.TokenTime = time.Duration(m.plan.Scenario.Models[0].TokenMs * float64(time.Millisecond))
	}
	if m.profileEvery > 0 && (isServer(h.Node) || h.ID%m.profileEvery == 0) {
		spec.ProfilePrefix = filepath.Join(m.out, h.Name())
	}
	return spec
}

// start starts a host's process. The caller holds m.mu.
func (m *machine) start(h *host) {
	if h.gone || h.process != nil {
		return
	}
	spec := m.specOf(h)
	p, err := m.spawn(h)
	if err != nil {
		m.crashed(h, err)
		return
	}
	h.process = p
	if h.Started == 0 {
		h.Started = spec.Started
	}
	if h.Chat != nil {
		h.Turns[0].Began = spec.Started
	}
	m.carrier.sites[h.ID].live.Store(true)
	m.processes.Go(func() {
		_ = json.NewEncoder(p.line).Encode(spec) // If the process has exited, its notes end too.
		for notes := json.NewDecoder(p.line); ; {
			var n member.Note
			if notes.Decode(&n) != nil {
				break
			}
			m.locked(func() { m.noted(h, n) })
		}
		_ = p.cmd.Wait() // cmd.ProcessState says how the process ended.
		p.line.Close()
		if m.exited(h) {
			_ = os.RemoveAll(h.dir) // At worst the disk fills, which the nodes' logs show.
		}
	})
}

func (m *machine) spawn(h *host) (*process, error) {
	logFile, err := os.OpenFile(h.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	theirs := os.NewFile(uintptr(ends[1]), "line to the runner")
	defer theirs.Close()
	p := &process{cmd: exec.Command(m.program, "node"), line: os.NewFile(uintptr(ends[0]), "line to a node")}
	if !m.Weightless {
		p.cmd.Args = append(p.cmd.Args, fmt.Sprint("-down=", h.Link.DownMbit), fmt.Sprint("-up=", h.Link.UpMbit), fmt.Sprint("-scale=", m.plan.Scenario.Scale))
	}
	p.cmd.Env = append(p.cmd.Environ(), "GOMAXPROCS=1")
	if isServer(h.Node) {
		p.cmd.Env = append(p.cmd.Env, "GOMAXPROCS=4")
	}
	p.cmd.Stdout = logFile
	p.cmd.Stderr = logFile
	p.cmd.ExtraFiles = []*os.File{theirs}
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // An interrupt is for the runner alone.
	if err := m.carrier.namespace.Start(p.cmd); err != nil {
		return nil, errors.Join(err, p.line.Close())
	}
	return p, nil
}

func (m *machine) noted(h *host, n member.Note) {
	switch n.Kind {
	case member.Ready:
		if h.Ready == 0 {
			h.Ready = n.At
		}
	case member.Gauged:
		before := h.process.gauges
		h.Total.SentBytes += n.Gauges.SentBytes - before.SentBytes
		h.Total.ReceivedBytes += n.Gauges.ReceivedBytes - before.ReceivedBytes
		h.Total.Dials += n.Gauges.Dials - before.Dials
		h.process.gauges = *n.Gauges
	case member.Began:
		h.Turns[n.Turn].Began = n.At
	case member.Ended:
		h.Turns[n.Turn].End = &n
		if n.Error != "" {
			log.Printf("%s failed turn %d: %s", h.Name(), n.Turn, n.Error)
		}
		if n.Turn == len(h.Turns)-1 {
			m.after(h.Chat.StayS, func() { m.remove(h, scenario.Leave) })
		}
	}
}

// remove takes a host out of the swarm for good.
func (m *machine) remove(h *host, how scenario.Action) {
	h.gone = true
	m.stop(h, how)
}

// stop asks a host's process to leave, or silences its link and kills it, so that its peers hear nothing.
func (m *machine) stop(h *host, how scenario.Action) {
	p := h.process
	if p == nil {
		return
	}
	p.stopping = true
	if how != scenario.Leave {
		m.carrier.sites[h.ID].live.Store(false)
		_ = p.cmd.Process.Kill() // The process may just have exited.
		return
	}
	_ = json.NewEncoder(p.line).Encode(member.Leave)
	time.AfterFunc(leavePatience, func() { _ = p.cmd.Process.Kill() })
}

// exited records the end of a host's process, and reports whether its disk may go.
func (m *machine) exited(h *host) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := h.process
	h.process = nil
	state := p.cmd.ProcessState
	h.CPU += state.UserTime() + state.SystemTime()
	if !p.stopping || state.ExitCode() > 0 {
		m.crashed(h, errors.New(state.String()))
	}
	// The last packets of a node that has left say so to its peers, and are still in the device.
	m.after(1, func() { m.carrier.sites[h.ID].live.Store(h.process != nil) })
	return h.gone && !m.over
}

func (m *machine) crashed(h *host, err error) {
	h.gone = true
	what := fmt.Sprintf("%s at %.1f s: %v", h.Name(), m.record.seconds(member.Now()), err)
	m.record.Crashes = append(m.record.Crashes, what)
	log.Print("crashed: ", what)
	m.keepLog(h)
}
