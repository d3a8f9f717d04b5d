//go:build linux

package strangers

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOneAddressCannotDrainTheTrackersUplink(t *testing.T) {
	const capBytesPerS, manifests = 1_000_000, 8
	s := newSwarm(t, func(tracker, _ *node.Config) { tracker.UpBytesPerS = capBytesPerS })
	s.publish("m", 1, shape{60, 250, 1, 500})
	h := s.stranger("127.9.0.1")
	conn := s.dialTracker(h)

	began := time.Now()
	must(0, wire.Write(conn, &wire.Hello{Self: as(h, wire.Chatter)}))
	var takenBytes int64
	for range manifests {
		must(0, wire.Write(conn, &wire.GetManifest{Name: "m"}))
		takenBytes += int64(len(first[*wire.Manifest](conn).Raw))
	}

	const burstS = 0.05
	if allowed := capBytesPerS * (time.Since(began).Seconds() + burstS); float64(takenBytes) > allowed {
		t.Errorf("it took %d bytes while the cap allowed %.0f", takenBytes, allowed)
	}
	uses := must(node.Peers(t.Context(), s.folder, netip.MustParsePrefix("127.9.0.0/24"))).Networks
	if len(uses) != 1 || uses[0].TakenBytes() < takenBytes*9/10 {
		t.Errorf("it took %d bytes, and the operator is told %+v", takenBytes, uses)
	}
}
