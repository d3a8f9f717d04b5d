package network

import (
	"net"
	"runtime"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// useUpDescriptors has a tracker turn all TCP away, and echo on the Tracker protocol.
func useUpDescriptors(tracker *Host) *Host {
	tracker.Handle(Tracker, echo)
	a := tracker.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	a.descriptors += maxDescriptors
	return tracker
}

// dialSecondStream dials until the tracker echoes, as a tracker client would, and checks that it was over a second stream.
func dialSecondStream(t *testing.T, from *Host, tracker wire.Peer) (c Conn) {
	t.Helper()
	eventually(t, "a second stream", func() bool {
		var err error
		c, err = from.Dial(t.Context(), tracker, Tracker, DialOptions{})
		if err != nil {
			return false
		}
		if isMultiplexed(c.(*conn).Stream) && roundTrip(c, 100_000) == nil {
			return true
		}
		c.Close()
		return false
	})
	return c
}

func TestReportsShareTheRendezvousWhenATrackerHasNoDescriptors(t *testing.T) {
	w := newWorld(t)
	key := newKey()
	addr, err := loopback.FreeAddr() // which is still free at the restart
	if err != nil {
		t.Fatal(err)
	}
	tracker := useUpDescriptors(w.tracker(Config{Key: key, Listen: addr}))
	peer := w.start(cone, Config{})
	for range 3 { // more than a connection may have at once
		dialSecondStream(t, peer, tracker.Self()).Close()
	}

	tracker.Close()
	back := useUpDescriptors(w.start(dialable, Config{Key: key, Role: wire.Tracker, Listen: addr}))
	c := dialSecondStream(t, peer, back.Self())

	// A retired tracker must still be sent the catalogue that retires it.
	peer.SetTrackers(nil)
	eventually(t, "the rendezvous to end", func() bool { return c.(*conn).Lean().Streams() == 1 })
	if err := roundTrip(c, 1000); err != nil {
		t.Errorf("the stream ended with its rendezvous: %v", err)
	}

	c.Close()
	eventually(t, "the connection to end", func() bool {
		back.admission.mu.Lock()
		defer back.admission.mu.Unlock()
		return back.admission.places.taken == 0
	})
}

func TestALeanLinkCarriesNoWeights(t *testing.T) {
	w := newWorld(t)
	tracker := useUpDescriptors(w.tracker(Config{}))
	peer := w.start(cone, Config{})
	p, err := dialSecondStream(t, peer, tracker.Self()).(*conn).Lean().Open()
	if err != nil {
		t.Fatal(err)
	}
	c, err := peer.open(p, Exchange, Direct)
	if err == nil && roundTrip(c, 1) == nil {
		t.Error("it was served")
	}
}

// The system would answer from 127.0.0.1, and a NAT would drop that.
func TestATrackerAnswersFromTheAddressThatWasDialled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback address")
	}
	w := newWorld(t)
	tracker := w.start(dialable, Config{Role: wire.Tracker, Listen: ":0"})
	tracker.Handle(Tracker, echo)

	// Like a NAT, the outer socket takes packets only from where it has sent.
	outer, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 9, 9), Port: int(tracker.Port())})
	if err != nil {
		t.Fatal(err)
	}
	defer outer.Close()
	inner, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	peer := w.start(cone, Config{})
	forward := func(from *net.UDPConn, write func([]byte)) {
		buf := make([]byte, 2048)
		for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
			write(buf[:n])
		}
	}
	go forward(inner, func(b []byte) { outer.Write(b) })
	go forward(outer, func(b []byte) { inner.WriteToUDPAddrPort(b, peer.sockets.Addr()) })

	p, err := peer.dialLean(t.Context(), tracker.id, inner.LocalAddr().(*net.UDPAddr).AddrPort())
	if err != nil {
		t.Fatal(err)
	}
	c, err := peer.open(p, Tracker, Direct)
	if err == nil {
		err = roundTrip(c, 10_000)
	}
	if err != nil {
		t.Error(err)
	}
}
