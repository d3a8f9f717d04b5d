//go:build unix

package test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
)

// demoLine is what other programs read, spelt out here so that a change to it cannot go unnoticed.
type demoLine struct {
	Invite, Model, File, API string
	Nodes                    []struct {
		Role, Data string
		PID        int
	}
}

func startDemo(t *testing.T) (*process, demoLine) {
	t.Helper()
	dir := t.TempDir()
	t.Cleanup(func() { showLogs(t, dir) })
	p := newMachine(t).begin("demo", "--dir", dir, "--json", "--file", generate(t, 1))
	var line demoLine
	check(t, json.Unmarshal([]byte(p.firstLine()), &line))
	return p, line
}

// showLogs fails the test if one of a demo's nodes saw a data race, and explains any failure with their logs.
func showLogs(t *testing.T, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		if strings.Contains(string(log), "DATA RACE") {
			t.Error("a data race")
		}
		if t.Failed() {
			t.Logf("%s:\n%s", filepath.Base(path), log)
		}
	}
}

func TestDemoAsOtherProgramsSeeIt(t *testing.T) {
	t.Parallel()
	p, demo := startDemo(t)
	roles := map[string]int{}
	for _, n := range demo.Nodes {
		roles[n.Role]++
		_, err := os.Stat(n.Data)
		check(t, errors.Join(err, syscall.Kill(n.PID, 0)))
	}
	if roles["tracker"] != 1 || roles["seed"] != 1 || roles["chatter"] != 1 || roles["donor"] < 6 || !strings.HasSuffix(demo.API, "/v1") {
		t.Fatalf("the demo is %+v", demo)
	}

	want := reference(t, demo.File, prompt, tokens)
	if got, err := newClient(demo.API).reply(t, demo.Model, tokens, false); got != want || err != nil {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	m := newMachine(t)
	m.beginChat("--join", demo.Invite).wantReply(want)
	defer func() {
		if t.Failed() {
			t.Log(m.begin("status", "--join", demo.Invite, "--json").firstLine())
		}
	}()
	eventually(t, "there are four copies", func() bool {
		var status struct {
			Models []struct {
				Name      string
				Slices    int
				MinCopies int `json:"least_copies"`
			}
		}
		m.query(&status, "status", "--join", demo.Invite)
		return status.Models[0].Name == demo.Model && status.Models[0].Slices > experts && status.Models[0].MinCopies >= 4
	})

	check(t, syscall.Kill(demo.Nodes[2].PID, syscall.SIGSTOP)) // not even a frozen one is left behind
	p.signal(syscall.SIGINT)
	if out := p.succeed(); strings.Count(out, "\n") != 1 {
		t.Errorf("it printed more than its line: %q", out)
	}
	for _, n := range demo.Nodes {
		if syscall.Kill(n.PID, 0) == nil {
			t.Errorf("the %s outlived the demo", n.Role)
		}
	}
}

// The README has its reader make a file of the same name as the demo's model.
func TestDemoLeavesTheUsersModelAlone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, "synth.gguf")
	check(t, os.WriteFile(path, []byte("mine"), 0o600))
	newMachine(t).begin("demo", "--dir", dir, "--json").firstLine()
	if info, err := os.Stat(path); err != nil || info.Size() != int64(len("mine")) {
		t.Errorf("the user's file was replaced or deleted: %v", err)
	}
}

func TestKilledDemoTakesItsNodesWithIt(t *testing.T) {
	t.Parallel()
	p, demo := startDemo(t)
	p.signal(syscall.SIGKILL)
	for _, n := range demo.Nodes {
		// An orphan may linger as a zombie, so go by its lock rather than its process id.
		eventually(t, "the "+n.Role+" has gone", func() bool {
			lock, err := node.Lock(filepath.Join(n.Data, n.Role))
			return err == nil && lock.Close() == nil
		})
	}
}
