package transport

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// delayingProxy passes UDP packets between a server and one client, each after the time in delay.
func delayingProxy(t *testing.T, server netip.AddrPort, delay *atomic.Int64) netip.AddrPort {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		var client netip.AddrPort
		for {
			packet := make([]byte, 1500)
			n, from, err := conn.ReadFromUDPAddrPort(packet)
			if err != nil {
				return
			}
			to := client
			if from != server {
				client = from
				to = server
			}
			time.AfterFunc(time.Duration(delay.Load()), func() { conn.WriteToUDPAddrPort(packet[:n], to) })
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestARoundTripThatJumpsIsLearned(t *testing.T) {
	t.Parallel()
	key := newKey()
	server := listen(t, key)
	accepted := make(chan *Stream, 1)
	server.Accept(func(s *Stream) { accepted <- s })
	var delay atomic.Int64
	near, err := listen(t, newKey()).DialQUIC(t.Context(), idOf(key), delayingProxy(t, server.addr, &delay))
	if err != nil {
		t.Fatal(err)
	}
	near.Write([]byte{0})
	ends := []*Stream{near, <-accepted}
	for i, end := range ends {
		ends[i] = NewPacer(governor.Polite).Pace(end, netip.Prefix{}, false)
		defer ends[i].Abort()
	}

	// Let the library finish its search for the largest packet, whose probes it never gives up early.
	for range 50 {
		for _, end := range ends {
			end.Write([]byte{0})
		}
		time.Sleep(10 * time.Millisecond)
	}

	const oneWay = time.Second
	delay.Store(int64(oneWay))
	deadline := time.Now().Add(patience)
	for _, end := range ends {
		end.Write([]byte{0})
	}
	for _, end := range ends {
		for end.quic.raw.ConnectionStats().SmoothedRTT < oneWay/8 {
			if time.Now().After(deadline) {
				t.Fatalf("the round trip is still taken for %v", end.quic.raw.ConnectionStats().SmoothedRTT)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}
