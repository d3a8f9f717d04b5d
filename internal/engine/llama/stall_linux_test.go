package llama_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// hungDisk says that every expert is in a pipe, which nobody writes to.
type hungDisk struct {
	*localWeights
	pipe string
}

func (d hungDisk) Locate(ctx context.Context, slice int) (manifest.Location, error) {
	location, err := d.localWeights.Locate(ctx, slice)
	if slice >= d.Dense() {
		location.Paths = []string{d.pipe}
	}
	return location, err
}

func TestAChatFailsWhenItsComputationStalls(t *testing.T) {
	t.Parallel()
	disk := hungDisk{openWeights(t, smallModel(t)), filepath.Join(t.TempDir(), "pipe")}
	if err := syscall.Mkfifo(disk.pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	e := closing(t, llama.New(onCPU(t), disk.Manifest, disk))
	e.StallAfter(2)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	if _, err := try(ctx, e, ask("Hi")); !errors.Is(err, llama.ErrCrashed) || !strings.Contains(err.Error(), "stopped making progress") {
		t.Errorf("got %v", err)
	}
}

func TestAFrozenChildDiesWithItsParent(t *testing.T) {
	const roleEnv = "KESTREL_TEST_PARENT"
	if os.Getenv(roleEnv) != "" {
		cfg := onCPU(t)
		log := new(childLog)
		cfg.Log = slog.New(log)
		if err := llama.NewFile(cfg, os.Getenv(roleEnv)).Load(t.Context()); err != nil {
			t.Fatal(err)
		}
		freeze(log.pids[0])
		fmt.Println(log.pids[0])
		time.Sleep(time.Hour)
	}
	t.Parallel()
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), roleEnv+"="+smallModel(t))
	out := bufio.NewReader(must(parent.StdoutPipe()))
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	var pid int
	_, err := fmt.Fscanln(out, &pid)
	parent.Process.Kill()
	parent.Wait()
	if err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if err != nil || strings.Contains(string(stat), ") Z ") {
			return
		}
		if time.Now().After(deadline) {
			syscall.Kill(pid, syscall.SIGKILL)
			t.Fatalf("the child outlived its parent: %s", stat)
		}
	}
}

func TestAChildStartsAfterTheProgramsFileHasGone(t *testing.T) {
	const roleEnv = "KESTREL_TEST_DELETES_ITSELF"
	if os.Getenv(roleEnv) != "" {
		if err := os.Remove(os.Args[0]); err != nil {
			t.Fatal(err)
		}
		must(llama.Probe(t.Context(), onCPU(t)))
		return
	}
	t.Parallel()
	// Another process makes the copy. A file that this one wrote could still be open in a child that
	// another test is starting, and could then not be run.
	cmd := exec.Command("sh", "-c", `cp "$0" "$1" && exec "$1" "$2"`, os.Args[0], filepath.Join(t.TempDir(), "copy"), "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), roleEnv+"=1")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
