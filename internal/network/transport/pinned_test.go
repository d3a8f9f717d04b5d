package transport

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Every version must be able to read the start of the extension, or it could not say which end is too old.
func TestTheCertificatesExtensionIsPinned(t *testing.T) {
	// The first line is the ticket's public key.
	const pass = "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29" +
		"6fadc631808bf290e7d18452ed122ecf2951cda097bff1666f00682e6dccfe5b8c93dcba1130d88e9252ab01844e7b2c0fd86bd5e45ab1e525c7fa1fca0c0303"
	extension := extensionFor(wire.PeerID{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil)
	want := fmt.Sprintf("1.3.6.1.3.4100 %04x%04x%s", wire.Version, wire.OldestVersion, pass)
	if got := fmt.Sprintf("%v %x", extension.Id, extension.Value); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// A probe has no room to grow, other than its unused flags.
func TestProbesAmongAStreamsBytesArePinned(t *testing.T) {
	// The first frame carries two bytes of the stream.
	const want = "0002" + "6869" +
		"0000" + "01" + "0000000000000002" + "0000000000000003" + "00000004" + "0005" + "0006" + "00000007" + "00000008"
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		framed := &framedConn{Conn: near}
		framed.Write([]byte("hi"))
		framed.sendProbe(governor.Probe{
			Reply: true, SentAt: 2, Echo: 3, Allowance: 4000, UpQueue: 500 * time.Microsecond, DownQueue: 600 * time.Microsecond,
			Packets: governor.Packets{Sent: 7, Lost: 8},
		})
	}()
	far.SetDeadline(time.Now().Add(time.Minute))
	got := make([]byte, len(want)/2)
	if _, err := io.ReadFull(far, got); err != nil || fmt.Sprintf("%x", got) != want {
		t.Errorf("got %x, %v; want %s", got, err, want)
	}
}
