package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// markFile marks a folder as made by a demo. A later demo deletes only folders that have it, and never one of the
	// user's.
	markFile = "made-by-demo"

	modelTimeout = time.Minute
	pollEvery    = 50 * time.Millisecond
)

func (s *Swarm) dir(name string) string { return filepath.Join(s.cfg.Dir, name) }

// claim makes a folder, and marks it as the demo's.
func (s *Swarm) claim(name string) error {
	if err := os.MkdirAll(s.dir(name), 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.dir(name), markFile), nil, 0o600)
}

// forget deletes a folder that an earlier demo made. It returns an error if the folder exists, and has anything that no demo made.
func (s *Swarm) forget(name string) error {
	if _, err := os.Lstat(s.dir(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := checkOnlyLeftovers(s.dir(name)); err != nil {
		return err
	}
	return os.RemoveAll(s.dir(name))
}

// command prepares to run kestrel on a node's data folder, unaffected by the user's own settings.
func (s *Swarm) command(ctx context.Context, name string, args []string) (*exec.Cmd, error) {
	cmd := exec.CommandContext(ctx, s.cfg.Program, slices.Concat(args, []string{"--data", s.dir(name), "--json"})...)
	cmd.Env = slices.DeleteFunc(os.Environ(), s.cfg.IsSetting)
	return cmd, s.claim(name)
}

// do runs a kestrel command until it exits, and decodes the JSON that it printed into result.
func (s *Swarm) do(ctx context.Context, result any, name string, args ...string) error {
	cmd, err := s.command(ctx, name, args)
	if err != nil {
		return err
	}
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return errors.New(lastWords(exit.Stderr))
	} else if err != nil {
		return err
	}
	return json.Unmarshal(out, result)
}

// spawn starts a node, and waits until it says that it is working.
func (s *Swarm) spawn(ctx context.Context, role wire.Role, name string, args ...string) error {
	cmd, err := s.command(ctx, name, slices.Concat(args, []string{"--join", s.Invite, "--http", anyPort, "--tethered"}))
	if err != nil {
		return err
	}
	log, err := os.Create(s.dir(name) + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdin = s.tether
	cmd.Stderr = log
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.processes = append(s.processes, cmd.Process)
	n := Node{Role: role.String(), PID: cmd.Process.Pid, Data: s.dir(name)}
	err = json.NewDecoder(stdout).Decode(&n)
	s.exits.Go(func() { _ = cmd.Wait() }) // The exit status is ignored, because the node's log says why it exited.
	if err != nil {
		said, _ := os.ReadFile(log.Name())
		return fmt.Errorf("the %s did not start: %s", role, lastWords(said))
	}
	s.Nodes = append(s.Nodes, n)
	return nil
}

// lastWords returns the last line that a process wrote to standard error, which is its error message.
func lastWords(stderr []byte) string {
	stderr = bytes.TrimSpace(stderr)
	return strings.TrimPrefix(string(stderr[bytes.LastIndexByte(stderr, '\n')+1:]), "kestrel: ")
}

// Client returns a client for the demo's chatter, through the same control socket that other commands use.
func (s *Swarm) Client(ctx context.Context) (control.Chatter, error) {
	client, ok := control.Find(ctx, s.Chatter().Data)
	if !ok {
		return nil, fmt.Errorf("the demo's chatter does not answer; its log is %s.log", s.Chatter().Data)
	}
	return client, nil
}

// awaitModel waits until the catalogue and the manifest have gone from the seed through the tracker to the chatter.
func (s *Swarm) awaitModel(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, modelTimeout)
	defer cancel()
	for {
		client, err := s.Client(ctx)
		if err == nil {
			_, err = client.Show(ctx, s.Model)
		}
		if err == nil {
			return nil
		}
		if !ctxtime.Sleep(ctx, pollEvery) {
			return fmt.Errorf("the demo's chatter did not learn of the published model in time: %w", err)
		}
	}
}
