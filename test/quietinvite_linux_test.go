package test

import "testing"

func TestAnInviteAsksNoDonorWhileTrafficIsStopped(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.donor(2, "--in-invites")
	var invite string
	eventually(t, "the operator's invite names the donor", func() bool {
		invite = s.operator.run("invite")
		return len(mustParseInvite(t, invite).Members) > 0
	})
	m := newMachine(t)
	m.run("join", invite)
	eventually(t, "a member's invite names the donor", func() bool { return len(mustParseInvite(t, m.run("invite")).Members) > 0 })
	for _, setting := range []string{"offline", "paused"} {
		m.run("config", setting, "true")
		if members := mustParseInvite(t, m.run("invite")).Members; len(members) > 0 {
			t.Errorf("while %s, the invite names %v, which must have been asked", setting, members)
		}
		m.run("config", setting, "false")
	}
}
