//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/broker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Nodes trade as the exchange does, in chunks that are asked for one by one.
const (
	chunkBytes = 256 << 10

	// A downloader keeps asking for as much as came in the last horizon, and spareChunks more.
	horizon     = 300 * time.Millisecond
	spareChunks = 2
)

func keyOf(machine int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(machine)))
}

func idOf(machine int) wire.PeerID { return wire.PeerID(keyOf(machine)[ed25519.SeedSize:]) }

// playNode serves whoever asks, and downloads from its sources.
func playNode(ctx context.Context, p part, r *recorder) error {
	host, err := network.New(network.Config{Key: keyOf(p.Machine), Role: p.Role, Listen: p.Addr.String(), Trackers: []wire.Peer{p.Tracker}})
	if err != nil {
		return err
	}
	defer host.Close()
	host.Handle(network.Exchange, serve)
	if p.Role == wire.Tracker {
		calls := broker.New(host.Switchboard())
		host.Handle(network.Tracker, func(c network.Conn) { calls.Serve(c) })
	}
	time.Sleep(time.Until(p.Begin) - settleTime/2)
	for _, peer := range p.Idle {
		c, err := host.Dial(ctx, peer, network.Exchange, network.DialOptions{})
		if err != nil {
			return err
		}
		go serve(c)
	}
	time.Sleep(time.Until(p.Begin))
	if p.Machine == home {
		go r.sampleRates(host.Rates)
	}

	joined := make(chan network.Conn)
	finished := make(chan network.Conn, 1<<16)
	group, ctx := errgroup.WithContext(ctx)
	for _, source := range p.Sources {
		group.Go(func() error {
			c, err := host.Dial(ctx, source, network.Exchange, network.DialOptions{AllowRelay: true})
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { c.Close() })
			select {
			case joined <- c:
			case <-ctx.Done():
			}
			return receive(c, r, finished)
		})
	}
	ask(ctx, p, joined, finished)
	return group.Wait()
}

// serve answers each byte with a chunk. Like the exchange, it goes on reading while it writes.
func serve(c network.Conn) {
	asked := make(chan struct{}, 1<<16)
	go func() {
		defer close(asked)
		for request := make([]byte, 1); ; asked <- struct{}{} {
			if _, err := io.ReadFull(c, request); err != nil {
				return
			}
		}
	}()
	defer c.Close()
	chunk := make([]byte, chunkBytes)
	for range asked {
		if _, err := c.Write(chunk); err != nil {
			return
		}
	}
}

// receive reads chunks, and says when each is whole.
func receive(c network.Conn, r *recorder, finished chan<- network.Conn) error {
	buf := make([]byte, chunkBytes)
	for left := chunkBytes; ; {
		n, err := c.Read(buf[:left])
		if err != nil {
			return err
		}
		r.received(n)
		left -= n
		if left == 0 {
			left = chunkBytes
			finished <- c
		}
	}
}

// ask keeps requests outstanding until ctx ends. Errors are left for the readers to find.
func ask(ctx context.Context, p part, joined, finished <-chan network.Conn) {
	var (
		conns []network.Conn
		// recent holds the arrival time of each chunk that came within the last horizon.
		recent      []time.Time
		owed        = make(map[network.Conn]int)
		outstanding int
	)
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-joined:
			conns = append(conns, c)
			if p.Bytes > 0 {
				_, _ = c.Write(make([]byte, (p.Bytes+chunkBytes-1)/chunkBytes))
			}
		case c := <-finished:
			recent = append(recent, time.Now())
			owed[c]--
			outstanding--
		}
		for len(recent) > 0 && time.Since(recent[0]) > horizon {
			recent = recent[1:]
		}
		for ; p.Bytes == 0 && outstanding < len(recent)+spareChunks*len(conns); outstanding++ {
			c := slices.MinFunc(conns, func(a, b network.Conn) int { return owed[a] - owed[b] })
			if p.Bursty {
				c = conns[rand.IntN(len(conns))]
			}
			owed[c]++
			_, _ = c.Write([]byte{0})
		}
	}
}
