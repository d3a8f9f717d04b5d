package rollcall

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A visitorsConn comes from one subnet, and can do nothing else.
type visitorsConn struct{ network.Conn }

func (visitorsConn) Subnet() netip.Prefix { return netip.MustParsePrefix("198.51.100.0/24") }

func TestVisitsShareTheRationOfProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		if err := wire.Write(&stream, &wire.Challenge{Spots: make([]wire.Spot, maxSamples)}); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c := &RollCall{cfg: Config{Ration: network.NewSubnetLimiter(0, maxSamples-1), Round: DefaultRound}}
		d := &dialogue{RollCall: c, ctx: ctx, conn: visitorsConn{}, reader: wire.NewReader(&stream)}
		if err := d.prove(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a visit that asks for more than the ration ended with %v", err)
		}
	})
}

// restartingTrackers answer, but never give orders.
type restartingTrackers struct{ Trackers }

func (restartingTrackers) InTouch() bool  { return true }
func (restartingTrackers) Led() bool      { return false }
func (restartingTrackers) ShutOut() error { return nil }

func TestATrackerThatOnlyAnswersEndsNoRollCall(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	host, err := network.New(network.Config{Key: key, Role: wire.Donor, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	if !New(Config{Host: host, Trackers: restartingTrackers{}}).isNeeded() {
		t.Error("the roll call leaves the repairs to a tracker that orders none")
	}
}
