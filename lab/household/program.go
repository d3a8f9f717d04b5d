//go:build linux

package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/kernel"
)

// With -program, each node is the real program. The senders hold one model, which the home
// pulls, and the home holds another, which the receivers pull. The seed has left.
const (
	modelDown = "down"
	modelUp   = "up"
)

// A swarm is the real program's part in one trial.
type swarm struct {
	program, dir, invite string
	links                *kernel.Net
	tracker              *exec.Cmd
}

// startSwarm publishes the models, starts the tracker, and puts each model on its holders' disks.
func (t trial) startSwarm(program, dir string, links *kernel.Net, span time.Duration) (s *swarm, err error) {
	s = &swarm{program: program, dir: dir, links: links}
	do := func(args ...string) string {
		if err != nil {
			return ""
		}
		var output []byte
		output, err = s.command(args...).Output()
		if failure, ok := err.(*exec.ExitError); ok { //nolint:errorlint // Output does not wrap it
			err = fmt.Errorf("kestrel %s: %s", strings.Join(args, " "), failure.Stderr)
		}
		return strings.TrimSpace(string(output))
	}
	operator := filepath.Join(dir, "operator")
	do("init", "--data", operator, links.Listen(tracker).String())
	s.invite = do("invite", "--data", operator)

	slices := map[string]int{
		modelDown: slicesFor(min(t.home.DownMbit, float64(t.senders)*t.peer.UpMbit), span),
		modelUp:   slicesFor(t.home.UpMbit*max(1, t.laterRate), span),
	}
	if t.oneSlice {
		slices[modelDown] = 1
	}
	file := func(model string) string { return filepath.Join(dir, model+".gguf") }
	for model, count := range slices {
		do("generate", file(model), "--layers", "1", "--top-k", "1", "--slice", "20MB", "--experts", strconv.Itoa(count), "--seed", strconv.Itoa(len(model)))
		do("publish", "--no-profile", "--data", operator, file(model), "--name", model)
	}
	s.tracker = s.command("tracker", "--data", operator, "--new-swarm")
	seed := s.command("seed", "--data", operator)
	for _, cmd := range []*exec.Cmd{s.tracker, seed} {
		if err == nil {
			err = cmd.Start()
		}
	}
	defer stop(seed)
	for model := range slices {
		do("import", "--copy", "--data", filepath.Join(dir, model), "--join", s.invite, model, file(model))
	}
	return s, err
}

func slicesFor(mbit float64, span time.Duration) int {
	return int(mbit*1e6/8*span.Seconds()/sliceBytes) + 2
}

// command runs the program on the tracker's machine.
func (s *swarm) command(args ...string) *exec.Cmd {
	return s.links.Command(tracker, append([]string{s.program}, args...))
}

func stop(cmd *exec.Cmd) {
	if cmd != nil && cmd.Process != nil {
		_ = cmd.Process.Signal(syscall.SIGTERM) // The process may have ended already.
		_ = cmd.Wait()
	}
}

// useProgram changes the parts so that the real program runs in place of each bare node.
func (s *swarm) useProgram(parts []part) (changed []part, err error) {
	for _, p := range parts {
		if p.Kind == kindNode && p.Machine == tracker {
			continue
		}
		if p.Kind == kindNode {
			p.Kind = kindProgram
			p.Program = s.program
			p.Invite = s.invite
			p.Data = filepath.Join(s.dir, strconv.Itoa(p.Machine))
			holds := modelDown
			switch {
			case p.Machine == home && len(p.Sources) > 0:
				holds = modelUp
				p.Pulls = modelDown
			case p.Machine == home:
				holds = modelUp
			case p.Role == wire.Chatter:
				holds = ""
				p.Pulls = modelUp
			}
			if err := s.linkSlices(p.Data, holds); err != nil {
				return nil, err
			}
		}
		changed = append(changed, p)
	}
	return changed, nil
}

// linkSlices gives a data folder the slices of a model, if one is named, as links to the one copy.
func (s *swarm) linkSlices(data, model string) error {
	folder := filepath.Join(data, "chatter")
	if err := os.MkdirAll(folder, 0o700); err != nil || model == "" {
		return err
	}
	from := filepath.Join(s.dir, model, "chatter")
	return exec.Command("cp", "-al", filepath.Join(from, "slices"), filepath.Join(from, "swarms"), folder).Run()
}

// playProgram serves, and from Begin on pulls. What has been received is what the disk has gained.
func playProgram(ctx context.Context, p part, r *recorder) error {
	args := []string{"serve", "--data", p.Data, "--join", p.Invite, "--listen", p.Addr.String()}
	if p.Role == wire.Chatter {
		args = append(args, "--private") // A private node serves nobody, so receivers download only from the home.
	}
	server := exec.Command(p.Program, args...)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := server.Start(); err != nil {
		return err
	}
	r.pid.Store(int64(server.Process.Pid))
	if p.Pulls == "" {
		return server.Wait()
	}

	time.Sleep(time.Until(p.Begin))
	folder := filepath.Join(p.Data, "chatter", "slices")
	stored := bytesIn(folder)
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			if now := bytesIn(folder); now > stored {
				r.received(now - stored)
				stored = now
			}
		}
	}()
	if output, err := exec.CommandContext(ctx, p.Program, "pull", "--all", "--data", p.Data, "--join", p.Invite, p.Pulls).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return server.Wait()
}

// bytesIn returns the disk that a folder's files take, not counting their holes.
func bytesIn(folder string) (bytes int) {
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error { // Files may vanish during the walk.
		var info syscall.Stat_t
		if syscall.Stat(path, &info) == nil {
			bytes += int(info.Blocks) * 512
		}
		return nil
	})
	return bytes
}
