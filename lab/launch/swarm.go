//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/kernel"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// The machines of a trial. The donors follow, and the tricklers come last.
const (
	tracker = iota
	seed
	firstDonor
)

const (
	sliceBytes  = 21e6
	trickleMbit = 0.5
)

// A swarm is the processes of one trial.
type swarm struct {
	program, dir string
	links        *kernel.Net
	running      []*exec.Cmd
}

func (t trial) plan() *plan.Plan {
	p := &plan.Plan{Scenario: &scenario.Scenario{Scale: 1}}
	add := func(count int, downMbit, upMbit float64) {
		for range count {
			link := plan.Link{DownMbit: downMbit, UpMbit: upMbit, DelayMs: t.rttMs / 4, BufferMs: 100}
			p.Nodes = append(p.Nodes, plan.Node{ID: len(p.Nodes), Link: link, NAT: scenario.Open, Misbehaviour: scenario.Honest})
		}
	}
	add(1, 1000, 1000)
	add(1, 1000, t.seedMbit)
	add(t.donors, t.downMbit, t.upMbit)
	add(t.tricklers, trickleMbit, trickleMbit)
	return p
}

// run builds the swarm, publishes the model and watches it spread.
func (t trial) run(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp("", "launch")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	p := t.plan()
	links, err := kernel.Create(filepath.Join(dir, "links"), p)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, links.Close()) }()
	for id := range p.Nodes {
		links.Start(id)
	}
	links.StartClock()

	s := &swarm{program: t.program, dir: dir, links: links}
	defer s.stop()
	file := filepath.Join(dir, "model.gguf")
	shape := []string{"--layers", "1", "--top-k", "1", "--experts", strconv.Itoa(t.slices), "--slice", strconv.Itoa(sliceBytes) + "B"}
	if _, err := s.operate(append([]string{"generate", file}, shape...)...); err != nil {
		return err
	}
	// Each donor has room for at least one slice. A donor keeps a little of its disk for repairs, so it gets half a slice more.
	diskBytes := (max(t.copies*float64(t.slices)/float64(t.donors), 1) + 0.5) * sliceBytes
	if err := s.gather(ctx, t.donors+t.tricklers, int64(diskBytes)); err != nil {
		return err
	}
	if _, err := s.operate("publish", file, "--name", "new", "--no-profile"); err != nil {
		return err
	}
	return t.watch(ctx, s)
}

// gather starts the tracker, the seed and the donors, and returns when all are in touch.
func (s *swarm) gather(ctx context.Context, donors int, diskBytes int64) error {
	if _, err := s.operate("init", s.links.Listen(tracker).String()); err != nil {
		return err
	}
	invite, err := s.operate("invite")
	if err != nil {
		return err
	}
	err = errors.Join(
		s.start(tracker, "operator", "tracker", "--new-swarm"),
		s.start(seed, "operator", "seed", "--listen", s.links.Listen(seed).String()),
	)
	for id := firstDonor; id < firstDonor+donors && err == nil; id++ {
		err = s.start(id, "donor-"+strconv.Itoa(id), "donate", "--join", invite, "--disk", fmt.Sprintf("%dB", diskBytes))
	}
	if err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for ctxtime.Sleep(ctx, time.Second) {
		if status, err := s.status(ctx); err == nil && status.Ready && status.Donors+status.Newcomers >= donors {
			ctxtime.Sleep(ctx, wire.Heartbeat) // Every node learns whether it can be dialled.
			return nil
		}
	}
	return fmt.Errorf("the donors have not all joined: %w", ctx.Err())
}

func (s *swarm) command(machine int, folder string, args ...string) *exec.Cmd {
	return s.links.Command(machine, append([]string{s.program, "--data", filepath.Join(s.dir, folder)}, args...))
}

// operate runs one of the operator's commands on the tracker's machine, and returns what it printed.
func (s *swarm) operate(args ...string) (string, error) {
	var complaint strings.Builder
	cmd := s.command(tracker, "operator", args...)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("kestrel %s: %w: %s", strings.Join(args, " "), err, complaint.String())
	}
	return strings.TrimSpace(string(output)), nil
}

func (s *swarm) status(ctx context.Context) (status wire.Status, err error) {
	output, err := s.operate("status", "--json")
	if err := errors.Join(ctx.Err(), err); err != nil {
		return status, err
	}
	return status, json.Unmarshal([]byte(output), &status)
}

func (s *swarm) start(machine int, folder string, args ...string) error {
	cmd := s.command(machine, folder, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.running = append(s.running, cmd)
	return nil
}

func (s *swarm) stop() {
	for _, cmd := range s.running {
		_ = cmd.Process.Kill() // The process may have ended already.
		_ = cmd.Wait()
	}
}
