package transport

import (
	"testing"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

func TestJoinedPacketsAreCutApartWithTheirControlMessages(t *testing.T) {
	reader, sender := listenQuietly(t, "127.0.0.1:0").(*rawUDPSocket), listenQuietly(t, "127.0.0.1:0").(*rawUDPSocket)
	control(sender.socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT, 3) })
	control(reader.socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_PKTINFO, 1) })
	reader.coalesce()
	sendTo(t, sender, addrPortOf(reader.LocalAddr()), "abcdefg")
	sendTo(t, sender, addrPortOf(reader.LocalAddr()), "")
	sendTo(t, sender, addrPortOf(reader.LocalAddr()), "hi")
	for _, want := range []string{"abc", "def", "g", "", "hi"} {
		b, oob := make([]byte, 100), make([]byte, 100)
		n, oobn, _, _, err := reader.ReadMsgUDP(b, oob)
		var to ipv4.ControlMessage
		if err != nil || string(b[:n]) != want || to.Parse(oob[:oobn]) != nil || !to.Dst.IsLoopback() {
			t.Fatalf("got %q for %v, and %v; want %q", b[:n], to.Dst, err, want)
		}
		if want == "abc" && reader.coalesced.joined[0].N != len("abcdefg") {
			t.Error("the kernel did not join the packets")
		}
	}
}
