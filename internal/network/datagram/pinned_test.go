package datagram

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// recorder is a Socket that keeps the last packet.
type recorder struct{ packet []byte }

func (r *recorder) WriteMsgUDPAddrPort(b, _ []byte, _ netip.AddrPort) (n, oobn int, err error) {
	r.packet = append(r.packet[:0], b...)
	return len(b), 0, nil
}

// A packet has no room to grow, other than its unused flags, so any change to one must raise wire.OldestVersion.
// What a ticket and a cookie contain is the tracker's own affair, but their sizes are not.
func TestPacketsArePinned(t *testing.T) {
	padded := func(first string, bytes int) string { return first + strings.Repeat("00", bytes-1) }
	sealed := padded("01", 146)
	id := padded("01", 8)
	cookieHex := padded("03", 24)
	const number = "0000000000000001"
	wantPacket := func(name string, got []byte, want string) {
		if fmt.Sprintf("%x", got) != want {
			t.Errorf("the %s is\n%x, not\n%s", name, got, want)
		}
	}
	ticket := &Ticket{Sealed: sealedTicket{1}, Secret: secret{2}, Cookie: cookie{3}}
	granted, _ := binary.Append(nil, binary.BigEndian, ticket)
	wantPacket("ticket", granted, sealed+padded("02", 32)+cookieHex)

	socket := new(recorder)
	send := func(isClient bool, prefix []byte) []byte {
		conn := newConn(path{socket: socket, buffers: newBuffers(), prefix: prefix}, isClient, ticket.Secret, ticket.Cookie)
		conn.newest = 4
		conn.in.received = 5
		conn.send(&frame{flags: flagGap, offset: 6, data: []byte("hi")}, time.Now())
		return socket.packet
	}
	wantPacket("request", send(true, requestPrefix(ticket, ticket.Cookie)), "02"+sealed+cookieHex+number+
		"a31dddfb6ac280ca620667a66ab0ee997d66ccaadd699170bae374f948c591adeae366e45c683989b3d69a8e6ee84c6a8bba06")
	wantPacket("reply", send(false, append([]byte{replyMark}, ticket.Sealed[:len(ticketID{})]...)), "03"+id+number+
		"744a0770a4110d217edcc7c6dec2ec5c2653e206cc9f56f000e620134e5818a9a318d3da22952f47ce1f218a327249cc2607e6")

	probe := binary.BigEndian.AppendUint64(requestPrefix(ticket, cookie{}), 1)
	(&Server{socket: socket}).retry(request{packet: probe}, ticket.Secret, ticket.Cookie)
	wantPacket("retry", socket.packet, "04"+id+number+cookieHex+"620103388d4214e3d614b8a801abcc12")
	wantPacket("list of flags", []byte{byte(flagAckNow), byte(flagGap), byte(flagTimeout), byte(flagClosed)}, "01020408")
}
