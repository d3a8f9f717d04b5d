package network

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A governor's rate grows only when its probes are answered, so growth shows that they are.
func TestProbesCrossEveryPath(t *testing.T) {
	tests := map[string]struct {
		nat   wire.Reach
		noUDP bool
		path  Path
	}{
		"direct":  {nat: wire.ReachDialable, path: Direct},
		"punched": {nat: wire.ReachCone, path: Punched},
		"relayed": {nat: wire.ReachSymmetric, path: Relayed},
		"no UDP":  {nat: wire.ReachDialable, noUDP: true, path: Direct},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.tracker(Config{})
			w.tracker(Config{})
			hosts := w.peers(tt.nat, tt.nat)
			w.mu.Lock()
			w.noUDP = tt.noUDP
			w.mu.Unlock()
			c := dial(t, hosts[0], hosts[1].Self(), tt.path)
			if overUDP := c.(*conn).udp(); tt.path != Relayed && overUDP == tt.noUDP {
				t.Fatalf("over UDP: %v", overUDP)
			}
			first := hosts[0].Rates().UpBytesPerS
			eventually(t, "the uplink's rate to change", func() bool {
				if err := roundTrip(c, 300_000); err != nil {
					t.Fatal(err)
				}
				return hosts[0].Rates().UpBytesPerS != first
			})
		})
	}
}

func TestOnlyWhatCrossesTheLinkIsPaced(t *testing.T) {
	tests := []struct {
		pacing       Pacing
		public, peer string
		want         bool
	}{
		{PaceByRole, "203.0.113.1", "198.51.100.1", true},
		{PaceByRole, "203.0.113.1", "192.168.1.7", false},
		{PaceByRole, "203.0.113.1", "203.0.113.1", false},
		{PaceByRole, "203.0.113.1", "127.0.0.1", false},
		{PaceByRole, "10.0.0.1", "10.0.0.2", true},
		{Greedy, "203.0.113.1", "198.51.100.1", true},
		{Unpaced, "203.0.113.1", "198.51.100.1", false},
	}
	for _, tt := range tests {
		h := &Host{pacing: tt.pacing, public: netip.MustParseAddr(tt.public)}
		if got := h.paces(netip.MustParseAddr(tt.peer)); got != tt.want {
			t.Errorf("%+v: got %v", tt, got)
		}
	}
}

// A caller that does not ask for probes must not get weights at any rate that it likes.
func TestACallerCannotOptOutOfPacing(t *testing.T) {
	w := newWorld(t)
	callee, caller := w.start(wire.ReachDialable, Config{}), w.start(wire.ReachDialable, Config{Pacing: Unpaced})
	dial(t, caller, callee.Self(), Direct)
	if err := roundTrip(dial(t, caller, callee.Self(), Direct), 200_000); err != nil {
		t.Fatal(err)
	}
	if got := caller.Rates(); got != (Rates{}) {
		t.Errorf("the Unpaced Host's governor has run: %+v", got)
	}
	if callee.Rates() == (Rates{}) {
		t.Error("the callee's governor has not run")
	}
}

func TestAProbeDoesNotTripOverAnOldDeadline(t *testing.T) {
	a, b := net.Pipe()
	defer a.Close()
	heard := make(chan governor.Probe, 1)
	go io.Copy(io.Discard, &framedConn{Conn: b, heard: func(m governor.Probe) { heard <- m }})
	c := &framedConn{Conn: a}
	c.SetWriteDeadline(time.Unix(1, 0))
	c.sendProbe(governor.Probe{SentAt: 7})
	select {
	case m := <-heard:
		if m.SentAt != 7 {
			t.Errorf("heard %+v", m)
		}
	case <-time.After(patience):
		t.Fatal("the probe did not come")
	}
	if _, err := c.Write([]byte{1}); err == nil {
		t.Error("the caller's deadline was forgotten")
	}
}

type readerConn struct {
	net.Conn
	reader io.Reader
}

func (c readerConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

// FuzzFrames checks that a stream gives the same bytes however it is cut up and interrupted.
func FuzzFrames(f *testing.F) {
	f.Add(bytes.Join([][]byte{{0, 2, 'h', 'i', 0, 0}, make([]byte, governor.ProbeBytes), {0, 1, '!'}}, nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		read := func(r io.Reader) (data []byte, probes int) {
			c := &framedConn{Conn: readerConn{reader: r}, heard: func(governor.Probe) { probes++ }}
			for {
				more, err := io.ReadAll(c)
				data = append(data, more...)
				if err != iotest.ErrTimeout { //nolint:errorlint // it is never wrapped
					return data, probes
				}
			}
		}
		whole, probes := read(bytes.NewReader(stream))
		pieces, again := read(iotest.TimeoutReader(iotest.OneByteReader(bytes.NewReader(stream))))
		if !bytes.Equal(whole, pieces) || probes != again {
			t.Errorf("%q and %d probes, then %q and %d", whole, probes, pieces, again)
		}
	})
}
