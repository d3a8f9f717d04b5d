package broker

import (
	"bytes"
	"context"
	"io"
	"net/netip"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// host is a tracker that can dial nobody.
type host struct{}

func (host) ID() wire.PeerID                                           { return wire.PeerID{0xff} }
func (host) CanDial(context.Context, wire.PeerID, netip.AddrPort) bool { return false }
func (host) SetRoute(func(wire.PeerID) func(wire.Message))             {}
func (host) TakeReply(*wire.Reply)                                     {}
func (host) TakeSpareCircuit(netip.Addr) bool                          { return false }

// source is the broker.Source of the peer with that number.
type source byte

func (s source) Remote() wire.PeerID { return wire.PeerID{byte(s)} }

func (s source) Observed() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(s)}), 1000)
}

func (source) OverUDP() bool { return true }

// join returns a member that expects dials at port 7, and a channel of all that it is sent after its dial-back result.
func join(b *Broker, s source) (*Member, chan wire.Message) {
	sent := make(chan wire.Message, 2*messagesBurst)
	m := b.Join(s, func(message wire.Message) { sent <- message })
	m.Hear(&wire.Register{Port: 7})
	<-sent
	<-sent
	return m, sent
}

// The tracker fills in addresses itself, so a member cannot aim anybody at a victim.
func TestACallCarriesOnlyTheObservedAddress(t *testing.T) {
	b := New(host{})
	liar, _ := join(b, 1)
	target, sent := join(b, 2)
	for way, addr := range map[wire.Way]string{wire.WayReverse: "192.0.2.1:7", wire.WayPunch: "192.0.2.1:1000"} {
		liar.Hear(&wire.Call{Token: 1, Peer: target.id, Way: way, Addr: netip.MustParseAddrPort("127.9.9.9:9")})
		if got, want := <-sent, (&wire.Call{Token: 1, Peer: liar.id, Way: way, Addr: netip.MustParseAddrPort(addr)}); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestACallToASilentMemberIsDeclined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(host{})
		caller, replies := join(b, 1)
		callee, calls := join(b, 2)
		time.Sleep(wire.Silence)
		caller.Hear(&wire.Call{Peer: callee.id})
		if len(replies) != 1 || len(calls) != 0 {
			t.Errorf("the caller got %d messages, and the silent member %d", len(replies), len(calls))
		}
		callee.NoteAlive(time.Now())
		caller.Hear(&wire.Call{Peer: callee.id})
		if len(calls) != 1 {
			t.Error("the call was not put through once the member had spoken")
		}
	})
}

func TestAFloodOfCallsIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(host{})
		caller, _ := join(b, 1)
		callee, calls := join(b, 2)
		for range 2 * messagesBurst {
			caller.Hear(&wire.Call{Peer: callee.id})
		}
		if len(calls) > messagesBurst {
			t.Errorf("%d calls were put through", len(calls))
		}
	})
}

// script is a Conn from which some bytes can be read.
type script struct {
	source
	io.Reader
}

func (script) Write(p []byte) (int, error) { return len(p), nil }
func (script) Close() error                { return nil }

// Whatever a member sends, the broker survives it, and forgets the member after it.
func FuzzBroker(f *testing.F) {
	const member source = 1
	for _, m := range []wire.Message{
		&wire.Register{Port: 1}, &wire.KeepAlive{}, &wire.Chunks{Count: 1, Data: []byte{1}},
		&wire.Call{Peer: member.Remote(), Way: wire.WayPunch}, &wire.Reply{Peer: host{}.ID()}, &wire.Reply{Peer: member.Remote()},
	} {
		f.Add(wire.Append(nil, m))
	}
	b := New(host{})
	f.Fuzz(func(t *testing.T, data []byte) {
		b.Serve(script{member, bytes.NewReader(data)})
		if b.find(member.Remote()) != nil {
			t.Error("the member is still there")
		}
	})
}
