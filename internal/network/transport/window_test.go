package transport

import (
	"testing"
	"time"

	"github.com/apernet/quic-go/monotime"
)

func TestAFullWindowLetsOnePacketOutAfterALongSilence(t *testing.T) {
	p := newPath(1e6, 1e6)
	p.roundTrip = emptyRoundTrip
	w := &p.window
	full := w.GetCongestionWindow()
	w.OnPacketSent(monotime.Now().Add(-time.Minute), full, 1, quicPacketBytes, true)
	if !w.CanSend(full) {
		t.Error("a connection that has been silent for a minute may not send")
	}

	for _, active := range []func(){
		func() { w.OnPacketSent(p.now, full, 2, quicPacketBytes, true) },
		func() { w.OnPacketAcked(1, quicPacketBytes, full, p.now) },
	} {
		p.now = p.now.Add(time.Hour)
		active()
		if w.mayProbe(p.now.Add(minProbeGap)) || !w.mayProbe(p.now.Add(2*minProbeGap)) {
			t.Error("the silence is not counted from the last packet")
		}
	}
	p.roundTrip = 2 * time.Second
	if w.mayProbe(p.now.Add(2 * p.roundTrip)) {
		t.Error("a long queue is taken for an outage")
	}
}
