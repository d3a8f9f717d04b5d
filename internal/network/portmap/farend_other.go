//go:build !linux

package portmap

import "net"

// farEndOf returns nil, since only Linux is asked for the other end of a point-to-point link.
func farEndOf(net.IP) net.IP { return nil }
