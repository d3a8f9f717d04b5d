//go:build linux

package torrent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

const (
	announcePath = "/announce"

	// announceEvery is far more often than is usual. A peer behind NAT can serve
	// a newcomer only once it has heard of it, and dialled it.
	announceEvery = 2 * time.Second
	forgetAfter   = 5 * announceEvery
	// maxPeers is the most peers that the tracker names in one answer.
	maxPeers = 200
)

// tracker is a BitTorrent tracker, with the compact answers of BEP 23.
type tracker struct {
	server http.Server
	done   chan struct{}

	mu sync.Mutex
	// swarms holds, for each info-hash, when each peer last announced itself.
	swarms map[string]map[netip.AddrPort]time.Time
}

func startTracker(listen string) (*tracker, error) {
	l, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	t := &tracker{done: make(chan struct{}), swarms: make(map[string]map[netip.AddrPort]time.Time)}
	t.server = http.Server{Handler: t, ReadHeaderTimeout: forgetAfter}
	go func() {
		defer close(t.done)
		_ = t.server.Serve(l) // The channel from Done says when serving has ended.
	}()
	return t, nil
}

func (t *tracker) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	from, addrErr := netip.ParseAddrPort(r.RemoteAddr)
	port, portErr := strconv.ParseUint(query.Get("port"), 10, 16)
	if err := errors.Join(addrErr, portErr); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	peers := t.announce(query.Get("info_hash"), netip.AddrPortFrom(from.Addr(), uint16(port)))
	fmt.Fprintf(w, "d8:intervali%[1]de12:min intervali%[1]de5:peers%d:%se", announceEvery/time.Second, len(peers), peers)
}

// announce notes a peer, and returns the others.
func (t *tracker) announce(infoHash string, peer netip.AddrPort) (compact []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.swarms[infoHash] == nil {
		t.swarms[infoHash] = make(map[netip.AddrPort]time.Time)
	}
	swarm := t.swarms[infoHash]
	named := 0
	swarm[peer] = time.Now()
	for other, heard := range swarm {
		if time.Since(heard) > forgetAfter {
			delete(swarm, other)
		} else if other != peer && named < maxPeers {
			compact = binary.BigEndian.AppendUint16(append(compact, other.Addr().AsSlice()...), other.Port())
			named++
		}
	}
	return compact
}

func (*tracker) Join(context.Context) error { return nil }
func (*tracker) Hurry(bool)                 {}
func (t *tracker) Done() <-chan struct{}    { return t.done }
func (t *tracker) Close() error             { return t.server.Close() }

func (*tracker) Chat(context.Context, workload.Turn) (member.Outcome, error) {
	return member.Outcome{}, errors.ErrUnsupported
}
