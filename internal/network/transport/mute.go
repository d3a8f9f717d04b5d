package transport

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// muteFor is how long QUIC packets are dropped from an address that has abused a connection. Others who share that
	// address can still connect over TCP.
	muteFor  = time.Minute
	maxMuted = 1024
)

// A muteList holds the addresses whose QUIC packets are dropped. It is safe for concurrent use, and reading it takes no lock.
type muteList struct {
	mu    sync.Mutex
	until atomic.Pointer[map[netip.Prefix]time.Time]
}

// mutedBlock returns the addresses that are muted together with ip, which for IPv6 is all that one site may have.
func mutedBlock(ip netip.Addr) netip.Prefix {
	return netip.PrefixFrom(ip, min(ip.BitLen(), 48)).Masked()
}

func (l *muteList) add(ip netip.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	next := make(map[netip.Prefix]time.Time)
	if old := l.until.Load(); old != nil {
		maps.Copy(next, *old)
	}
	maps.DeleteFunc(next, func(_ netip.Prefix, until time.Time) bool { return now.After(until) })
	if len(next) < maxMuted {
		next[mutedBlock(ip)] = now.Add(muteFor)
	}
	l.until.Store(&next)
}

func (l *muteList) has(ip netip.Addr) bool {
	muted := l.until.Load()
	if muted == nil {
		return false
	}
	until, found := (*muted)[mutedBlock(ip)]
	return found && time.Now().Before(until)
}
