//go:build linux

package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
	"github.com/kestrel-commons/kestrel/lab/torrent"
)

func TestKernelLinks(t *testing.T) {
	t.Parallel()
	netnstest.Require(t)
	bin := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", bin, "../kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	for _, system := range []string{"kestrel", "libtorrent"} {
		t.Run(system, func(t *testing.T) {
			if system == "libtorrent" {
				skipUnlessCI(t, torrent.Check())
			}
			l := newLab(t, asItIs, "testdata/kernel-small.yaml", "--links", "kernel", "--system", system)
			l.Env = append(l.Env, "PATH="+bin+string(os.PathListSeparator)+os.Getenv("PATH"))
			r, turns := l.finish()
			if r.Turns != 6 || r.Wrong != 0 || r.Failed != 0 {
				t.Errorf("%d turns: %d wrong, %d failed", r.Turns, r.Wrong, r.Failed)
			}
			if r.Overfetch < 0.9 {
				t.Errorf("the links carried only %.2f of what the chatters needed", r.Overfetch)
			}
			// A first turn has its start-up, and has waited for weights for some cause.
			if system == "kestrel" && len(turns) > 0 && len(turns[0].LostS) < 2 {
				t.Errorf("the program's waits were not read: %v", turns[0].LostS)
			}
		})
	}
}

func TestKernelLinksShowLoneMissesAndCircuits(t *testing.T) {
	netnstest.Require(t)
	r, _ := newLab(t, asItIs, "testdata/kernel-walled.yaml", "--links", "kernel", "--system", "packages").finish()
	if r.Turns != 1 || r.Wrong != 0 || r.Failed != 0 {
		t.Errorf("%d turns: %d wrong, %d failed", r.Turns, r.Wrong, r.Failed)
	}
	if r.LoneMissS.Max == 0 || r.RelayShare < 0.9 {
		t.Errorf("lone misses %+v, relay share %v", r.LoneMissS, r.RelayShare)
	}
}

// skipUnlessCI skips a test that this machine cannot run. CI must be able to.
func skipUnlessCI(t *testing.T, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
}
