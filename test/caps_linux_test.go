package test

import (
	"fmt"
	"strconv"
	"testing"
	"time"
)

// What has been asked for crosses the link whether or not it is read, so only the device can say whether a cap holds.
func TestTheDownloadCapHoldsOnTheWireAndEveryByteIsCounted(t *testing.T) {
	t.Parallel()
	const bytesPerS, chunkBytes = 75_000, 256 << 10
	s, plugIn := wiredSwarm(t)
	s.publishGenerated("--layers", "1", "--experts", "8", "--slice", "2MB", "--dense", "2MB")
	for range 4 {
		s.holder(plugIn())
	}
	m := s.join(plugIn())
	serve := m.daemon("serve", "--max-download", "600kbit")
	began := time.Now()
	before := serve.spent()
	countedBefore := m.config().Traffic.ReceivedBytes
	m.begin("pull", "--all", model)

	var onWire float64
	eventually(t, "the pull has gone on for five chunks", func() bool {
		onWire = serve.spent().downBytes - before.downBytes
		if allowed := bytesPerS*time.Since(began).Seconds() + 3*chunkBytes; onWire > allowed {
			t.Fatalf("the device has received %.0f kB, where the cap allows %.0f", onWire/1e3, allowed/1e3)
		}
		return onWire > 5*chunkBytes
	})
	m.run("pause")
	onWire = serve.spent().downBytes - before.downBytes
	// The totals are brought up to date each second, and a paused node adds nothing more to them.
	eventually(t, fmt.Sprintf("the totals have nearly all of the %.0f kB that the device received", onWire/1e3), func() bool {
		counted := float64(m.config().Traffic.ReceivedBytes - countedBefore)
		return counted >= 0.97*onWire // The weights alone are 95% of it.
	})
}

// A chat asks a seed for more than it asks of anybody else, once the cap allows a chunk in each round trip.
func TestTheDownloadCapHoldsForAChatThatOnlyTheSeedServes(t *testing.T) {
	t.Parallel()
	const bytesPerS, burstBytes = 2_500_000, 2 << 20
	s := newSwarm(t)
	s.publishGenerated("--layers", "2", "--experts", "4", "--top-k", "4", "--slice", "2MB", "--dense", "2MB")
	m := s.volunteer()
	began := time.Now()
	m.beginChat("--max-download", strconv.Itoa(bytesPerS)).wantReply(reference(t, s.file, prompt, tokens))
	allowed := bytesPerS*time.Since(began).Seconds() + burstBytes
	if received := float64(m.config().Traffic.ReceivedBytes); received > allowed {
		t.Errorf("it received %.0f kB, where the cap allows %.0f", received/1e3, allowed/1e3)
	}
}
