//go:build outside && linux

package outside

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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
var earlierCommits = []string{"cb4b95a"}

var errShows = errors.New("the bug shows")

// TestOpenBugs runs the scripts in open.txt, each of which must still show its bug.
func TestOpenBugs(t *testing.T) {
	forEach(t, "open.txt", func(t *testing.T, name string, err error) {
		if err != nil && !errors.Is(err, errShows) {
			t.Fatal(err)
		}
		knownbug.Shows(t, name, err, "the bug shows")
	})
}

// TestFixedBugs runs the scripts in fixed.txt, each of which must say that its promise holds.
func TestFixedBugs(t *testing.T) {
	forEach(t, "fixed.txt", func(t *testing.T, _ string, err error) {
		if err != nil {
			t.Error(err)
		}
	})
}

// forEach runs the scripts of a list side by side, and passes the outcome of each to judge.
func forEach(t *testing.T, list string, judge func(t *testing.T, name string, err error)) {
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
		command, remark, _ := strings.Cut(line, "#")
		args := strings.Fields(command)
		script := args[0]
		args[0] += ".py"
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			port := <-ports
			defer func() { ports <- port }()
			err := run(t.Context(), args, slices.Concat(os.Environ(), env, []string{fmt.Sprint("PORT=", port), "KESTREL_NO_LAN=true"}))
			if err == nil && strings.Contains(remark, "shows by chance") {
				t.Log("the bug did not show this time")
				return
			}
			judge(t, script, err)
		})
	}
}

// build builds the program, and those of earlierCommits, and returns the variables that tell a script where they are.
func build(t *testing.T) []string {
	dir, err := os.MkdirTemp("", "outside") //nolint:usetesting // Some scripts run the program as another user.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	source, _ := filepath.Abs("../..")
	const script = `dir=$1 && shift && chmod 755 "$dir" && go build -o "$dir/kestrel" ./cmd/kestrel || exit
		for commit; do
			mkdir "$dir/$commit" && git archive "$commit" | tar -x -C "$dir/$commit" &&
				go build -C "$dir/$commit" -o "$dir/kestrel-$commit" ./cmd/kestrel || exit
		done`
	cmd := exec.Command("sh", append([]string{"-c", script, "sh", dir}, earlierCommits...)...)
	cmd.Dir = source
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building: %v\n%s", err, out)
	}
	engine, err := libs.Find("")
	if err != nil {
		t.Fatal(err)
	}
	env := []string{libs.EnvDir + "=" + engine, "KESTREL=" + dir + "/kestrel", "KESTREL_SRC=" + source, "PYTHONDONTWRITEBYTECODE=1"}
	for _, commit := range earlierCommits {
		env = append(env, "KESTREL_"+strings.ToUpper(commit)+"="+dir+"/kestrel-"+commit)
	}
	return env
}

// run returns nil if a script says that its promise holds, and errShows if it says that the bug shows.
func run(ctx context.Context, args, env []string) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, "python3", args...)
	cmd.Env = env
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = 10 * time.Second
	out, err := cmd.CombinedOutput()
	out = bytes.TrimSpace(out)
	crashed := bytes.Contains(out, []byte("Traceback (most recent call last)")) // Python, too, exits with 1.
	switch status := cmd.ProcessState.ExitCode(); {
	case status == 0:
		return nil
	case status == 1 && !crashed:
		return fmt.Errorf("%w: %s", errShows, out[bytes.LastIndexByte(out, '\n')+1:])
	default:
		return fmt.Errorf("the script could not tell: %w\n%s", err, out)
	}
}
