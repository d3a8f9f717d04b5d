//go:build linux

package main

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/machines/part"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// A machine cannot lose power twice at once, or before it has started, and a disk cannot be filled while it has no power.
func TestEachMachineCanPlayItsFaults(t *testing.T) {
	for _, name := range []string{"sixty-machines", "nine-machines"} {
		for seed := range 50 {
			p, err := draw("../../scenarios/"+name+".yaml", fmt.Sprint(seed))
			if err != nil {
				t.Fatal(err)
			}
			kinds := map[part.Kind]bool{}
			for id, faults := range drawFaults(p, make([]string, len(p.Nodes))) {
				n := &p.Nodes[id]
				for i, f := range faults {
					kinds[f.Kind] = true
					needsPower := f.Kind == part.PowerCut || f.Kind == part.FullDisk
					if needsPower && (f.AtS < startS(n) || losesPower(faults[:i], f.AtS, f.AtS+f.ForS)) {
						t.Errorf("%s, seed %d: %s cannot have the fault %+v", name, seed, n.Name(), f)
					}
				}
				if n.Role == scenario.Seed && !losesPower(faults, p.Scenario.LimitS, p.Scenario.LimitS) {
					t.Errorf("%s, seed %d: the seed is not away at the end", name, seed)
				}
			}
			if name == "sixty-machines" && len(kinds) != 5 {
				t.Errorf("%s, seed %d: the only faults are %v", name, seed, kinds)
			}
		}
	}
}
