package wire

import "testing"

func TestAStatusCannotCarryATerminalsEscapes(t *testing.T) {
	for name, want := range map[string]bool{"model": true, "\x1b[2Jmodel": false, "\x9b2J": false} {
		if _, size := Decode(Append(nil, &Status{Models: []ModelStatus{{Name: name}}})); (size > 0) != want {
			t.Errorf("the name %q is accepted: %v", name, size > 0)
		}
	}
}
