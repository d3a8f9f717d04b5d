//go:build unix

package test

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

// readmeCommands returns the lines of the README's code blocks, by the heading that they are under.
func readmeCommands(t *testing.T) map[string][]string {
	text, err := os.ReadFile("../README.md")
	check(t, err)
	commands := map[string][]string{}
	heading, inBlock := "", false
	for line := range strings.SplitSeq(string(text), "\n") {
		switch {
		case strings.HasPrefix(line, "```"):
			inBlock = !inBlock
		case inBlock:
			commands[heading] = append(commands[heading], line)
		case strings.HasPrefix(line, "#"):
			heading = strings.TrimLeft(line, "# ")
		}
	}
	return commands
}

// TestReadme types in every command of the README, each section as another user on another machine.
func TestReadme(t *testing.T) {
	t.Parallel()
	commands := readmeCommands(t)
	repository, err := filepath.Abs("..")
	check(t, err)
	addr, err := loopback.FreeAddr()
	check(t, err)
	homeAddr, err := loopback.FreeAddr()
	check(t, err)
	bin, invite, link := t.TempDir(), "", ""
	staysUp := regexp.MustCompile(`^kestrel (host|serve|donate)\b`)

	section := func(heading, dir string) (printed string) {
		m := newMachine(t)
		m.env = append(m.env, "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"))
		if len(commands[heading]) == 0 {
			t.Fatalf("the README has no commands under %q", heading)
		}
		for _, line := range commands[heading] {
			if line == "make test" {
				continue // that is how this test came to be running
			}
			// Given an address on loopback, share leaves this machine's real router alone.
			blanks := strings.NewReplacer("INVITE", invite, "LINK", link, "swarm.example.org", addr, "kestrel share", "kestrel share --address "+homeAddr)
			cmd := exec.Command("sh", "-c", blanks.Replace(line))
			cmd.Dir = dir
			switch p := m.spawn(cmd); {
			case staysUp.MatchString(line):
				printed += p.firstLine()
			case strings.HasPrefix(line, "kestrel share"):
				link = strings.TrimSpace(p.firstLine())
			case strings.HasPrefix(line, "kestrel init"):
				invite = strings.TrimSpace(p.succeed())
			default:
				printed += p.succeed()
			}
		}
		delete(commands, heading)
		return printed
	}

	wantWords(t, section("Kestrel Commons", repository), "The reply equals the full file's", "of 15010 slices", "meaningless words")
	wantWords(t, section("Install", repository), "kestrel version")
	operator := t.TempDir()
	wantWords(t, section("Run a swarm", operator), "Published synth", "This tracker listens for peers", "FEWEST COPIES")
	want := newMachine(t).run("run", "--file", filepath.Join(operator, "synth.gguf"), "Why do kestrels hover?")
	wantWords(t, section("Share a model with friends", t.TempDir()), want)
	wantWords(t, section("Chat", t.TempDir()), want, "Freed", "This chatter listens for peers")
	wantWords(t, section("Donate", t.TempDir()), "This donor listens for peers")
	if len(commands) > 0 {
		t.Errorf("no test runs the commands under %q", slices.Sorted(maps.Keys(commands)))
	}
}
