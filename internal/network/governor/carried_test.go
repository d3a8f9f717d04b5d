package governor

import "testing"

func TestTheStateSaysWhatTheUplinkCarries(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 50)
	upload(w.peers(home, 1, 20, 20))
	w.run(5 * s)
	if mbit := home.State().UpCarriedBytesPerS * 8 / 1e6; mbit < 15 || mbit > 25 {
		t.Errorf("%.0f Mbit/s to a peer that takes 20", mbit)
	}
}
