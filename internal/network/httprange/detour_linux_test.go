package httprange

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
)

func TestAPathThatDropsLargePacketsGetsSmallOnes(t *testing.T) {
	type segmentKey struct{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(segmentKey{}).(int) > smallSegmentBytes {
			<-r.Context().Done()
			return
		}
		serveContents(w, r)
	}))
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		var segmentBytes int
		socket, _ := conn.(*net.TCPConn).SyscallConn()
		socket.Control(func(fd uintptr) {
			segmentBytes, _ = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
		})
		return context.WithValue(ctx, segmentKey{}, segmentBytes)
	}
	server.Start()
	defer server.Close()
	client := NewClient(Config{Silence: 2 * time.Second})
	defer client.Close()
	mustOpen(t, client, server.URL)
}

// twoAddresses returns a resolver that gives every name the addresses 127.0.0.1 and 127.0.0.2.
func twoAddresses() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			query := make([]byte, 512)
			n, _ := server.Read(query)
			var m dnsmessage.Message
			if n < 2 || m.Unpack(query[2:n]) != nil {
				return
			}
			m.Response = true
			header := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}
			for last := range byte(2) {
				m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, last + 1}}})
			}
			answer, _ := m.Pack()
			server.Write(append([]byte{0, byte(len(answer))}, answer...))
		}()
		return client, nil
	}}
}

func TestASilentAddressIsAvoidedUnlessTheOtherIsDead(t *testing.T) {
	first, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	_, port, _ := net.SplitHostPort(first.Addr().String())
	second, err := net.Listen("tcp4", "127.0.0.2:"+port)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	for secondIsDead, want := range map[bool]net.Listener{false: second, true: first} {
		dialer := &net.Dialer{Resolver: twoAddresses(), Control: func(_, address string, socket syscall.RawConn) error {
			if !secondIsDead || address != second.Addr().String() {
				return nil
			}
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
			return socket.Control(func(fd uintptr) { unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll) })
		}}
		d := detour{silentAt: map[string]time.Time{first.Addr().String(): time.Now()}}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		conn, err := d.dial(ctx, dialer, "tcp4", "models.example.:"+port)
		cancel()
		if err != nil {
			t.Fatal(err)
		}
		if conn.Close(); conn.RemoteAddr().String() != want.Addr().String() {
			t.Errorf("with the second address dead (%v), the connection goes to %v", secondIsDead, conn.RemoteAddr())
		}
	}
}

func TestAFaultAtTheOtherAddressEndsADetour(t *testing.T) {
	tagged := func(etag string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) { w.Header().Set("ETag", etag); serveContents(w, r) }
	}
	for name, other := range map[string]http.HandlerFunc{
		"an error":     func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		"no such file": http.NotFound,
		"its own ETag": tagged(`"b"`),
	} {
		first := httptest.NewServer(tagged(`"a"`))
		defer first.Close()
		_, port, _ := net.SplitHostPort(first.Listener.Addr().String())
		listener, err := net.Listen("tcp4", "127.0.0.2:"+port)
		if err != nil {
			t.Fatal(err)
		}
		second := &httptest.Server{Listener: listener, Config: &http.Server{Handler: other}}
		second.Start()
		defer second.Close()
		client := NewClient(Config{})
		defer client.Close()
		client.cfg.Transport = client.newTransport(&net.Dialer{Resolver: twoAddresses()}, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		r, err := client.Open(ctx, "http://models.example.:"+port)
		if err != nil {
			t.Fatal(err)
		}
		client.detour.noteSilent(first.Listener.Addr().String())
		client.Close()
		if _, err := r.ReadAt(make([]byte, 1), 0); err != nil {
			t.Errorf("with %s at the other address: %v", name, err)
		}
	}
}
