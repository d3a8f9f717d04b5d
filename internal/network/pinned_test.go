package network

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An opening has no room to grow, so any change to it must raise wire.OldestVersion.
func TestTheOpeningIsPinned(t *testing.T) {
	pinned, _ := hex.DecodeString("08" + "02" + "01" + "0000000000000004" + "05" + strings.Repeat("00", 31) + "06" + strings.Repeat("00", 15))
	want := opening{Protocol: circuitHop, Path: Punched, Probes: true, Token: 4, Target: wire.PeerID{5}, Caller: [16]byte{6}}
	r := bytes.NewReader(pinned)
	if got, err := readOpening(r); err != nil || got != want || r.Len() > 0 {
		t.Errorf("got %+v, %v, and %d bytes are left", got, err, r.Len())
	}
	for protocol, number := range map[Protocol]uint8{Exchange: 1, Tracker: 2, Proof: 3, addressObserver: 6, callBack: 7, circuitHop: 8, circuitStop: 9, ticketRequest: 11} {
		if uint8(protocol) != number {
			t.Errorf("protocol %d has become %d", number, uint8(protocol))
		}
	}
	for number, path := range []Path{Direct, Reverse, Punched, Relayed} {
		if int(path) != number {
			t.Errorf("path %d has become %d", number, uint8(path))
		}
	}
}
