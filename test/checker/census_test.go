//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"
)

func TestDonorsThatHaveBothDeletedASliceAreNotEachOthersHolders(t *testing.T) {
	s := &swarm{options: new(options)}
	s.slack = time.Minute
	s.census.holdings = map[*machine]*holding{}
	for range 2 {
		m := new(machine)
		s.donors = append(s.donors, m)
		s.census.holdings[m] = &holding{lastSeen: map[string]time.Time{"x": time.Now()}, deleted: map[string]bool{"x": true}, shrinking: true}
	}
	if others := s.otherHolders(s.donors[0], "x"); others != 0 {
		t.Errorf("when both have deleted it, %d others count", others)
	}
	clear(s.census.holdings[s.donors[1]].deleted)
	if others := s.otherHolders(s.donors[0], "x"); others != 1 {
		t.Errorf("when the other has lost it to a fault, %d others count", others)
	}
}

func TestARetiredLastCopyMustBeKept(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		var record bytes.Buffer
		s := &swarm{options: &options{slack: time.Hour}, record: newRecorder(&record)}
		deleter := &machine{role: donor, drive: &drive{nodeDir: t.TempDir()}}
		witness := &machine{role: donor, drive: deleter.drive}
		s.donors = []*machine{deleter, witness}
		s.census.holdings = map[*machine]*holding{
			deleter: {sound: map[string]string{"x": "its digest"}, deleted: map[string]bool{}},
			witness: {lastSeen: map[string]time.Time{}},
		}
		if witnessed {
			s.census.holdings[witness].lastSeen["x"] = time.Now()
		}
		s.look()
		var e event
		if err := json.Unmarshal(record.Bytes(), &e); err != nil {
			t.Fatalf("no deletion was recorded: %v", err)
		}
		if broken := judge([]event{e}, s.slack).broken[copies]; (len(broken) == 0) != witnessed {
			t.Errorf("with a witness: %v, the judge found %q", witnessed, broken)
		}
	}
}
