//go:build linux

package hostile

import (
	"context"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// slowSeedBytesPerS makes the seed's uplink the bottleneck, since these tests compare shares of it.
const slowSeedBytesPerS = 100 * chunkBytes

// keepSeedAsked starts a peer that downloads from the seed without end.
// The botnet's hits count the chunks that it gets.
func (s *swarm) keepSeedAsked(private bool, urgencyMs int, class wire.Class, elsewhereBytesPerS int64) *botnet {
	m := s.startBotnet(1, func(id *identity, ctx context.Context) {
		request := func(count, received int) wire.Message {
			r := id.lateRequest(count, uint64(received))
			r.UrgencyMs = urgencyMs
			r.UpBytesPerS = 0
			for i := range r.Asks {
				r.Asks[i].Class = class
				r.Asks[i].ElsewhereBytesPerS = elsewhereBytesPerS
			}
			return r
		}
		id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) {
			reader := wire.NewReader(conn)
			err := wire.Write(conn, &wire.Greeting{Self: id.posingAs(wire.Chatter), Private: private}, request(standingSlices, 0))
			for received := 0; err == nil; {
				var m wire.Message
				m, err = reader.Read()
				switch m := m.(type) {
				case *wire.Chunks:
					id.hits.Add(int64(m.Count))
					received += m.Count
					err = wire.Write(conn, request(1, received))
				case *wire.Refuse:
					err = wire.Write(conn, request(1, received))
				case *wire.Ping:
					err = wire.Write(conn, &wire.Ping{Reply: true})
				}
			}
		})
	}, []wire.Peer{s.Seed.Self()})
	s.await("the seed to answer", func() bool { return m.hits.Load() > 0 })
	return m
}

// startChatWithOtherSources stands for a late chat that could also fetch from volunteers.
func (s *swarm) startChatWithOtherSources() *botnet {
	return s.keepSeedAsked(false, 100_000, wire.ClassDemand, donorBytesPerS)
}

func TestAFalseClaimToRestoreLastCopiesGetsOnlyARepairsShare(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 10, slowSeedBytesPerS)
	chat := s.startChatWithOtherSources()
	liar := s.keepSeedAsked(true, 0, wire.ClassRepair, 0)
	chat.hits.Store(0)
	liar.hits.Store(0)
	s.await("the seed to send 400 chunks", func() bool { return chat.hits.Load()+liar.hits.Load() >= 400 })
	// A repair's share is a quarter, but a seed that is short of CPU serves its requesters in turn.
	if toLiar, toChat := liar.hits.Load(), chat.hits.Load(); toLiar > 3*toChat {
		t.Errorf("the liar got %d chunks, and the chat %d", toLiar, toChat)
	}
}

func TestLastCopiesThatATrackerVouchesForGoBeforeAChat(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 10, 0)
	for range promisedCopies {
		s.addDonor()
	}
	s.await("the donors' copies to count", func() bool { return s.countedCopies() == promisedCopies })
	s.Seed.SetLimits(node.Limits{UpBytesPerS: slowSeedBytesPerS})
	chat := s.startChatWithOtherSources()

	for i := range s.Model.Len() {
		for _, d := range s.donors {
			storetest.Lose(d.Store(), s.Model.Slice(i).Hash)
		}
	}
	restored := func() (count int) {
		for i := range s.Model.Len() {
			if slices.ContainsFunc(s.donors, func(d *node.Donor) bool { return d.Store().Has(s.Model.Slice(i).Hash) }) {
				count++
			}
		}
		return count
	}
	// With only the share of any repair, the chat would always get three chunks for each that is restored.
	// It also gets all the time in which the donors await orders, so one stretch of the repair must show the difference.
	const stretch = 20
	chatChunksAt := map[int]int64{}
	s.await("the repair", func() bool {
		count := restored()
		chatChunksAt[count] = chat.hits.Load()
		for earlier, chunks := range chatChunksAt {
			if gained := count - earlier; gained >= stretch && chatChunksAt[count]-chunks < int64(2*gained*chunksPerSlice) {
				return true
			}
		}
		if count == s.Model.Len() {
			t.Fatalf("by the number of slices restored, the chat had these chunks: %v", chatChunksAt)
		}
		return false
	})
}
