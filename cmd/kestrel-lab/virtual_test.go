//go:build linux

package main

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// The scenario has every kind of event, of liar and of NAT. The two runs differ in their folders and their environments.
func TestVirtualLinksPlayEveryFaultAndRepeat(t *testing.T) {
	t.Parallel()
	var runs [2][]report.Turn
	for i, name := range []string{"once", "again, in a folder with a longer name"} {
		t.Run(name, func(t *testing.T) {
			l := newSerialLab(t, asItIs, "testdata/virtual-faults.yaml", "--links", "virtual", "--no-profile")
			l.Env = append(l.Env, "PADDING="+strings.Repeat(name, 100))
			var r report.Report
			r, runs[i] = l.finish()
			if r.Links != "virtual" || r.Void || r.Wrong+r.Failed > 0 || r.Turns+r.LeftOut != 18 || len(r.Events) != 9 {
				t.Errorf("%s links: void %v, %d wrong, %d failed, %d turns, %d events", r.Links, r.Void, r.Wrong, r.Failed, r.Turns, len(r.Events))
			}
			if len(r.Deaths) != 4 || r.RepairS.Max == report.Forever() || r.AddedDelayMs.P95 == 0 {
				t.Errorf("the deaths were %+v, and the added delay %+v", r.Deaths, r.AddedDelayMs)
			}
			for _, turn := range runs[i] {
				if turn.ReplySHA256 != turn.ReferenceSHA256 || turn.ReplySHA256 == workload.Digest("") {
					t.Errorf("bad turn: %+v", turn)
				}
			}
		})
	}
	if !reflect.DeepEqual(runs[0], runs[1]) {
		t.Errorf("the same seed gave\n%+v\nand\n%+v", runs[0], runs[1])
	}
}

func TestVirtualLinksPlayAScaledScenarioAtRealSize(t *testing.T) {
	l := newLab(t, asItIs, "testdata/pair.yaml", "--links", "virtual", "--system", "seed-only")
	if r, _ := l.finish(); r.Wrong+r.Failed > 0 || r.SeedShare < 0.99 || !strings.Contains(l.stderr.String(), "real size") {
		t.Errorf("%d wrong, %d failed, seed share %v", r.Wrong, r.Failed, r.SeedShare)
	}
}
