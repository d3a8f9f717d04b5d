//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// peersPerProcess keeps a crowd's garbage collections short, since they count as waits too.
const peersPerProcess = 2500

// A crowd is the peers of one process. They share a copy of the models and of their manifests.
type crowd struct {
	options
	// models lists the swarm's models. In a release, the new one is first.
	models []*manifest.Manifest
	// began is when the crowd was started.
	began    time.Time
	metadata *metadata.Store
	origin   *store.Origin
	// trackerKey signs the vouchers of the donors that the swarm begins with.
	trackerKey ed25519.PrivateKey
	scratch    string

	// members holds the crowd's peers. An entry is nil until its peer has joined.
	members []atomic.Pointer[member]
	// lookupRate holds the bits of a float64: how many lookups each member makes in a second.
	lookupRate atomic.Uint64
	// ringing holds a context.CancelCauseFunc for each pair of members between which a call is under way.
	ringing sync.Map
	tally   tally
	fail    context.CancelCauseFunc
}

// beCrowd writes a line of figures every second, until ctx ends. Each number that it reads
// is how many lookups the whole swarm is to make in a second from then on.
func beCrowd(ctx context.Context, o options, in io.Reader, out io.Writer) (err error) {
	c := &crowd{options: o, began: time.Now(), members: make([]atomic.Pointer[member], o.count)}
	c.scratch, err = os.MkdirTemp(o.dir, "crowd-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(c.scratch)
	if err := c.open(); err != nil {
		return err
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c.fail = fail

	for slot := range c.members {
		time.AfterFunc(max(rand.N(o.joinWithin), time.Until(c.arrival(c.first+slot))), func() { c.join(running, slot, true) })
	}
	c.setLookups(lookupsPerS * o.busy)
	go c.followLookups(in)
	go c.each(running, c.lookups, (*member).lookUp)
	go c.each(running, c.steadily(demandsPerS), (*member).askDemand)
	go c.each(running, c.steadily(neighboursPerS), (*member).askNeighbours)
	calls := callsPerS
	if o.release {
		calls = releaseCallsPerS
	}
	go c.each(running, c.steadily(calls), (*member).call)
	go c.each(running, c.steadily(departuresPerS), func(m *member, _ time.Time) {
		if c.members[m.slot].CompareAndSwap(m, nil) {
			m.leave()
			c.join(running, m.slot, false)
		}
	})

	for running.Err() == nil {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		if err := json.NewEncoder(out).Encode(c.figures()); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

func (c *crowd) open() error {
	folder, err := publish.Open(operatorDir(c.dir))
	if err != nil {
		return err
	}
	snapshot, err := folder.Snapshot()
	if err != nil {
		return err
	}
	c.metadata, err = metadata.Open(c.scratch, snapshot.Catalog.Invite())
	if err != nil {
		return err
	}
	if _, err := c.metadata.Offer(snapshot.Envelope); err != nil {
		return err
	}
	var sources []store.Source
	for _, source := range snapshot.Sources {
		model, err := c.metadata.Add(source.Manifest.Raw())
		if err != nil {
			return err
		}
		c.models = append(c.models, model)
		if last := len(c.models) - 1; model.Name() == releaseName {
			c.models[0], c.models[last] = model, c.models[0]
		}
		sources = append(sources, store.Source{Manifest: model, Paths: source.Paths, ChunkHashes: source.ChunkHashes})
	}
	c.trackerKey, err = node.ReadKey(trackerDir(c.dir, 0))
	if err != nil {
		return err
	}
	c.origin = store.NewOrigin()
	return c.origin.Set(sources...)
}

// join fills a slot with a new peer. A founder is one that the swarm begins with.
func (c *crowd) join(ctx context.Context, slot int, founder bool) {
	m, err := newMember(ctx, c, slot, founder)
	if err != nil {
		c.fail(fmt.Errorf("starting peer %d: %w", c.first+slot, err))
		return
	}
	c.members[slot].Store(m)
}

func (c *crowd) lookups() float64        { return math.Float64frombits(c.lookupRate.Load()) }
func (c *crowd) setLookups(perS float64) { c.lookupRate.Store(math.Float64bits(perS)) }

func (c *crowd) followLookups(in io.Reader) {
	for {
		var swarmPerS float64
		if _, err := fmt.Fscan(in, &swarmPerS); err != nil {
			return
		}
		c.setLookups(swarmPerS / float64(c.peers))
	}
}

func (c *crowd) steadily(perS float64) func() float64 {
	return func() float64 { return perS * c.busy }
}

// each has every member do something at random moments, at a mean rate. It keeps
// to those moments however long the earlier calls take.
func (c *crowd) each(ctx context.Context, perS func() float64, do func(m *member, due time.Time)) {
	for due := time.Now(); ctx.Err() == nil; {
		meanGap := float64(time.Second) / (perS() * float64(c.count))
		due = due.Add(time.Duration(rand.ExpFloat64() * meanGap))
		time.Sleep(time.Until(due))
		if m := c.members[rand.IntN(c.count)].Load(); m != nil {
			go do(m, due)
		}
	}
}

// figures returns the crowd's figures for the second that has just ended. They are dated when they are taken,
// since a crowd that is short of CPU may wake many seconds later than it meant to.
func (c *crowd) figures() figures {
	f := c.tally.take()
	f.UnixS = time.Now().Unix()
	for i := range c.members {
		if m := c.members[i].Load(); m != nil {
			sessions := m.client.Connected()
			f.Sessions += sessions
			f.InTouch += min(sessions, 1)
		}
	}
	return f
}
