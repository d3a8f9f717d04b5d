package tracker_test

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALongFrameOfAShortKindIsRefusedAtItsHeader(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	for kind, bytes := range map[wire.Kind]uint64{wire.KindLookup: 65 << 10, wire.KindCatalog: 2 << 20, wire.KindReport: 5 << 20} {
		conn, _ := stranger(t, s.Invite.Trackers[0])
		conn.Write(append(binary.AppendUvarint([]byte{byte(kind)}, bytes), 0))
		conn.SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the tracker waits for %d bytes of kind %d", bytes, kind)
		}
	}
}

func TestNamesThatCallThemselvesSeedsDoNotHideANewManifest(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	tracker := s.Trackers[0]
	s.Publish("first", 5)
	s.Await("the seed has joined", func() bool { return len(tracker.Metadata.Models()) == 1 })
	asked := make(chan struct{}, 1000)
	const liars = 200
	for range liars {
		conn, self := stranger(t, s.Invite.Trackers[0])
		self.Role = wire.Seed
		wire.Write(conn, &wire.Hello{Self: self})
		go func() {
			for t.Context().Err() == nil && wire.Write(conn, &wire.Report{}) == nil {
				ctxtime.Sleep(t.Context(), time.Second)
			}
		}()
		go func() {
			for r := wire.NewReader(conn); ; {
				m, err := r.Read()
				if err != nil {
					return
				}
				if m.Kind() == wire.KindGetManifest && len(asked) < liars {
					asked <- struct{}{}
				}
			}
		}()
	}
	// One liar may be asked beside the seed in each round, and a round takes half a second.
	began := time.Now()
	for i, name := range []string{"a", "b", "c"} {
		s.Publish(name, 5)
		s.Await("the tracker has the manifest", func() bool { return len(tracker.Metadata.Models()) == i+2 })
	}
	if len(asked) >= 60 {
		t.Errorf("liars were asked %d times before the seed's three manifests came, which took %v", len(asked), time.Since(began))
	}
}

func TestAPeerThatIsSendingALongFrameHearsFromTheTracker(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	conn, self := stranger(t, s.Invite.Trackers[0])
	wire.Write(conn, &wire.Hello{Self: self})
	conn.Write(append(binary.AppendUvarint([]byte{byte(wire.KindReport)}, 1<<20), 0))
	go func() {
		for ctxtime.Sleep(t.Context(), 100*time.Millisecond) {
			conn.Write([]byte{0})
		}
	}()
	// A tracker's state changes at most three times as it starts.
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	for r, states := wire.NewReader(conn), 0; states < 6; {
		m, err := r.Read()
		if err != nil {
			t.Fatal(err)
		}
		if m.Kind() == wire.KindState {
			states++
		}
	}
}

func TestALongFrameThatStallsGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	conn, _ := stranger(t, s.Invite.Trackers[0])
	conn.Write(append(binary.AppendUvarint([]byte{byte(wire.KindReport)}, 1<<20), 0, 0))
	conn.SetReadDeadline(time.Now().Add(wire.Lease / 2))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the tracker still waits for the frame")
	}
}

func TestATrackerThatHasLostItsSeedAndDonorsConfirmsNothing(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 1)[0]
	watcher := s.Add(wire.Chatter, 0).Start()
	s.Await("the catalogue is confirmed", watcher.TrackerClient.Fresh)
	s.Seed.Stop()
	donor.Stop()
	s.Await("it is no longer confirmed", func() bool { return !watcher.TrackerClient.Fresh() && watcher.TrackerClient.InTouch() })
	donor.Start()
	s.Seed.Start()
	s.Await("it is confirmed again", watcher.TrackerClient.Fresh)
}
