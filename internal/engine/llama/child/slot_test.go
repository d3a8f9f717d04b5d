//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "testing"

// A reply that is stopped and asked for again leaves a second slot open, with no chat in it.
func TestAnIdleSlotTakesNoMemoryFromAReplysExperts(t *testing.T) {
	m := &model{plan: plan{arenaBytes: 1, replyArenaBytes: 2}}
	s := &slot{model: m, taken: true}
	other := &slot{model: m}
	m.slots = []*slot{other, s}
	if reply, prompt := s.arenaBudget(1), s.arenaBudget(smallBatchTokens); reply != 2 || prompt != 1 {
		t.Errorf("beside an idle slot, a reply has %d bytes and a prompt %d", reply, prompt)
	}
	other.taken = true
	if reply := s.arenaBudget(1); reply != 1 {
		t.Errorf("beside another chat, a reply has %d bytes", reply)
	}
}
