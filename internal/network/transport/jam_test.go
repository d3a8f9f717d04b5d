package transport

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

func TestAConnectionIsJammedOnlyIfWhatItLostWouldTakeLongToRepeat(t *testing.T) {
	const floorBytesPerS = 37_500
	cases := map[string]struct {
		believedBytesPerS, bytesPerS float64
		jammed                       bool
	}{
		"a fast path that drops to 100 kbit/s": {50e6, 12_500, true},
		"a fast path that drops to 1.5 Mbit/s": {50e6, 187_500, true},
		"a fast path that stays fast enough":   {50e6, 1e6, false},
		"a slow path that loses little":        {1e6, 12_500, false},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			p := newPath(c.bytesPerS, c.believedBytesPerS)
			jammed := false
			p.window.jam.onJam = func() { jammed = true }
			p.run(emptyRoundTrip)
			p.window.bytesPerS.Store(int64(max(c.bytesPerS/ceilingRatio, floorBytesPerS)))
			p.run(15 * time.Second)
			if jammed != c.jammed {
				t.Errorf("jammed is %t, with %d bytes to repeat", jammed, p.window.jam.waitingBytes)
			}
		})
	}
}

func TestAJammedConnectionIsClosedAndTheNextStartsSlowly(t *testing.T) {
	key := newKey()
	receiver := listen(t, key)
	receiver.Accept(func(s *Stream) { go io.Copy(io.Discard, s) })
	sender := listen(t, newKey())
	pacer := NewPacer(governor.Greedy)
	dial := func() (_ *Stream, bytesPerS float64) {
		stream, err := sender.DialQUIC(t.Context(), idOf(key), receiver.Addr())
		if err != nil {
			t.Fatal(err)
		}
		stream = pacer.Pace(stream, netip.MustParsePrefix("192.0.2.0/24"), false)
		t.Cleanup(stream.Abort)
		pacer.mu.Lock()
		defer pacer.mu.Unlock()
		return stream, pacer.governor.RateTo(stream.Conn.(*flow).peer)
	}

	first, firstRate := dial()
	first.quic.window.jam.onJam()
	select {
	case <-first.quic.raw.Context().Done():
	case <-time.After(patience):
		t.Fatal("the jammed connection is still open")
	}
	if _, rate := dial(); rate > firstRate/10 {
		t.Errorf("the next connection starts at %.0f bytes a second, and the first did at %.0f", rate, firstRate)
	}
}
