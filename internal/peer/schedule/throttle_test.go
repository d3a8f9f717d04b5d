package schedule

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALateChatIsThrottledOnlyOnceItHasTakenMuch(t *testing.T) {
	const sliceBytes = loneChunks * loneChunkBytes
	for name, c := range map[string]struct {
		slicesPerS, slicesTaken float64
		throttled               bool
	}{
		"most of a slice":                  {1, 0.9, false},
		"more than a slice":                {1, 1.1, true},
		"a little of a very slow uplink":   {0.05, 0.2, false},
		"half of what a slow uplink sends": {0.05, 0.5, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLone()
			l.governed = LinkRates{UpAllowedBytesPerS: c.slicesPerS * sliceBytes, UpCapacityBytesPerS: c.slicesPerS * sliceBytes}
			l.pass(0)
			ask := []wire.Ask{{Class: wire.ClassDemand, Chunks: manifest.ChunkRange(0, 1)}}
			leader := wire.PeerID{2}
			l.Connected(leader, subnet(1))
			l.Receive(leader, &wire.Request{Asks: ask, UrgencyMs: 100_000})
			l.Receive(other, &wire.Request{Asks: ask})
			u := l.upload
			u.shares.charge(l.byID[leader], wire.ClassDemand, c.slicesTaken*sliceBytes)
			if _, throttled := u.throttledClaim(u.findThrottle(), l.byID[leader]); throttled != c.throttled {
				t.Errorf("throttled is %v", throttled)
			}
		})
	}
}

func TestALatenessThatManyNetworksClaimIsBelieved(t *testing.T) {
	for name, c := range map[string]struct {
		networks  byte
		crowd     wire.Request
		busiestMs int
		throttled bool
	}{
		"six networks":                      {6, wire.Request{UrgencyMs: 100_000}, 100_000, false},
		"many peers in five networks":       {5, wire.Request{UrgencyMs: 100_000}, 100_000, true},
		"a chat that leads the crowd":       {6, wire.Request{UrgencyMs: 100_000}, 170_000, false},
		"a claim far beyond the crowd's":    {6, wire.Request{UrgencyMs: 100_000}, 190_000, true},
		"helpers that only repeat the word": {12, wire.Request{UrgencyMs: 100_000, Sponsor: 1}, 100_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLone()
			ask := []wire.Ask{{Class: wire.ClassDemand, Chunks: manifest.ChunkRange(0, 1)}}
			l.Receive(other, &wire.Request{Asks: ask})
			c.crowd.Asks = ask
			for i := range byte(24) {
				l.Connected(wire.PeerID{3, i}, subnet(i%c.networks))
				l.Receive(wire.PeerID{3, i}, &c.crowd)
			}
			busiest := wire.PeerID{2}
			l.Connected(busiest, subnet(0))
			l.Receive(busiest, &wire.Request{Asks: ask, UrgencyMs: c.busiestMs})
			u := l.upload
			u.shares.charge(l.byID[busiest], wire.ClassDemand, 10*loneChunks*loneChunkBytes)
			u.maintain()
			if _, throttled := u.throttledClaim(u.findThrottle(), l.byID[busiest]); throttled != c.throttled {
				t.Errorf("throttled is %v", throttled)
			}
		})
	}
}
