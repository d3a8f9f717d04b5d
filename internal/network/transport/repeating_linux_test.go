package transport

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// repeatingConn says that it has sent its last bytes again some times.
type repeatingConn struct {
	*net.TCPConn
	times uint8
}

func (c repeatingConn) TCPInfo() (*unix.TCPInfo, error) {
	return &unix.TCPInfo{Retransmits: c.times}, nil
}

func TestAConnectionToASilentPeerIsResetWhenItIsGivenUp(t *testing.T) {
	s := listen(t, newKey())
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for times, reset := range map[uint8]bool{1: false, 3: true} {
		near, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		far, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		s.tcpStream(repeatingConn{near, times}, newConnMeter(&s.meter, true), func() {}).Abort()
		if _, err := io.ReadAll(far); (err != nil) != reset {
			t.Errorf("after %d repeats the connection ended with %v", times, err)
		}
		far.Close()
	}
}
