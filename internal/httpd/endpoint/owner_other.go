//go:build !linux

package endpoint

import (
	"net/netip"
	"os"

	"github.com/shirou/gopsutil/v4/net"
	"github.com/shirou/gopsutil/v4/process"
)

// ownsSocket reports whether the TCP socket between two addresses belongs to this user.
func ownsSocket(from, to netip.AddrPort) bool {
	sockets, _ := net.Connections("tcp") // If they cannot be listed, nobody counts as the owner.
	for _, s := range sockets {
		if s.Laddr.IP == from.Addr().Unmap().String() && s.Laddr.Port == uint32(from.Port()) && s.Raddr.Port == uint32(to.Port()) {
			theirs, err := (&process.Process{Pid: s.Pid}).Username()
			ours, _ := (&process.Process{Pid: int32(os.Getpid())}).Username()
			return err == nil && theirs == ours
		}
	}
	return false
}
