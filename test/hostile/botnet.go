//go:build linux

package hostile

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// retryWait is the mean pause before an attacking peer repeats its attack.
const retryWait = 250 * time.Millisecond

// A Target is what attackers know of a swarm.
type Target struct {
	Model   *manifest.Manifest
	Tracker wire.Peer
	Holders []wire.Peer
	// Ticket is that of the attackers' invite, if it has one.
	Ticket ed25519.PrivateKey
}

// A botnet is a group of attacking peers, each with its own key, that all carry out the same attack.
type botnet struct {
	model     *manifest.Manifest
	tracker   wire.Peer
	holders   []wire.Peer
	bystander *bystander
	running   sync.WaitGroup

	// hits counts the times that the attack reached a node. An attack that the nodes
	// no longer understand would otherwise pass for one that they withstand.
	hits atomic.Int64
}

// An identity is one attacking peer, with a key and an address of its own.
type identity struct {
	*botnet
	host *network.Host
}

// Attack carries out one of Attacks until ctx ends, with an identity listening on each address.
// It returns how often the attack reached a node.
func Attack(ctx context.Context, name string, target Target, addrs []string) (hits int64, err error) {
	all := slices.Concat(attacks, timedAttacks)
	i := slices.IndexFunc(all, func(a attack) bool { return a.name == name })
	if i < 0 {
		return 0, fmt.Errorf("there is no attack called %q", name)
	}
	m, err := startBotnet(ctx, target, addrs, all[i].act)
	if err != nil {
		return 0, err
	}
	m.running.Wait()
	return m.hits.Load(), nil
}

// startBotnet starts an attacking peer on each address. Each calls act again and again until ctx ends.
func startBotnet(ctx context.Context, target Target, addrs []string, act func(*identity, context.Context)) (*botnet, error) {
	bystander, err := newBystander(ctx)
	if err != nil {
		return nil, err
	}
	m := &botnet{model: target.Model, tracker: target.Tracker, holders: target.Holders, bystander: bystander}
	for _, addr := range addrs {
		_, key, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, err
		}
		host, err := network.New(network.Config{Key: key, Ticket: target.Ticket, Listen: addr, Trackers: []wire.Peer{m.tracker}, MaxConns: 1000})
		if err != nil {
			return nil, err
		}
		m.running.Go(func() {
			<-ctx.Done()
			host.Close() // Closing the host ends any call in which the attacker is blocked.
		})
		m.running.Go(func() {
			for id := (&identity{m, host}); pause(ctx, rand.N(2*retryWait)); {
				act(id, ctx)
			}
		})
	}
	return m, nil
}

// pause reports whether d passed before ctx ended.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// posingAs describes the identity as a peer that anybody can dial.
func (id *identity) posingAs(role wire.Role) wire.Peer {
	self := id.host.Self()
	self.Role = role
	self.Reach = wire.ReachDialable
	return self
}

// posingAsBystander describes the identity as a chatter at the bystander's address.
func (id *identity) posingAsBystander() wire.Peer {
	self := id.posingAs(wire.Chatter)
	self.Addrs = []string{id.bystander.addr}
	return self
}

// atEachHolder opens a connection to every holder at once, and closes each when use returns.
func (id *identity) atEachHolder(ctx context.Context, protocol network.Protocol, use func(network.Conn)) {
	var all sync.WaitGroup
	for _, holder := range id.holders {
		all.Go(func() {
			if conn, err := id.host.Dial(ctx, holder, protocol, network.DialOptions{}); err == nil {
				defer conn.Close()
				use(conn)
			}
		})
	}
	all.Wait()
}

// report introduces self to the tracker, sends it reports, and then keeps the
// session alive until ctx ends.
func (id *identity) report(ctx context.Context, self wire.Peer, vitals wire.Vitals, news ...wire.News) {
	conn, err := id.host.Dial(ctx, id.tracker, network.Tracker, network.DialOptions{})
	if err != nil {
		return
	}
	defer conn.Close()
	messages := []wire.Message{&wire.Hello{Self: self}}
	for _, n := range news {
		messages = append(messages, &wire.Report{Vitals: vitals, News: []wire.News{n}})
	}
	if wire.Write(conn, messages...) != nil {
		return
	}
	if _, err := wire.NewReader(conn).Read(); err != nil {
		return
	}
	id.hits.Add(1)
	go io.Copy(io.Discard, conn)
	for wire.Write(conn, &wire.Report{Vitals: vitals}) == nil && pause(ctx, wire.Heartbeat/2) {
	}
}

func (m *botnet) everySlice() []uint32 {
	indexes := make([]uint32, m.model.Len())
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	return indexes
}

// A bystander is a port on the chatters' own machine that has nothing to do with the swarm.
type bystander struct {
	addr  string
	dials atomic.Int64
	// named is how often honest nodes have named the port as a source of slices.
	named atomic.Int64
}

func newBystander(ctx context.Context) (*bystander, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	b := &bystander{addr: listener.Addr().String()}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			b.dials.Add(1)
			go func() {
				defer conn.Close()
				io.Copy(io.Discard, conn)
			}()
		}
	}()
	return b, nil
}

func (b *bystander) noteIfAmong(sources []wire.Peer) {
	if slices.ContainsFunc(sources, func(p wire.Peer) bool { return slices.Contains(p.Addrs, b.addr) }) {
		b.named.Add(1)
	}
}
