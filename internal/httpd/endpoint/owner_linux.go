package endpoint

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// ownsSocket reports whether the TCP socket between two addresses belongs to this user.
func ownsSocket(from, to netip.AddrPort) bool {
	// The kernel can leave a socket out of its table while others are opened and closed.
	const tries = 5
	for range tries {
		if owned, found := findSocket(from, to); found {
			return owned
		}
	}
	return false
}

func findSocket(from, to netip.AddrPort) (owned, found bool) {
	const localColumn, remoteColumn, userColumn = 1, 2, 7
	mapped := func(a netip.AddrPort) []byte { raw := a.Addr().As16(); return raw[:] }
	plain := func(a netip.AddrPort) []byte { return a.Addr().Unmap().AsSlice() }
	for table, bytesOf := range map[string]func(netip.AddrPort) []byte{"/proc/net/tcp": plain, "/proc/net/tcp6": mapped} {
		local := procAddress(bytesOf(from), from.Port())
		remote := procAddress(bytesOf(to), to.Port())
		sockets, _ := durable.ReadFile(table) // A system without IPv6 has no such table.
		for line := range strings.Lines(string(sockets)) {
			columns := strings.Fields(line)
			if len(columns) > userColumn+2 && columns[localColumn] == local && columns[remoteColumn] == remote {
				// A socket that its program has closed is listed as root's, with no inode.
				isOpen := columns[userColumn+2] != "0"
				return isOpen && columns[userColumn] == strconv.Itoa(os.Geteuid()), true
			}
		}
	}
	return false, false
}

// procAddress formats an address as the kernel's tables of sockets do.
func procAddress(ip []byte, port uint16) (text string) {
	for word := range slices.Chunk(ip, 4) {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", text, port)
}
