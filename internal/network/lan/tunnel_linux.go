package lan

import (
	"encoding/binary"
	"regexp"
	"syscall"
)

// tunnelKind matches the first attribute of a device's IFLA_LINKINFO, if that names a kind that carries Ethernet over IP.
var tunnelKind = regexp.MustCompile(`(?s)^.{4}(tun|vxlan|geneve|(ip6)?gretap|(ip6)?erspan)\x00`)

// tunnelDevices returns the indexes of the interfaces that look like Ethernet, but that the kernel knows to be tunnels.
func tunnelDevices() map[int]bool {
	tunnels := make(map[int]bool)
	// Errors are ignored, since the list of interfaces comes from the same source, and is then empty too.
	table, _ := syscall.NetlinkRIB(syscall.RTM_GETLINK, syscall.AF_UNSPEC)
	messages, _ := syscall.ParseNetlinkMessage(table)
	for _, m := range messages {
		attributes, _ := syscall.ParseNetlinkRouteAttr(&m)
		for _, a := range attributes {
			if a.Attr.Type == syscall.IFLA_LINKINFO && tunnelKind.Match(a.Value) {
				const indexOffset = 4
				tunnels[int(binary.NativeEndian.Uint32(m.Data[indexOffset:]))] = true
			}
		}
	}
	return tunnels
}
