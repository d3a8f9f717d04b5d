package httprange

import (
	"context"
	"net"
)

// DisconnectIfHalted ends every dial and resets every connection, if Config.Halted now returns an error. Cancelling the requests
// is not enough: a dial outlives its request, and the system goes on repeating what a silent server has not acknowledged.
func (c *Client) DisconnectIfHalted() {
	if !c.Halted() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disconnect()
	c.online, c.disconnect = context.WithCancel(context.Background())
}

// dialWith returns a function that makes connections whose bytes are counted, and which DisconnectIfHalted ends.
func (c *Client) dialWith(dialer *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c.mu.Lock()
		online := c.online
		c.mu.Unlock()
		// A halt that begins after this check cancels the context that was taken before it.
		if err := c.cfg.Halted(); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(online, cancel)()
		conn, err := c.detour.dial(ctx, dialer, network, address)
		if err != nil {
			return nil, err
		}
		cancelReset := context.AfterFunc(online, func() {
			// These fail only if the connection is closed already.
			_ = conn.(*net.TCPConn).SetLinger(0)
			_ = conn.Close()
		})
		c.overhead.sentBytes.Add(tcpHandshakeBytes)
		c.overhead.receivedBytes.Add(tcpHandshakeBytes)
		return &countedConn{Conn: conn, counts: c.overhead, cancelReset: cancelReset}, nil
	}
}
