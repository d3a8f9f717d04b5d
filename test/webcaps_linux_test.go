package test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func (m *machine) receivedBytes() int64 {
	var status control.Status
	m.query(&status, "config")
	return status.Traffic.ReceivedBytes
}

// countingProxy passes connections on to addr, and counts the bytes that it sends back.
func countingProxy(t *testing.T, addr string) (proxyAddr string, sentBytes *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	sentBytes = new(atomic.Int64)
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		go func() {
			io.Copy(server, client)
			server.Close()
		}()
		n, _ := io.Copy(client, server)
		sentBytes.Add(n)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String(), sentBytes
}

func TestHandshakesWithAWebServerCountAsTraffic(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	certificate, key := loopbackCertificate(t)
	// The long header stands for a real server's chain of certificates.
	s := unpublishedWebSwarm(t, fmt.Sprintf("listen %s ssl; ssl_certificate %s; ssl_certificate_key %s; keepalive_timeout 0; add_header X-Padding %s;",
		addr, certificate, key, strings.Repeat("x", 3000)))
	proxy, sentBytes := countingProxy(t, addr)
	s.operator.env = append(s.operator.env, "SSL_CERT_FILE="+certificate)
	s.publishFrom("https://" + proxy + "/tiny.gguf")
	before := sentBytes.Load()
	m := s.volunteer()
	m.env = append(m.env, "SSL_CERT_FILE="+certificate)
	m.run("pull", "--all", "--max-download", "2Mbit", model)
	if sent, counted := sentBytes.Load()-before, m.receivedBytes(); counted < sent {
		t.Errorf("the server sent %d bytes, and %d were counted", sent, counted)
	}
}
