//go:build !linux

package transport

import (
	"net"

	"github.com/kestrel-commons/kestrel/internal/network/lean"
)

// parallel leaves senders to take turns, which is enough for all but a large tracker.
func parallel(c *net.UDPConn) lean.Socket { return c }
