//go:build linux

package run

import (
	"bytes"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
)

// Leaving a turn out hides it from every figure, so only a fault may excuse one.
func TestWhichTurnsAreLeftOut(t *testing.T) {
	unfinished := turn{begun: true, beganS: 10}
	finished := turn{begun: true, beganS: 10, end: &member.Note{At: member.Instant(20 * time.Second)}}
	up := &process{}
	for _, tc := range []struct {
		name string
		turn turn
		host host
		want bool
	}{
		{"open at the limit", unfinished, host{process: up}, false},
		{"open at a crash", unfinished, host{crashed: true}, false},
		{"open at a kill", unfinished, host{outages: []outage{{15, 15.1}}}, true},
		{"paused on the way", finished, host{process: up, outages: []outage{{12, 14}}}, true},
		{"over before a kill", finished, host{outages: []outage{{21, 21.1}}}, false},
		{"begun after a restart", finished, host{process: up, outages: []outage{{5, 5.1}}}, false},
		{"its chatter was still thinking", turn{}, host{arrived: true, process: up}, false},
		{"its chatter had yet to arrive", turn{}, host{}, false},
		{"its chatter crashed", turn{}, host{arrived: true, crashed: true}, false},
		{"its chatter was killed for good", turn{}, host{arrived: true}, true},
		{"its chatter was paused for good", turn{}, host{arrived: true, process: &process{pauses: 1}}, true},
	} {
		if got := tc.host.struck(tc.turn, new(swarm).endOf(tc.turn)); got != tc.want {
			t.Errorf("%s: left out = %v", tc.name, got)
		}
	}
}

func TestLostTimeAddsUpToTheExcess(t *testing.T) {
	const downBytesPerS = 100
	waits := map[string]member.Wait{
		"queue": {Time: 10 * time.Second, Bytes: 700},
		"dial":  {Time: time.Second},
		"tail":  {Time: time.Second, Bytes: 300}, // a burst cannot excuse more than its wait
	}
	for floorS, want := range map[float64]map[string]float64{
		8: {"queue": 3, "dial": 1, "tail": 0},
		5: {"queue": 3, "dial": 1, "tail": 0, surplus: 3},
	} {
		if got := LostS(waits, downBytesPerS, floorS); !maps.Equal(got, want) {
			t.Errorf("with a floor of %v s: got %v, want %v", floorS, got, want)
		}
	}
}

func TestUnfinishedSlicesCountAgainstTheCap(t *testing.T) {
	h := newHost(&plan.Node{}, t.TempDir())
	if err := os.Mkdir(h.storeDir(), 0o700); err != nil {
		t.Fatal(err)
	}
	path := func(content byte) string {
		return store.FileOf(h.storeDir(), manifest.Cut(bytes.Repeat([]byte{content}, 1000), 100).Slice()).Path
	}
	for _, name := range []string{path(1), path(2) + ".part"} {
		if err := os.WriteFile(name, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s := &swarm{nodes: []*host{h}, record: report.Record{Nodes: []report.Node{{Node: h.Node}}}}
	if err := s.inspect(nil); err != nil || s.record.Nodes[0].StoredBytes != 2000 {
		t.Errorf("counted %d bytes of 2000: %v", s.record.Nodes[0].StoredBytes, err)
	}
}
