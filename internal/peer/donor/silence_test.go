package donor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASilentWitnessIsRememberedForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var silent silentWitnesses
		silent.add(wire.PeerID{1})
		time.Sleep(time.Minute - time.Second)
		silent.add(wire.PeerID{2})
		if !silent.has(wire.PeerID{1}) {
			t.Error("it is forgotten within the minute")
		}
		time.Sleep(time.Second)
		if silent.has(wire.PeerID{1}) {
			t.Error("it gets no other chance after the minute")
		}
	})
}
