//go:build outside && linux

package outside

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/knownbug"
)

const (
	// Each script has 100 ports, below those that the other tests take.
	firstPort, portsEach, maxScripts = 5000, 100, 48
	limit                            = 15 * time.Minute
)

// earlierCommits are the builds that some scripts upgrade from. Each is given to them as KESTREL_ and its name in capitals.
var earlierCommits = []string{"cb4b95a", "55b2be3", "9144a3cb", "82c33128", "56a64e4b", "ed313c81"}

var (
	errShows = errors.New("the bug shows")
	errLate  = errors.New("the script's set-up ran out of time")
)

// lateSetUp matches what lib.py prints last when a wait or a command has timed out.
var lateSetUp = regexp.MustCompile(`^set-up failed: (waited \S+ s for|.* timed out after)`)

// A script is one line of a list: NAME [FLAGS] [| SYMPTOM] [# shows by chance, or # runs alone].
type script struct {
	name  string
	flags []string
	// symptom is a regular expression for the last line that the script prints while its bug shows.
	symptom       string
	showsByChance bool
	// runsAlone is for a script that needs all of the machine.
	runsAlone bool
}

func parseScript(line string) script {
	line, byChance := strings.CutSuffix(strings.TrimSpace(line), "# shows by chance")
	line, alone := strings.CutSuffix(strings.TrimSpace(line), "# runs alone")
	command, symptom, _ := strings.Cut(line, "|")
	words := strings.Fields(command)
	return script{name: words[0], flags: words[1:], symptom: strings.TrimSpace(symptom), showsByChance: byChance, runsAlone: alone}
}

// command returns what runs the script. One in a folder builds networks and mounts of its own, so it gets namespaces that lead nowhere.
func (s script) command() []string {
	command := append([]string{"python3", "-u", s.name + ".py"}, s.flags...)
	if path.Dir(s.name) == "." {
		return command
	}
	return append([]string{
		"unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", `ip link set lo up && "$@"; exit`, "-",
		"env", "--default-signal", // A background job ignores some signals, and the nodes would inherit that.
	}, command...)
}

// TestOpenBugs runs the scripts in open.txt, each of which must still show its bug.
func TestOpenBugs(t *testing.T) { expectToShow(t, "open.txt") }

// TestOpenAndSlow does so for those in slow.txt, which take minutes, or need the whole machine.
func TestOpenAndSlow(t *testing.T) { expectToShow(t, "slow.txt") }

func expectToShow(t *testing.T, list string) {
	forEach(t, list, func(t *testing.T, s script, err error) {
		if s.symptom == "" {
			t.Fatal("its line names no symptom")
		}
		if errors.Is(err, errLate) { // A busy machine says nothing of the bug. A set-up that fails in any other way is broken.
			t.Skip(err)
		}
		knownbug.Shows(t, path.Base(s.name), err, "^"+errShows.Error()+": .*"+s.symptom)
	})
}

// TestFixedBugs runs the scripts in fixed.txt, each of which must say that its promise holds.
func TestFixedBugs(t *testing.T) {
	forEach(t, "fixed.txt", func(t *testing.T, _ script, err error) {
		if err != nil {
			t.Error(err)
		}
	})
}

// forEach runs the scripts of a list side by side, and passes the outcome of each to judge.
func forEach(t *testing.T, list string, judge func(t *testing.T, s script, err error)) {
	text, err := os.ReadFile(list)
	if err != nil {
		t.Fatal(err)
	}
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("the scripts need root")
	}
	env := build(t)
	ports := make(chan int, maxScripts)
	for i := range maxScripts {
		ports <- firstPort + i*portsEach
	}
	for line := range strings.Lines(string(text)) {
		s := parseScript(line)
		t.Run(s.name, func(t *testing.T) {
			if !s.runsAlone { // The others start only once this loop has ended.
				t.Parallel()
			}
			port := <-ports
			defer func() { ports <- port }()
			err := run(t.Context(), s.command(), append(slices.Clip(env), fmt.Sprint("PORT=", port), "TMPDIR="+sharedTempDir(t)))
			if err == nil && s.showsByChance {
				t.Log("the bug did not show this time")
				return
			}
			judge(t, s, err)
		})
	}
}

// sharedTempDir returns a temporary folder that every user may write, since some scripts run the program as another user.
func sharedTempDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "ko") //nolint:usetesting // The parent of t.TempDir is private, and its name is too long for a socket's.
	if err == nil {
		err = os.Chmod(dir, 0o777|os.ModeSticky)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// build builds the program, and those of earlierCommits, and returns the scripts' environment, which says where they are.
func build(t *testing.T) []string {
	dir := sharedTempDir(t)
	source, _ := filepath.Abs("../..")
	const steps = `dir=$1 && shift && go build -o "$dir/kestrel" ./cmd/kestrel || exit
		for commit; do
			mkdir "$dir/$commit" && git archive "$commit" | tar -x -C "$dir/$commit" &&
				go build -C "$dir/$commit" -o "$dir/kestrel-$commit" ./cmd/kestrel || exit
		done`
	cmd := exec.Command("sh", append([]string{"-c", steps, "sh", dir}, earlierCommits...)...)
	cmd.Dir = source
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building: %v\n%s", err, out)
	}
	engine, err := libs.Find("")
	if err != nil {
		t.Fatal(err)
	}
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(strings.ToUpper(variable), "=")
		return strings.HasPrefix(name, "HF_") || strings.HasSuffix(name, "_PROXY")
	})
	env = append(env, libs.EnvDir+"="+engine, "KESTREL="+dir+"/kestrel", "KESTREL_SRC="+source, "KESTREL_NO_LAN=true",
		"PYTHONDONTWRITEBYTECODE=1", "PYTHONPATH="+source+"/test/outside")
	for _, commit := range earlierCommits {
		env = append(env, "KESTREL_"+strings.ToUpper(commit)+"="+dir+"/kestrel-"+commit)
	}
	return env
}

// run returns nil if a script says that its promise holds, and errShows if it says that the bug shows.
func run(ctx context.Context, args, env []string) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env = env
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = 10 * time.Second
	out, err := cmd.CombinedOutput()
	out = bytes.TrimSpace(out)
	crashed := bytes.Contains(out, []byte("Traceback (most recent call last)")) // Python, too, exits with 1.
	lastLine := out[bytes.LastIndexByte(out, '\n')+1:]
	switch status := cmd.ProcessState.ExitCode(); {
	case status == 0:
		return nil
	case status == 1 && !crashed:
		return fmt.Errorf("%w: %s", errShows, lastLine)
	case lateSetUp.Match(lastLine):
		return fmt.Errorf("%w:\n%s", errLate, out)
	default:
		return fmt.Errorf("the script could not tell: %w\n%s", err, out)
	}
}
