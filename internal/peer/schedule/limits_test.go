package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func subnet(number byte) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{11, 0, number, 0}), 24)
}

func TestNeighboursKeepWithinTheLimitOnConnections(t *testing.T) {
	l := newLone()
	l.MaxConns = 4
	for round := range byte(3) {
		var sources []wire.Source
		for i := range byte(10) {
			sources = append(sources, wire.Source{Peer: wire.Peer{ID: wire.PeerID{2, round, i}}})
		}
		l.dialled = nil
		l.Discovered(sources)
		if len(l.dialled) == 0 || len(l.dialled) > l.MaxConns {
			t.Errorf("%d peers were dialled at once", len(l.dialled))
		}
		for _, id := range l.dialled {
			l.Connected(id, subnet(1))
		}
		if len(l.neighbours) >= l.MaxConns {
			t.Errorf("there are %d neighbours", len(l.neighbours))
		}
		l.pass(5 * time.Second)
	}
	l.MaxConns = 2
	l.pass(time.Second)
	if len(l.neighbours) != 1 {
		t.Errorf("after the limit was lowered, there are %d neighbours", len(l.neighbours))
	}
}

func TestOnlyAnIdleNeighbourOfACrowdedNetworkGivesWay(t *testing.T) {
	l := newLone()
	campus, idle, busy := subnet(1), wire.PeerID{2}, wire.PeerID{3}
	l.Connected(idle, campus)
	l.Connected(busy, campus)
	if l.DropIdle(campus, 2) {
		t.Error("a new neighbour gave way")
	}
	l.pass(10 * time.Second)
	l.Receive(busy, &wire.Request{Asks: []wire.Ask{{Chunks: manifest.ChunkRange(0, 1)}}})
	l.pass(time.Second)
	if !l.DropIdle(campus, 2) || l.byID[idle] != nil {
		t.Error("the idle neighbour in the caller's network did not give way")
	}
	if l.DropIdle(campus, 2) {
		t.Error("a busy neighbour gave way, or one from a network that has no more than the caller's")
	}
	if !l.DropIdle(subnet(2), 0) || l.byID[other] != nil {
		t.Error("nobody gave way to a network that has no neighbour")
	}
}

func TestANetworkThatReadsNothingIsSentOneChunkAtATime(t *testing.T) {
	l := newLone()
	l.governed = LinkRates{UpAllowedBytesPerS: 1e9, UpCapacityBytesPerS: 1e9}
	l.pass(time.Second)
	link := &l.upload.link
	const chunkBytes = manifest.DefaultChunkBytes
	held := 0
	for i := range byte(250) {
		n := &neighbour{network: subnet(1), peer: wire.Peer{ID: wire.PeerID{2, i}}, requester: requester{maxBatch: 8}}
		chunks := link.batchTo(n, chunkBytes)
		link.add(n, sentBatch{chunks: chunks, bytes: float64(chunks * chunkBytes)})
		held += chunks * chunkBytes
	}
	if held > maxUnwrittenBytes+250*chunkBytes {
		t.Errorf("one network holds %d bytes", held)
	}
	if link.batchTo(&neighbour{network: subnet(2), requester: requester{maxBatch: 8}}, chunkBytes) != 8 {
		t.Error("another network's batches have shrunk")
	}
}

// withTwentySenders returns a node whose chat has asked twenty holders, which have together sent it some chunks' worth a
// second for ten seconds, without finishing one.
func withTwentySenders(chunksPerS float64) *lone {
	l := newLone()
	for i := range byte(20) {
		id := wire.PeerID{2, i}
		l.Connected(id, subnet(i))
		l.Receive(id, &wire.Ping{Reply: true})
		l.Receive(id, &wire.Have{Whole: []uint32{1, 3}})
	}
	l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
	l.Want(manifest.Ref{Index: 3}, wire.ClassDemand)
	for range 10 {
		l.Carried(l.download.slow.totalBytes + int64(chunksPerS*loneChunkBytes))
		senders := l.neighbours[1:]
		for _, n := range l.neighbours {
			if n.peer.ID != other {
				l.download.slow.arriving(n, chunksPerS*loneChunkBytes/float64(len(senders)))
			}
		}
		l.pass(time.Second)
	}
	return l
}

func TestASlowLinkIsLeftToAFewSources(t *testing.T) {
	l := withTwentySenders(0.15)
	if senders := len(l.neighbours) - 1; senders > 1 {
		t.Errorf("%d sources share a link that carries a chunk in 7 s", senders)
	}
	sender, fresh := wire.PeerID{2, 99}, wire.PeerID{3}
	for _, id := range []wire.PeerID{sender, fresh} {
		l.Connected(id, subnet(99))
		l.Receive(id, &wire.Ping{Reply: true})
	}
	l.Receive(fresh, &wire.Have{Whole: []uint32{1, 3, 5}})
	l.Want(manifest.Ref{Index: 5}, wire.ClassDemand)
	asked := false
	for second := 0; second < 2*slowLinkProbeS && !asked; second++ {
		l.Carried(l.download.slow.totalBytes + 0.15*loneChunkBytes)
		l.Arriving(sender, 0.15*loneChunkBytes)
		l.pass(time.Second)
		asked = l.byID[fresh].askedChunks > 0
		if asked && second == 0 {
			t.Error("another source was asked at once")
		}
	}
	if !asked {
		t.Error("no other source is ever tried")
	}
}

func TestSourcesThatOnlyTrickleDoNotMakeTheLinkSeemSlow(t *testing.T) {
	if l := withTwentySenders(0.001); l.download.slow.limited() {
		t.Error("only a few sources may be asked")
	}
}

// Three false sponsors are each busier than any of the four networks, and a fourth is not.
func TestFalseSponsorsDoNotHideFourNetworksFromTheThrottle(t *testing.T) {
	l := newLone()
	u := l.upload
	ask := []wire.Ask{{Class: wire.ClassDemand, Chunks: manifest.ChunkRange(0, 1)}}
	l.Receive(other, &wire.Request{Asks: ask})
	var liars []*neighbour
	for network := range byte(4) {
		for sponsor, chunks := range []float64{30, 30, 30, 10} {
			id := wire.PeerID{2, network, byte(sponsor)}
			l.Connected(id, subnet(network))
			l.Receive(id, &wire.Request{Asks: ask, UrgencyMs: 1e6, Sponsor: wire.Sponsor(1 + sponsor)})
			u.shares.charge(l.byID[id], wire.ClassDemand, chunks*loneChunkBytes)
			liars = append(liars, l.byID[id])
		}
	}
	limits := u.findThrottle()
	for _, n := range liars {
		if urgencyS, throttled := u.throttledClaim(limits, n); urgencyS > limits.maxClaimS && !throttled {
			t.Errorf("network %v still goes first with sponsor %d", n.network, n.sponsor)
		}
	}
}

func TestSourcesThatAreSlowThemselvesAreAllKept(t *testing.T) {
	if l := withTwentySenders(0.8); len(l.neighbours) != 21 || l.download.slow.limited() {
		t.Errorf("%d of 20 sources that each send a chunk in 25 s are left", len(l.neighbours)-1)
	}
}

func TestACallerThatHoldsOtherConnectionsDisplacesNoOtherNetwork(t *testing.T) {
	l := newLone()
	l.pass(10 * time.Second)
	if l.DropIdle(subnet(1), 12) {
		t.Error("a network's only neighbour gave way to a network that has twelve connections")
	}
}

func TestASourceWhoseBytesWaitBehindLostPacketsIsKeptUntilItsChunkIsOverdue(t *testing.T) {
	l := withTwentySenders(0)
	l.download.slow.crowdedAt = 0
	const bytesPerS = loneChunkBytes / 33
	for second := range int64(50) {
		if kept := len(l.neighbours) == 21; second <= 44 && !kept {
			t.Fatalf("after %d s, sources that each send a chunk in 33 s are hung up on", second)
		}
		l.Carried(l.download.slow.totalBytes + 20*bytesPerS)
		for _, n := range l.neighbours {
			l.HeldUp(n.peer.ID, (second+1)*bytesPerS)
		}
		l.pass(time.Second)
	}
	if !l.download.slow.limited() {
		t.Error("sources that get nothing through in order are kept until the chat gives up")
	}
}

// A series of lookups moves from the usual tracker to others, which a slice that only waits its turn must not cause.
func TestASliceThatIsOnlyQueuedIsLookedUpOnce(t *testing.T) {
	for _, class := range []wire.Class{wire.ClassPrefetch, wire.ClassExtra} {
		l := newLone()
		queued := manifest.Ref{Index: 63}
		l.Receive(other, &wire.Ping{Reply: true})
		var all []uint32
		for index := uint32(1); index <= queued.Index; index += 2 {
			all = append(all, index)
			l.Want(manifest.Ref{Index: index}, class)
		}
		l.Receive(other, &wire.Have{Whole: all})
		source := l.byID[other]
		lookups := 0
		for range 30 * 5 {
			l.cpu.lagS = 0 // Such long steps would make the node seem overloaded, and so skip prefetches.
			l.pass(time.Second / 5)
			for _, ref := range l.lookedUp {
				l.Found([]manifest.Ref{ref}, [][]wire.Source{{{Peer: source.peer, Whole: true}}})
				if ref == queued {
					lookups++
				}
			}
			l.lookedUp = nil
			if len(source.asks) > 0 {
				a := source.asks[0]
				l.Arrived(other, a.want.ref, takeChunks(a.chunks, 0, 1), 0, true)
			}
		}
		if waits := l.download.wants.byRef[queued].have.Empty(); !waits || lookups > 1 {
			t.Errorf("a slice of class %v was looked up %d times in 30 s; it is still queued: %v", class, lookups, waits)
		}
	}
}

func TestANetworkThatGoesOnReadingNothingIsSentNoMore(t *testing.T) {
	l := newLone()
	l.pass(time.Second)
	link := &l.upload.link
	held := 0
	for range 1024 {
		if n := (&neighbour{network: subnet(1)}); !l.upload.backedUp(n) {
			link.add(n, sentBatch{chunks: 1, bytes: manifest.DefaultChunkBytes})
			held += manifest.DefaultChunkBytes
		}
	}
	if held > 32<<20 {
		t.Errorf("one network holds %d bytes", held)
	}
	if l.upload.backedUp(&neighbour{network: subnet(2)}) {
		t.Error("another network is sent nothing either")
	}
}

func TestAnIdleSeedGivesWayOnlyIfThereIsNoOtherNeighbour(t *testing.T) {
	l := newLone()
	seed := l.mesh.add(seedSource, 0)
	seed.peer.ID = wire.PeerID{9}
	l.byID[seed.peer.ID] = seed
	l.pass(10 * time.Second)
	if !l.DropIdle(subnet(1), 0) || seed.gone {
		t.Error("the seed gave way before an idle volunteer")
	}
	if !l.DropIdle(subnet(1), 0) {
		t.Error("an idle seed keeps every caller out")
	}
}
