//go:build unix

package test

import "testing"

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
