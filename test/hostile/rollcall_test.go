//go:build linux

package hostile

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/standin/rollcall"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// quickRound lets a roll call settle in 6 s.
const quickRound = 200 * time.Millisecond

// An orphan is a swarm whose tracker and seed have gone for good. Its donors were about half full, with three copies of each slice.
type orphan struct {
	*swarm
	round     time.Duration
	diskBytes int64
	nat       natEdge
}

// natEdge refuses the dials to some donors.
type natEdge struct{ behind *sync.Map }

func (e natEdge) Connect(_ context.Context, a network.Attempt) error {
	if _, hidden := e.behind.Load(a.Remote); hidden {
		return errors.New("the donor is behind NAT")
	}
	return nil
}
func (natEdge) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }
func (natEdge) Wrap(c network.Conn, _ network.Info) network.Conn          { return c }

func newOrphan(t testing.TB, round time.Duration) *orphan {
	o := &orphan{swarm: newSwarm(t, 10, 0), round: round, nat: natEdge{new(sync.Map)}}
	for i := range o.Model.Len() {
		o.diskBytes += int64(o.Model.Slice(i).Bytes)
	}
	o.Tracker.Tracker().SetUnpaced(true)
	for range 6 {
		o.donors = append(o.donors, o.StartDonor(o.config()))
	}
	o.await("three copies", func() bool { return o.countedCopies() >= promisedCopies && o.Tracker.Tracker().Status().AtRest })
	o.Tracker.Close()
	o.Seed.Close()
	return o
}

func (o *orphan) config() node.Config {
	return node.Config{DataDir: o.t.TempDir(), Listen: o.newAddr(), DiskBytes: o.diskBytes, RollCallRound: o.round, Edge: o.nat}
}

// throughMember gives a new node an invite that names the first donor.
func (o *orphan) throughMember(cfg node.Config) node.Config {
	var err error
	cfg.Invite, err = o.Operator.Invite()
	check(o.t, err)
	member := o.donors[0].Self()
	member.Reach = wire.ReachDialable // No tracker has told a newcomer so.
	cfg.Invite.Members = []wire.Peer{member}
	return cfg
}

func (o *orphan) addNewcomer(cfg node.Config) *node.Donor {
	d, err := node.StartDonor(o.t.Context(), o.throughMember(cfg))
	check(o.t, err)
	o.t.Cleanup(func() { d.Close() })
	o.donors = append(o.donors, d)
	return d
}

// loseDonor stops a donor that some slice needs for its three copies.
func (o *orphan) loseDonor() {
	all := o.donors
	for i := len(all) - 1; i > 0; i-- {
		if o.donors = slices.Delete(slices.Clone(all), i, i+1); o.realCopies() < promisedCopies {
			all[i].Close()
			return
		}
	}
	o.t.Fatal("every slice has a copy to spare")
}

func (o *orphan) awaitRepair() {
	o.await("the donors to repair among themselves", func() bool { return o.realCopies() >= promisedCopies })
}

func usedBytes(d *node.Donor) int64 { return d.Store().Room.Space().UsedBytes }

func TestASwarmOutlivesAllItsFirstMachines(t *testing.T) {
	t.Parallel()
	o := newOrphan(t, quickRound)
	first := o.donors
	for range first {
		cfg := o.config()
		cfg.DiskBytes *= 3
		o.addNewcomer(cfg)
	}
	o.await("five copies", func() bool { return o.realCopies() >= 5 })
	for _, d := range first {
		d.Close()
		o.donors = o.donors[1:]
		o.awaitRepair()
	}
	newcomer, err := node.StartChatter(t.Context(), o.throughMember(node.Config{DataDir: t.TempDir(), Listen: o.newAddr()}))
	check(t, err)
	defer newcomer.Close()
	check(t, o.chat(t.Context(), newcomer, "is anybody there?"))
}

func TestADonorBehindNATTakesItsShareWithoutATracker(t *testing.T) {
	t.Parallel()
	o := newOrphan(t, quickRound)
	for _, d := range o.donors { // Only the newcomer can mend the loss.
		d.SetLimits(node.Limits{DiskBytes: o.diskBytes, IdleHalted: "its owner says so"})
	}
	o.loseDonor()
	cfg := o.config()
	id, err := node.Identity(cfg.DataDir)
	check(t, err)
	o.nat.behind.Store(id, true)
	o.addNewcomer(cfg)
	o.awaitRepair()
}

func TestOwnersChoicesHoldWithoutATracker(t *testing.T) {
	t.Parallel()
	o := newOrphan(t, quickRound)
	o.loseDonor()
	halted := o.donors[0]
	halted.SetLimits(node.Limits{DiskBytes: o.diskBytes, IdleHalted: "its owner says so"})
	before := usedBytes(halted)
	cfg := o.config()
	cfg.Choice = donor.Choice{Except: []string{o.Model.Name()}}
	choosy := o.addNewcomer(cfg)
	o.awaitRepair()
	if usedBytes(halted) != before || usedBytes(choosy) != 0 {
		t.Errorf("a halted donor has taken %d bytes, and one that does not want the model %d", usedBytes(halted)-before, usedBytes(choosy))
	}
}

func TestAShortOutageMakesNoCopies(t *testing.T) {
	t.Parallel()
	o := newOrphan(t, 5*quickRound)
	o.loseDonor()
	stored := func() (n int64) {
		for _, d := range o.donors {
			n += d.Donor().Stats().Stored
		}
		return n
	}
	before := stored()
	time.Sleep(6 * o.round)
	if made := stored() - before; made > 0 {
		t.Errorf("%d copies were made in a fifth of the time that a roll call takes to settle", made)
	}
}

// A lie is what a mock donor says in a roll call. It proves nothing.
type lie struct {
	name string
	tell func(*identity) []wire.Message
}

var lies = []lie{
	{"has everything", func(id *identity) []wire.Message {
		return []wire.Message{&wire.RollCall{Standing: wire.Keeping, NextMs: 1 << 40}, &wire.Have{Model: id.model.ID(), Whole: id.everySlice()}}
	}},
	{"has room, and takes nothing", func(*identity) []wire.Message {
		return []wire.Message{&wire.RollCall{Standing: wire.Keeping, NextMs: 1 << 40, DiskBytes: 1 << 62, FreeBytes: 1 << 62}}
	}},
	{"orders everything, and names a bystander", func(id *identity) []wire.Message {
		m := &wire.RollCall{Standing: wire.Keeping, NextMs: 1 << 40, Plans: true}
		for _, i := range id.everySlice() {
			m.Share = append(m.Share, wire.Assignment{Ref: id.model.Ref(int(i)), Class: wire.ClassRepair})
		}
		for i := range wire.MaxNamedDonors {
			m.Donors = append(m.Donors, wire.Peer{ID: wire.PeerID{byte(i), byte(id.hits.Load())}, Reach: wire.ReachDialable, Addrs: []string{id.bystander.addr}})
		}
		return []wire.Message{m}
	}},
}

// act pays each honest donor a visit.
func (l lie) act(ctx context.Context, id *identity) {
	id.atEachHolder(ctx, network.RollCall, func(conn network.Conn) {
		wire.Write(conn, append(l.tell(id), new(wire.Have))...)
		for r := wire.NewReader(conn); ; {
			m, err := r.Read()
			if err != nil {
				return
			}
			if challenge, ok := m.(*wire.Challenge); ok {
				id.hits.Add(1)
				if len(challenge.Spots) > 0 {
					wire.Write(conn, &wire.Refuse{Ref: challenge.Spots[0].Ref, Busy: id.hits.Load()%2 == 0})
				}
				wire.Write(conn, new(wire.Challenge))
				return
			}
		}
	})
}

// repairAmongLiars checks that a lost donor's copies are made again, and few others, and returns how long that took.
func repairAmongLiars(t testing.TB, l lie, round time.Duration) time.Duration {
	o := newOrphan(t, round)
	began := time.Now()
	o.loseDonor()
	liars := o.startBotnet(2*botnetSubnets, func(id *identity, ctx context.Context) { l.act(ctx, id) }, o.holders())
	for limit := began.Add(patience + 150*round); o.realCopies() < promisedCopies; time.Sleep(quickRound) {
		if time.Now().After(limit) {
			t.Fatal("the liars have stopped the repair")
		}
	}
	took := time.Since(began)
	var allBytes int64
	for _, d := range o.donors {
		allBytes += usedBytes(d)
	}
	// Each donor may make 8 dials a minute on the word of each network, and a dial tries TCP once.
	maxDials := int64(len(o.donors)*botnetSubnets*8) * int64(1+time.Since(began)/time.Minute)
	if dials := liars.bystander.dials.Load(); liars.hits.Load() == 0 || dials > maxDials || allBytes > 4*o.diskBytes {
		t.Errorf("%d lies led to %d dials at a bystander, and %.1f copies", liars.hits.Load(), dials, float64(allBytes)/float64(o.diskBytes))
	}
	return took
}

func TestLiarsInARollCallStopNoRepair(t *testing.T) {
	for _, l := range lies {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			repairAmongLiars(t, l, quickRound)
		})
	}
}

// BenchmarkLyingStandIns measures repair with no tracker, sped up five times. Liars that have as many networks as the honest donors
// that lack a slice win half of its draws, so the bar allows for a dozen draws.
func BenchmarkLyingStandIns(b *testing.B) {
	const speedUp, bar = 5, 15 * time.Minute
	for _, l := range lies {
		b.Run(l.name, func(b *testing.B) {
			took := speedUp * repairAmongLiars(b, l, rollcall.DefaultRound/speedUp)
			b.ReportMetric(took.Seconds(), "repair-s")
			if took > bar {
				b.Errorf("repair took %v, which is over the bar of %v", took, bar)
			}
		})
	}
}
