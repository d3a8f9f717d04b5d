//go:build unix

package test

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// In the tests of --no-relay a second volunteer runs without the flag, to show that the work could have been done.

func TestNoRelayRunsNoErrands(t *testing.T) {
	t.Parallel()
	for role, start := range map[wire.Role]func(s *swarm, flags ...string) *daemon{
		wire.Chatter: func(s *swarm, flags ...string) *daemon {
			d := s.volunteer().daemon(append([]string{"serve"}, flags...)...)
			d.on.run("pull", model) // with no chats to go by, the manifest and the dense slices
			return d
		},
		wire.Donor: func(s *swarm, flags ...string) *daemon {
			d := s.donor(2, flags...)
			eventually(s.t, "the donor knows the model", func() bool { return len(d.on.files(wire.Donor)) > 0 })
			return d
		},
	} {
		t.Run(role.String(), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			willing, unwilling := start(s), start(s, "--no-relay")
			asker := s.insider(node.Config{})
			m, err := asker.Directory().Model(t.Context(), model)
			check(t, err)
			errand, slice := &wire.Errand{Ref: m.Ref(m.Len() - 1)}, m.Slice(m.Len()-1)

			eventually(t, "the willing one accepts", func() bool { return willing.accepts(asker, errand) })
			eventually(t, "it has the slice", func() bool {
				if unwilling.accepts(asker, errand) {
					t.Fatal("it accepted an errand in spite of --no-relay")
				}
				return slices.ContainsFunc(willing.on.slices(role), func(f store.File) bool { return f.Slice == slice })
			})
		})
	}
}

func (d *daemon) accepts(asker *node.Node, errand *wire.Errand) bool {
	peer := wire.Peer{ID: d.ID, Reach: wire.ReachDialable, Addrs: []string{fmt.Sprint(d.on.ip, ":", d.Port)}}
	conn, err := asker.Host().Dial(d.t.Context(), peer, network.Errand, network.DialOptions{})
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(hang))
	wire.Write(conn, errand)
	_, err = wire.ReadOne[*wire.Errand](conn, wire.MaxFieldBytes)
	return err == nil
}

func TestNoRelayLendsNothing(t *testing.T) {
	t.Parallel()
	r := newRush(t)
	willing, unwilling := r.lender(r.volunteer()), r.lender(r.volunteer(), "--no-relay")
	r.press(func() bool { return willing.lent() > 0 }, func() {
		if lent := unwilling.lent(); lent > 0 {
			t.Fatalf("it fetched %d slices for the crowd in spite of --no-relay", lent)
		}
	})
}

func TestLendingEvictsNothingFromTheCache(t *testing.T) {
	t.Parallel()
	r := newRush(t)
	// With room for only two or three it would not look for holders, and so would lend nothing.
	l := r.lender(r.volunteer(), "--cache", strconv.Itoa(modelBytes+12*sliceBytes))
	r.press(func() bool { return l.lent() > 0 }, l.wantOwnSlices)
}

// A rush is a swarm whose tracker tells every peer, willing or not, that a crowd is short of all of the usual model.
// It is the real tracker behind a network.Edge, since left to itself it would choose the lenders by lot.
type rush struct {
	*swarm
	holder *node.Node // of the usual model
	orders *wire.Orders

	mu    sync.Mutex // also keeps the tracker's writes and ours apart
	peers map[wire.PeerID]network.Conn
}

const ownModel = "own"

func newRush(t *testing.T) *rush {
	r := &rush{swarm: newSwarm(t), peers: map[wire.PeerID]network.Conn{}}
	r.operator.run("publish", generate(t, 2), "--name", ownModel, "--chunk", strconv.Itoa(chunkBytes))
	r.awaitCatalog()
	r.tracker.kill()
	tracker, err := node.Start(t.Context(), node.Config{
		Role: wire.Tracker, DataDir: filepath.Join(r.operator.data, wire.Tracker.String()),
		Invite: r.invite, Listen: r.trackerAddr(), NewSwarm: true, Edge: r,
	})
	check(t, err)
	t.Cleanup(func() { tracker.Close() })

	r.holder = r.insider(node.Config{})
	_, err = r.holder.Copy(t.Context(), model, r.file)
	check(t, err)
	m, _ := r.holder.Library().Named(model)
	all := wire.Rush{Model: m.ID()}
	for i := range m.Len() {
		all.Indexes = append(all.Indexes, uint32(i))
	}
	r.orders = &wire.Orders{Rush: []wire.Rush{all}}
	return r
}

// press repeats the rush until it has begun to work, and for a while after. All the time it calls watch.
func (r *rush) press(begun func() bool, watch func()) {
	r.seed.kill() // so that whatever is lent comes from the holder
	repeat := func() {
		r.mu.Lock()
		for _, conn := range r.peers {
			conn.SetWriteDeadline(time.Now().Add(hang))
			wire.Write(conn, r.orders) // a peer that has gone will be back
		}
		r.mu.Unlock()
		watch()
	}
	eventually(r.t, "lending has begun", func() bool { repeat(); return begun() })
	for range 30 {
		time.Sleep(100 * time.Millisecond)
		repeat()
	}
}

func (*rush) Connect(context.Context, network.Attempt) error            { return nil }
func (*rush) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }

func (r *rush) Wrap(c network.Conn, info network.Info) network.Conn {
	if info.Protocol != network.Tracker {
		return c
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers[c.Remote()] = c
	return sharedConn{c, &r.mu}
}

type sharedConn struct {
	network.Conn
	writing *sync.Mutex
}

func (c sharedConn) Write(frames []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.Conn.Write(frames)
}

// A lender is an idle chatter that has fetched a whole model for itself, and so may fetch a quarter as much for others.
type lender struct {
	*machine
	own map[manifest.Hash]bool
}

func (r *rush) lender(m *machine, flags ...string) lender {
	m.daemon(append([]string{"serve"}, flags...)...)
	m.run("pull", "--all", ownModel)
	l := lender{m, map[manifest.Hash]bool{}}
	for _, f := range m.slices(wire.Chatter) {
		l.own[f.Slice.Hash] = true
	}
	return l
}

// lent counts the slices, finished or not, that are not its own.
func (l lender) lent() int {
	return len(slices.DeleteFunc(l.files(wire.Chatter), func(f store.File) bool { return l.own[f.Slice.Hash] }))
}

func (l lender) wantOwnSlices() {
	left := slices.DeleteFunc(l.slices(wire.Chatter), func(f store.File) bool { return !l.own[f.Slice.Hash] })
	if len(left) < len(l.own) {
		l.t.Fatalf("lending has left it %d of its own %d slices", len(left), len(l.own))
	}
}
