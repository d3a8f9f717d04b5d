//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/report"
)

// TestMain makes the test's program a node when a machine starts it as one.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		main()
		return
	}
	m.Run()
}

func TestTwoMachinesPlayAScenarioAndAWrongReplyIsCaught(t *testing.T) {
	out := t.TempDir()
	var machines []string
	for range 2 {
		addr, err := loopback.FreeAddr()
		if err != nil {
			t.Fatal(err)
		}
		machines = append(machines, addr)
	}
	var both errgroup.Group
	var records []string
	for nth := range machines {
		o := options{
			settings: settings{Scenario: "testdata/tiny.yaml", Seed: 1, Fraction: 1, Idle: 1, ChunkKiB: 256},
			machines: machines, nth: nth, data: t.TempDir(), out: out,
		}
		both.Go(func() error { return play(t.Context(), o) })
		records = append(records, filepath.Join(out, fmt.Sprintf("record-%d.json.gz", nth)))
	}
	if err := both.Wait(); errors.Is(err, netns.ErrUnavailable) && os.Getenv("CI") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}

	// A busy machine voids the run, which is no fault here.
	judged := judge(t.Context(), records, out, io.Discard)
	r, _, err := report.Read(out)
	if err != nil || r.Turns != 3 || r.Wrong != 0 || r.Failed != 0 || len(r.Crashes) > 0 {
		t.Fatalf("got %+v, %v, %v; want three right replies", r, judged, err)
	}
	if err := judge(t.Context(), records[:1], out, io.Discard); err == nil {
		t.Error("a run was judged without one of its machines")
	}

	rec, err := readRecord(records[0])
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range rec.Nodes {
		if len(n.Turns) > 0 {
			n.Turns[0].End.ReplySHA256 = "planted"
			break
		}
	}
	if err := rec.write(records[0]); err != nil {
		t.Fatal(err)
	}
	if err := judge(t.Context(), records, out, io.Discard); err == nil || !strings.Contains(err.Error(), "1 replies differ") {
		t.Errorf("got %v for a wrong reply", err)
	}
}
