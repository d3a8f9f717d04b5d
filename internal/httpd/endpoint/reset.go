package endpoint

import (
	"net"
	"sync/atomic"
)

// resettingListener accepts connections that end with a reset, unless this process closes them after writing everything.
// A proxy that speaks HTTP/1.0, as nginx does by default, takes an orderly close for the end of a response. So without
// the reset, half a reply would pass for a whole one when this process is killed.
type resettingListener struct {
	*net.TCPListener
	// cutting means that the server is closing connections whose responses have not ended.
	cutting *atomic.Bool
	// stopAccepting ends any Accept, and may leave the port open.
	stopAccepting func() error
}

func (l resettingListener) Close() error { return l.stopAccepting() }

func (l resettingListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	_ = conn.SetLinger(0) // This fails only if the client has already gone.
	return &resettingConn{Conn: conn, tcp: conn, cutting: l.cutting}, nil
}

type resettingConn struct {
	net.Conn
	tcp     *net.TCPConn
	cutting *atomic.Bool
	// unwritten is true during a write, and after one that failed.
	unwritten atomic.Bool
}

func (c *resettingConn) Write(p []byte) (int, error) {
	c.unwritten.Store(true)
	n, err := c.Conn.Write(p)
	c.unwritten.Store(err != nil)
	return n, err
}

// CloseWrite lets the HTTP server deliver its refusal of a request that it has not read to the end.
func (c *resettingConn) CloseWrite() error { return c.tcp.CloseWrite() }

func (c *resettingConn) Close() error {
	if !c.unwritten.Load() && !c.cutting.Load() {
		_ = c.tcp.SetLinger(-1) // This fails only if the connection has already ended.
	}
	return c.Conn.Close()
}
