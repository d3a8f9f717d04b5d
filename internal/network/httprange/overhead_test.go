package httprange

import (
	"io"
	"net"
	"testing"
)

func TestOnlyAConnectionWhoseRequestIsUnansweredIsReset(t *testing.T) {
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(nil, err)
	defer listener.Close()
	for _, answered := range []bool{false, true} {
		plain, err := net.Dial("tcp", listener.Addr().String())
		check(nil, err)
		client := &countedConn{Conn: plain, counts: new(overhead), cancelReset: func() bool { return true }}
		server, err := listener.Accept()
		check(nil, err)
		text := []byte{1}
		check(client.Write(text))
		check(server.Read(text))
		if answered {
			check(server.Write(text))
			check(client.Read(text))
		}
		client.Close()
		if _, err := io.ReadAll(server); (err == nil) != answered {
			t.Errorf("with an answer: %v, the connection ended with %v", answered, err)
		}
		server.Close()
	}
}
