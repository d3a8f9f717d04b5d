package portmap

import (
	"net"
	"syscall"
)

// farEndOf returns the other end of the point-to-point link on which this machine has an IPv4 address, or nil if none is named.
func farEndOf(own net.IP) net.IP {
	// Errors are ignored, since they only leave the far end unknown.
	table, _ := syscall.NetlinkRIB(syscall.RTM_GETADDR, syscall.AF_INET)
	messages, _ := syscall.ParseNetlinkMessage(table)
	for _, m := range messages {
		attributes, _ := syscall.ParseNetlinkRouteAttr(&m)
		ips := make(map[uint16]net.IP)
		for _, a := range attributes {
			ips[a.Attr.Type] = a.Value
		}
		if own.Equal(ips[syscall.IFA_LOCAL]) && !own.Equal(ips[syscall.IFA_ADDRESS]) {
			return ips[syscall.IFA_ADDRESS]
		}
	}
	return nil
}
