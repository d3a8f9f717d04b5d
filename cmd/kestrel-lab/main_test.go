//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// The test binary stands in for kestrel-lab, as the runner and as its nodes, so
// that the race detector watches them all. This variable says how.
const (
	standInVar = "KESTREL_LAB_TEST"
	asItIs     = "honest"
	withAPlant = "planted" // node 3 changes one word of its second prompt
)

func TestMain(m *testing.M) {
	switch how := os.Getenv(standInVar); {
	case how == "":
		os.Exit(m.Run())
	case how == withAPlant && os.Args[1] == "node":
		if member.Main(os.Stderr, func(member.Spec) (member.System, error) { return plant, nil }) != nil {
			os.Exit(1)
		}
	default:
		main()
	}
}

func plant(ctx context.Context, spec member.Spec, log *slog.Logger) (member.Peer, error) {
	if spec.ID == 3 {
		spec.Turns[1].Request.Messages[0].Content += "?"
	}
	return member.Kestrel(false)(ctx, spec, log)
}

// lab is one run of kestrel-lab.
type lab struct {
	*exec.Cmd
	t              *testing.T
	out            string
	stdout, stderr bytes.Buffer
}

func newLab(t *testing.T, how, scenario string, args ...string) *lab {
	t.Parallel()
	return newSerialLab(t, how, scenario, args...)
}

func newSerialLab(t *testing.T, how, scenario string, args ...string) *lab {
	l := &lab{t: t, out: t.TempDir()}
	l.Cmd = exec.CommandContext(t.Context(), os.Args[0], append([]string{"run", scenario, "--out", l.out}, args...)...)
	l.Env = append(os.Environ(), standInVar+"="+how, l.mark())
	l.Stdout = &l.stdout
	l.Stderr = &l.stderr
	return l
}

// finish runs the lab, and returns its report and turns. A loaded machine may
// make the run void, which no test here minds: none asserts on a time.
func (l *lab) finish() (r report.Report, turns []report.Turn) {
	runErr := l.Run()
	l.t.Logf("%s%s", &l.stderr, &l.stdout)
	text, err := os.ReadFile(filepath.Join(l.out, "report.json"))
	if err != nil || json.Unmarshal(text, &r) != nil {
		l.t.Fatalf("no report: %v, %v", runErr, err)
	}
	if want := r.Void || r.Wrong > 0; (runErr != nil) != want {
		l.t.Errorf("the lab ended with %v; void %v, wrong %d", runErr, r.Void, r.Wrong)
	}
	if want := fmt.Sprintf("\np99 excess: %v s\n", r.ExcessS.P99); !strings.HasSuffix(l.stdout.String(), want) {
		l.t.Errorf("the output does not end with %q", want)
	}
	for _, crash := range r.Crashes {
		log, _ := os.ReadFile(filepath.Join(l.out, "logs", strings.Fields(crash)[0]+".log"))
		l.t.Errorf("%s\n%s", crash, log)
	}
	text, _ = os.ReadFile(filepath.Join(l.out, "turns.jsonl"))
	for line := range bytes.Lines(text) {
		var turn report.Turn
		if err := json.Unmarshal(line, &turn); err != nil {
			l.t.Fatal(err)
		}
		turns = append(turns, turn)
	}
	if left := l.processes(); left > 0 || r.OverCap > 0 || len(turns) != r.Turns {
		l.t.Errorf("%d processes are left; %d nodes over their caps; %d lines for %d turns", left, r.OverCap, len(turns), r.Turns)
	}
	return r, turns
}

// mark is the entry of the environment by which this run's processes are known. Its length is fixed, as a run that repeats needs.
func (l *lab) mark() string { return "KESTREL_LAB_TEST_RUN=" + workload.Digest(l.out) }

// processes counts those that have this run's environment.
func (l *lab) processes() (n int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, path := range paths {
		if env, _ := os.ReadFile(path); bytes.Contains(env, []byte(l.mark()+"\x00")) {
			n++
		}
	}
	return n
}

func TestMishapsCostNoAnswer(t *testing.T) {
	r, turns := newLab(t, asItIs, "../../scenarios/mishaps.yaml").finish()
	for _, turn := range turns {
		if !turn.OK || turn.ReplySHA256 != turn.ReferenceSHA256 || turn.ReplySHA256 == workload.Digest("") {
			t.Errorf("bad turn: %+v", turn)
		}
	}
	// Faults hit three chatters: two lose a turn at most, and one may lose all three.
	if r.Turns+r.LeftOut != 30 || r.LeftOut < 1 || r.LeftOut > 5 || len(r.Events) != 11 {
		t.Errorf("%d turns, %d left out, %d events", r.Turns, r.LeftOut, len(r.Events))
	}
	if len(r.Deaths) < 6 || r.RepairS.Max == report.Forever() {
		t.Errorf("the deaths were not all seen and repaired: %+v", r.Deaths)
	}
	if shares := r.InAnyTurn.Shares; shares["needed"] <= shares["repeated"] || shares["to-donors"] <= 0 || shares["idle:silent"] <= 0 {
		t.Errorf("the uplinks were used like this: %v", r.InAnyTurn)
	}
}

func TestAPlantedWrongReplyIsCaught(t *testing.T) {
	r, turns := newLab(t, withAPlant, "testdata/pair.yaml").finish()
	if r.Wrong != 1 || r.Failed != 0 {
		t.Errorf("%d wrong and %d failed, want 1 and 0", r.Wrong, r.Failed)
	}
	for _, turn := range turns {
		if planted := turn.Node == "pair-3" && turn.Turn == 1; turn.OK == planted {
			t.Errorf("misjudged: %+v", turn)
		}
	}
}

func TestSeedOnlyTakesAllFromTheSeed(t *testing.T) {
	r, _ := newLab(t, asItIs, "testdata/pair.yaml", "--system", "seed-only").finish()
	if r.Wrong+r.Failed != 0 || r.SeedShare != 1 || r.Overfetch < 1 {
		t.Errorf("%d wrong, %d failed, seed share %v, overfetch %v", r.Wrong, r.Failed, r.SeedShare, r.Overfetch)
	}
}

func TestASwarmRunsOnASlowerClock(t *testing.T) {
	r, _ := newLab(t, asItIs, "testdata/pair.yaml", "--slow", "3").finish()
	if r.Slow != 3 || r.Wrong+r.Failed != 0 {
		t.Errorf("slow %d, %d wrong, %d failed", r.Slow, r.Wrong, r.Failed)
	}
}

func TestKernelLinksCannotBeSlowed(t *testing.T) {
	l := newLab(t, asItIs, "testdata/pair.yaml", "--slow", "3", "--links", "kernel")
	if err := l.Run(); err == nil || !strings.Contains(l.stderr.String(), "kernel's timers") {
		t.Errorf("got %v: %s", err, &l.stderr)
	}
}

func TestTurnsFailAtTheLimit(t *testing.T) {
	r, turns := newLab(t, asItIs, "testdata/dead-seed.yaml").finish()
	if r.Failed != 2 || r.ExcessS.P50 != report.Forever() || turns[0].Error != "unfinished" || turns[1].Error != "never started" {
		t.Errorf("got %+v", turns)
	}
}

func TestNoNodeOutlivesAKilledLab(t *testing.T) {
	l := newLab(t, asItIs, "testdata/frozen.yaml")
	l.Stderr = nil
	progress, _ := l.StderrPipe()
	if err := l.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "pause 1"); {
	}
	if n := l.processes(); n != 3 {
		t.Errorf("%d processes, want the lab, a seed and a stopped tracker", n)
	}
	l.Process.Kill()
	l.Wait()
	for deadline := time.Now().Add(time.Minute); l.processes() > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d processes are left", l.processes())
		}
	}
}

func TestATooSmallMachineIsRefused(t *testing.T) {
	l := newLab(t, asItIs, "../../scenarios/launch-night.yaml")
	l.Env = append(l.Env, "GOMAXPROCS=2")
	if err := l.Run(); err == nil || !strings.Contains(l.stderr.String(), "too small") {
		t.Errorf("got %v: %s", err, &l.stderr)
	}
}

func TestTheReportSaysWhetherThereWasAProfile(t *testing.T) {
	for flag, want := range map[string]bool{"--no-profile=false": true, "--no-profile": false} {
		t.Run(flag, func(t *testing.T) {
			r, _ := newLab(t, asItIs, "testdata/pair.yaml", flag).finish()
			if r.Profile != want || r.Wrong+r.Failed > 0 {
				t.Errorf("profile: %t; %d wrong and %d failed", r.Profile, r.Wrong, r.Failed)
			}
		})
	}
}
