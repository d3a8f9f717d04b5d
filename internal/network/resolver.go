package network

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// lookupTimeout bounds a DNS lookup. It allows for two name servers that are down, which cost 5 s each.
	lookupTimeout = 20 * time.Second
	// refreshWait is how long a dial waits for a new answer for a name, before it uses the last good one.
	refreshWait = 250 * time.Millisecond
	// maxNames bounds the names that are remembered. Only trackers and seeds have names.
	maxNames = 256
)

// A resolver looks names up in the background, so that a lookup outlasts the dial that began it. It keeps each name's
// last good addresses for when a name server is slow or down. It is safe for concurrent use.
type resolver struct {
	// ctx ends when the Host is closed.
	ctx    context.Context
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	names map[string]*nameRecord
}

// A nameRecord is what a resolver knows of one name. The resolver's lock guards it.
type nameRecord struct {
	// ips holds the addresses from the last lookup that succeeded, and err is why the latest one failed.
	ips []netip.Addr
	err error
	// answered is closed when the lookup that began at askedAt ends. It is nil while none is running.
	answered chan struct{}
	askedAt  time.Time
}

func newResolver(ctx context.Context) *resolver {
	return &resolver{ctx: ctx, lookup: net.DefaultResolver.LookupNetIP, names: make(map[string]*nameRecord)}
}

// resolve looks up host:port. IPv4 comes first, because a peer is known by the
// address that it reaches the trackers from, and nearly everybody can dial IPv4.
func (r *resolver) resolve(ctx context.Context, addr string) ([]netip.AddrPort, error) {
	if ap, err := netip.ParseAddrPort(addr); err == nil {
		return []netip.AddrPort{ap}, nil
	}
	host, service, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(service, 10, 16)
	if err != nil {
		return nil, err
	}
	ips, err := r.ipsOf(ctx, host)
	if err != nil {
		return nil, err
	}
	var addrs []netip.AddrPort
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	slices.SortStableFunc(addrs, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	return addrs[:min(len(addrs), wire.MaxAddrs)], nil
}

func (r *resolver) ipsOf(ctx context.Context, host string) ([]netip.Addr, error) {
	r.mu.Lock()
	record := r.refresh(host)
	answered := record.answered
	var late <-chan time.Time
	if len(record.ips) > 0 {
		late = time.After(time.Until(record.askedAt.Add(refreshWait)))
	}
	r.mu.Unlock()
	select {
	case <-answered:
	case <-late:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "the name server has not answered", Name: host, IsTimeout: true}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(record.ips) > 0 {
		return record.ips, nil
	}
	return nil, record.err
}

// refresh returns a name's record, and begins a lookup unless one is running. The lock must be held.
func (r *resolver) refresh(host string) *nameRecord {
	record := r.names[host]
	if record == nil {
		record = new(nameRecord)
		if len(r.names) < maxNames {
			r.names[host] = record
		}
	}
	if record.answered != nil {
		return record
	}
	record.answered = make(chan struct{})
	record.askedAt = time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
		defer cancel()
		ips, err := r.lookup(ctx, "ip", host)
		r.mu.Lock()
		defer r.mu.Unlock()
		record.err = err
		if err == nil {
			record.ips = ips
		}
		close(record.answered)
		record.answered = nil
	}()
	return record
}

// await waits for the first lookup of a peer's name, if that is all that there is to dial, so that a slow name server
// does not use up the dial's own time.
func (r *resolver) await(ctx context.Context, addrs []string) error {
	if len(addrs) != 1 {
		return nil
	}
	host, _, _ := net.SplitHostPort(addrs[0])
	r.mu.Lock()
	known := r.names[host] != nil && len(r.names[host].ips) > 0
	r.mu.Unlock()
	if known {
		return nil
	}
	_, err := r.resolve(ctx, addrs[0])
	return err
}
