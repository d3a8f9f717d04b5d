package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// slowSeed is a seed whose transport never finishes a batch. Its requesters ask again as soon as they are refused.
type slowSeed struct {
	loneWorld
	refusedBytes int
	refusedAt    map[wire.PeerID]time.Time
	longestGap   time.Duration
	due          []wire.PeerID
}

func (s *slowSeed) Send(to wire.PeerID, m wire.Message) {
	if _, ok := m.(*wire.Refuse); ok {
		s.refusedBytes += len(wire.Append(nil, m))
		s.longestGap = max(s.longestGap, s.clock.Sub(s.refusedAt[to]))
		s.refusedAt[to] = s.clock
		s.due = append(s.due, to)
	}
}

func TestASeedsRefusalsTakeASmallShareOfItsUplinkAndStillReachEveryChat(t *testing.T) {
	const uplink, span = 125_000, 2 * time.Minute
	for _, crowd := range []int{40, 400, 1500} {
		l := newLone()
		l.role = wire.Seed
		*l.upload = *newUploader(l.upload.state, l.upload.wants, l.upload.beforeUpload)
		l.governed = LinkRates{UpAllowedBytesPerS: uplink, UpCapacityBytesPerS: uplink}
		l.At(l.clock)
		s := &slowSeed{loneWorld: loneWorld{l}, refusedAt: map[wire.PeerID]time.Time{}}
		l.Effects = s
		for i := range crowd {
			id := wire.PeerID{2, byte(i >> 8), byte(i)}
			l.Connected(id, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, id[1], id[2]}), 24))
			s.refusedAt[id] = l.clock
			s.due = append(s.due, id)
		}
		for end := l.clock.Add(span); l.clock.Before(end); l.pass(250 * time.Millisecond) {
			due := s.due
			s.due = nil
			for _, id := range due {
				l.Receive(id, &wire.Request{Asks: []wire.Ask{{Chunks: manifest.ChunkRange(0, loneChunks)}}})
			}
		}
		if share := float64(s.refusedBytes) / uplink / span.Seconds(); share > 0.03 || share == 0 {
			t.Errorf("the refusals to %d chats take %.3f of the uplink", crowd, share)
		}
		if s.longestGap >= 20*time.Second {
			t.Errorf("one of %d chats heard nothing for %v", crowd, s.longestGap)
		}
	}
}

func TestASlowSeedDoesNotBeginAChunkForEveryChat(t *testing.T) {
	const uplink = loneChunkBytes / 2
	l := newLone()
	l.role = wire.Seed
	*l.upload = *newUploader(l.upload.state, l.upload.wants, l.upload.beforeUpload)
	l.governed = LinkRates{UpAllowedBytesPerS: 2 * uplink, UpCapacityBytesPerS: 2 * uplink}
	l.Transport = &pacedLink{allowance: 100 * uplink, places: map[wire.PeerID]float64{}}
	l.At(l.clock)
	var chats []*neighbour
	for number := range byte(40) {
		chats = append(chats, l.addVolunteer(2+number, 1, 0))
	}

	// The governor is busy at twice the rate at which weights get through, since other traffic takes the rest.
	for second := 1; second <= 60; second++ {
		for _, n := range chats {
			if len(n.queue) == 0 {
				l.request(n, 0, wire.Ask{Chunks: manifest.ChunkRange(0, loneChunks)})
			}
		}
		for range 20 {
			l.pass(50 * time.Millisecond)
		}
		written := second%(loneChunkBytes/uplink) != 0
		for _, n := range chats {
			if len(n.unwritten) > 0 && !written {
				l.Written(n.peer.ID)
				written = true
			}
		}
		inFlight := 0
		for _, n := range l.upload.link.writers {
			inFlight += len(n.unwritten)
		}
		if inFlight == 0 && !written || inFlight > 3 {
			t.Fatalf("after %d s, %d batches are in flight", second, inFlight)
		}
	}
}

func TestLookupsThatWereRefusedGoOutTogetherAndTellNothing(t *testing.T) {
	l := newLone()
	first, second := manifest.Ref{Index: 1}, manifest.Ref{Index: 3}
	l.Want(first, wire.ClassDemand)
	l.pass(time.Millisecond)
	l.LookupRefused(l.lookedUp)
	l.lookedUp = nil
	l.Want(second, wire.ClassDemand)
	l.pass(time.Second)
	if len(l.lookedUp) > 0 || l.download.wants.byRef[first].onlyAtOrigin() {
		t.Fatalf("during the pause it looks up %v, or believes that no volunteer has a slice", l.lookedUp)
	}
	l.Act()
	if len(l.lookedUp) != 2 {
		t.Errorf("after the pause it looks up %v", l.lookedUp)
	}
}
