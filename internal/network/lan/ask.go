package lan

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

const (
	// asks is how often an address is asked whether it is a member's, queryGap apart.
	asks = 2 * queries
	// maxAsking bounds the addresses that wait to be asked.
	maxAsking = 16
)

// asking lists the addresses that a search is to query directly, with how many times each is still to be asked. It is safe for
// concurrent use.
type asking struct {
	mu   sync.Mutex
	left map[netip.Addr]int
}

// Ask has the Finder query an address directly, if that is on one of its links. Multicasts may be lost or blocked, and a member that
// has not been heard from is billed as if it were on the Internet.
func (f *Finder) Ask(ip netip.Addr) {
	s := f.current.Load()
	if s == nil || s.Quiet || !slices.ContainsFunc(s.links, func(l link) bool { return l.prefix.Contains(ip) }) {
		return
	}
	s.asking.mu.Lock()
	defer s.asking.mu.Unlock()
	if s.asking.left == nil {
		s.asking.left = make(map[netip.Addr]int)
	}
	if len(s.asking.left) < maxAsking {
		s.asking.left[ip] = asks
	}
}

// next returns the addresses on a link that are to be asked now.
func (a *asking) next(l link) (due []netip.Addr) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for ip := range a.left {
		if !l.prefix.Contains(ip) {
			continue
		}
		due = append(due, ip)
		if a.left[ip]--; a.left[ip] == 0 {
			delete(a.left, ip)
		}
	}
	return due
}

// keepAsking sends the direct queries on a link, until the search ends.
func (s *search) keepAsking(speaker *net.UDPConn, l link) {
	for range ctxtime.Tick(s.ctx, queryGap) {
		for _, ip := range s.asking.next(l) {
			s.send(speaker, directQuery, l.prefix.Addr(), netip.AddrPortFrom(ip, Port))
		}
	}
}
