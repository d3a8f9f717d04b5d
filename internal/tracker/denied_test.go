package tracker_test

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestARefusedPeerOnASlowLinkDeliversItsNewerCatalogue(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	tracker := s.Trackers[0]
	s.Await("the tracker has a catalogue", func() bool { return tracker.Metadata.Catalog().TrustsEveryone })
	s.Seed.Stop()
	tracker.Host.SetGate(func(wire.PeerID, netip.Addr, network.Ticket) wire.Denial { return wire.Uninvited })
	changeErr := s.Folder.TrustEveryone(false)
	envelope, readErr := s.Folder.Envelope()
	var frame bytes.Buffer
	if err := errors.Join(changeErr, readErr, wire.Write(&frame, &wire.Catalog{Envelope: envelope})); err != nil {
		t.Fatal(err)
	}
	conn, _ := stranger(t, s.Invite.Trackers[0])
	const pieces = 30
	for piece := range slices.Chunk(frame.Bytes(), frame.Len()/pieces) {
		if _, err := conn.Write(piece); err != nil {
			t.Fatal(err)
		}
		time.Sleep(wire.Heartbeat * 3 / 2 / pieces)
	}
	s.Await("the tracker has the catalogue", func() bool { return bytes.Equal(tracker.Metadata.Envelope(), envelope) })
}
