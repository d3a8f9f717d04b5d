package lan

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode"
)

// hostName matches a name that a resolver could look up.
var hostName = regexp.MustCompile(`^\w[\w.-]{0,252}$`)

// ParseHosts splits a list of hosts at its commas and spaces, and checks that each is a host or a host:port.
func ParseHosts(list string) ([]string, error) {
	names := strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if len(names) > maxDialled {
		return nil, fmt.Errorf("%d machines are named, but at most %d may be", len(names), maxDialled)
	}
	for _, name := range names {
		host, port := splitHost(name)
		ip, err := netip.ParseAddr(host)
		isHost := (err == nil && ip.Zone() == "") || hostName.MatchString(host)
		number, err := strconv.ParseUint(port, 10, 16)
		isPort := port == "" || (err == nil && number > 0)
		if !isHost || !isPort || ip.IsMulticast() || ip.IsUnspecified() {
			return nil, fmt.Errorf("%.100q is not a machine's name or address, such as nas.local, 192.168.1.10 or 192.168.1.10:4200", name)
		}
	}
	return names, nil
}

// splitHost splits a host:port whose port may be missing.
func splitHost(name string) (host, port string) {
	host, port, err := net.SplitHostPort(name)
	if err != nil {
		return strings.Trim(name, "[]"), ""
	}
	return host, port
}

// followNamed keeps looking for members at a host that the user has named, until the search ends.
func (s *search) followNamed(name string) {
	host, port := splitHost(name)
	if port != "" {
		s.tasks.Go(func() { s.repeat(func(int) { s.identifyAt(name) }) })
	}
	// The queries are of use even if the port is known, since they show the host that this node is a member.
	s.queryHost(host)
}

// queryHost sends a host queries, and notes the members that answer from its addresses.
func (s *search) queryHost(host string) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: s.Listen.Addr().AsSlice()})
	if err != nil {
		s.Log.Debug("cannot open a socket to look for the machine in the setting peer", "peer", host, "error", err)
		return
	}
	var asked atomic.Pointer[[]netip.AddrPort]
	asked.Store(new([]netip.AddrPort))
	s.receive(socket, func(_ *net.UDPConn, a announcement, from netip.AddrPort) {
		if slices.Contains(*asked.Load(), from) {
			m := s.senderOf(a, from.Addr())
			m.named = true
			s.finder.note(m)
		}
	})
	s.repeat(func(int) {
		addrs := s.resolve(net.JoinHostPort(host, strconv.Itoa(Port)))
		asked.Store(&addrs)
		for _, addr := range addrs {
			s.send(socket, directQuery, SourceToward(addr.Addr()), addr)
		}
	})
}

// identifyAt notes whichever node accepts connections at a host:port. That needs no announcement, so it works through any tunnel.
func (s *search) identifyAt(name string) {
	for _, addr := range s.resolve(name) {
		id, err := s.Identify(s.ctx, addr)
		if err != nil {
			s.Log.Debug("the machine in the setting peer does not answer", "peer", name, "error", err)
		} else if id != s.id() {
			s.finder.note(member{id: id, addr: addr, named: true, onLink: isOnLink(s.links, addr.Addr())})
			return
		}
	}
}

func (s *search) resolve(name string) []netip.AddrPort {
	addrs, err := s.Resolve(s.ctx, name)
	if err != nil {
		s.Log.Debug("cannot find the address of the machine in the setting peer", "peer", name, "error", err)
	}
	return addrs
}
