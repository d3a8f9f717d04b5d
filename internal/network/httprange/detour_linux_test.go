package httprange

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"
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
