//go:build unix

package test

import (
	"fmt"
	"testing"
	"time"
)

func TestRunWithALinkSavesTheLimitsThatItIsGiven(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := newMachine(t)
	m.run("run", s.invite.String(), model, "hello", "--max-tokens", "1", "--monthly-cap", "6GB", "--max-upload", "0", "--patience", "1m")
	if saved := m.config().Settings; saved["monthly-cap"] != "6GB" || saved["patience"] == "1m" {
		t.Errorf("the settings are %v", saved)
	}
	m.run("config", "no-relay", "true")
	m.begin("run", s.invite.String(), "mistyped", "hello", "--monthly-cap", "1GB").fail("name one of")
	m.run("run", s.invite.String(), model, "hello", "--max-tokens", "1", "--monthly-cap", "9GB", "--no-relay=false", "--max-connections", "500")
	if saved := m.config().Settings; saved["monthly-cap"] != "6GB" || saved["no-relay"] != "true" || saved["max-connections"] != "" {
		t.Errorf("after a chat with looser limits, the settings are %v", saved)
	}
}

func TestConfigShowsTheLimitAtWhichARunningSeedHasStopped(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	s.seed = s.operator.daemon("seed", "--monthly-cap", "100B")
	if status := s.operator.config(); status.Settings["monthly-cap"] != "100B" {
		t.Fatalf("the settings are %v", status.Settings)
	}
	eventually(t, "config says that the seed has stopped", func() bool { return s.operator.config().Traffic.Paused != "" })
}

func TestRunWithALinkSavesQuietHoursThatCoverTheSavedOnes(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := newMachine(t)
	// None of these ranges has the present hour, or the next.
	hours := func(from, to int) string {
		return fmt.Sprintf("%02d:00-%02d:00", (time.Now().Hour()+from)%24, (time.Now().Hour()+to)%24)
	}
	narrow, wide, other := hours(6, 7), hours(4, 12), hours(14, 15)
	m.run("config", "quiet-hours", narrow)
	for _, typed := range []string{wide, other} {
		m.run("run", s.invite.String(), model, "hello", "--max-tokens", "1", "--quiet-hours", typed)
		if saved := m.config().Settings["quiet-hours"]; saved != wide {
			t.Errorf("after %s, the saved hours are %s", typed, saved)
		}
	}
}
