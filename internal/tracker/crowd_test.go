//go:build linux

package tracker_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/library"
	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/proof"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The crowd of TestLoad. One peer in eight is a donor, and between them they
// hold 11 copies, so the tracker always has more to order. Chatters hold most of
// the hot slices, where nine lookups in ten go.
const (
	donorEvery = 8
	copies     = 11
	hotSlices  = 300
	hotShare   = 0.9
	joinsPerS  = 500 // in all
)

// tally is what a crowd saw while it was measuring.
type tally struct {
	Waits   []time.Duration // from when each lookup was due, not from when it was sent
	Empty   int
	Dropped int
}

type crowd struct {
	part
	model  *manifest.Manifest
	lib    *library.Library
	origin *store.Origin // from which all of them answer audits

	joined  sync.WaitGroup
	measure chan struct{} // closed to begin the lookups
	until   time.Time
	pending sync.WaitGroup // peers with lookups to make, and lookups unanswered

	mu    sync.Mutex
	tally tally
}

func (p part) beCrowd() {
	source, lib := p.open()
	c := &crowd{part: p, model: source.Manifest, lib: lib, origin: store.NewOrigin(), measure: make(chan struct{})}
	check(c.origin.Set(store.Source{Manifest: source.Manifest, Paths: source.Paths, ChunkHashes: source.ChunkHashes}))
	c.joined.Add(p.Peers)
	c.pending.Add(p.Peers)
	for n := range p.Peers {
		time.AfterFunc(rand.N(time.Duration(p.AllPeers)*time.Second/joinsPerS), func() { c.be(p.First + n) })
	}
	c.joined.Wait()
	tellParent(true)

	in := bufio.NewScanner(os.Stdin)
	in.Scan()
	c.until = time.Now().Add(p.For)
	close(c.measure)
	c.pending.Wait()
	c.mu.Lock()
	tellParent(c.tally)
	c.mu.Unlock()
	in.Scan()
}

// member is one peer of a crowd.
type member struct {
	*crowd
	conn   network.Conn
	reader *wire.Reader
	vitals wire.Vitals
	asked  chan time.Time

	mu   sync.Mutex
	held []uint32 // not yet reported
}

func (c *crowd) be(n int) {
	_, key, _ := ed25519.GenerateKey(nil)
	m := &member{crowd: c, asked: make(chan time.Time, 64)}
	m.vitals.UpBytesPerS = 1 + rand.Int64N(1000)
	role, total := wire.Chatter, c.model.Len()
	if n%donorEvery == 0 {
		role = wire.Donor
		m.vitals.Standing, m.vitals.Following, m.vitals.DiskBytes, m.vitals.FreeBytes = wire.Keeping, true, 1e9, 1e9
		donors := (c.AllPeers + donorEvery - 1) / donorEvery
		for i := range copies {
			for slice := (n/donorEvery + i) % donors; slice < total; slice += donors {
				m.held = append(m.held, uint32(slice))
			}
		}
	} else {
		for range hotSlices {
			m.held = append(m.held, c.pick())
		}
	}

	host, err := network.New(network.Config{
		Key: key, Role: role, Trackers: []wire.Peer{c.Tracker},
		Listen: fmt.Sprintf("127.%d.%d.%d:0", 200+n/50/256, n/50%256, 1+n%50),
	})
	check(err)
	proof.Serve(host, c.lib, c.origin, func() bool { return true })
	everything := m.report()
	for tries := 1; ; tries++ { // a busy tracker turns some away at the door
		if err = m.join(host, everything); err == nil {
			break
		} else if tries == 10 {
			check(err)
		}
		time.Sleep(rand.N(time.Duration(tries) * time.Second))
	}
	c.joined.Done()
	go m.listen()
	m.talk(host)
}

// join returns once the tracker has taken the report in.
func (m *member) join(host *network.Host, report *wire.Report) (err error) {
	if m.conn, err = host.Dial(context.Background(), m.Tracker, network.Tracker, network.DialOptions{}); err != nil {
		return err
	}
	m.reader = wire.NewReader(m.conn)
	err = wire.Write(m.conn, &wire.Hello{Self: host.Self(), CatalogVersion: m.lib.Catalog().Version}, report)
	for states := 0; states < 2 && err == nil; states++ { // one for the Hello, one for the ping
		_, err = m.reader.Read()
	}
	if err != nil {
		m.conn.Close()
	}
	return err
}

func (c *crowd) pick() uint32 {
	if rand.Float64() < hotShare {
		return uint32(rand.IntN(hotSlices))
	}
	return uint32(rand.IntN(c.model.Len()))
}

func (m *member) report() *wire.Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &wire.Report{Vitals: m.vitals, Ping: true}
	if len(m.held) > 0 {
		slices.Sort(m.held)
		r.News = []wire.News{{Model: m.model.ID(), Held: m.held}}
		if !m.vitals.Following {
			r.News[0].Used = m.held
		}
	}
	m.held = nil
	return r
}

func (m *member) gain(slice uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held = append(m.held, slice)
}

func (m *member) talk(host *network.Host) {
	var due time.Time
	var lookup <-chan time.Time
	measure, beat, verdict := m.measure, time.Tick(wire.Heartbeat), time.After(2*time.Second)
	schedule := func(from time.Time) {
		if due, lookup = from.Add(time.Duration(rand.ExpFloat64()*float64(m.LookupGap))), nil; due.Before(m.until) {
			lookup = time.After(time.Until(due))
		} else {
			m.pending.Done()
		}
	}
	for { // a failed write shows in listen
		select {
		case <-verdict:
			wire.Write(m.conn, &wire.Hello{Self: host.Self()})
		case <-beat:
			wire.Write(m.conn, m.report())
		case <-measure:
			measure = nil
			schedule(m.until.Add(-m.For))
		case <-lookup:
			slice := m.pick()
			m.pending.Add(1)
			m.asked <- due
			wire.Write(m.conn, &wire.Lookup{Refs: []manifest.Ref{m.model.Ref(int(slice))}})
			m.gain(slice)
			schedule(due)
		}
	}
}

func (m *member) listen() {
	for {
		message, err := m.reader.Read()
		if err != nil {
			fmt.Fprintln(os.Stderr, "a peer was dropped:", err)
			break
		}
		switch message := message.(type) {
		case *wire.Orders:
			for _, a := range message.Fetch {
				m.gain(a.Ref.Index)
			}
		case *wire.Sources:
			wait := time.Since(<-m.asked)
			m.crowd.mu.Lock()
			if m.tally.Waits = append(m.tally.Waits, wait); len(message.Lists[0]) == 0 {
				m.tally.Empty++
			}
			m.crowd.mu.Unlock()
			m.pending.Done()
		}
	}
	m.crowd.mu.Lock()
	m.tally.Dropped++
	m.crowd.mu.Unlock()
	for range m.asked {
		m.pending.Done()
	}
}
