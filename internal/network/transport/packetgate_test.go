package transport

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/qlog"
)

func connID(n byte) quic.ConnectionID {
	return quic.ConnectionIDFromBytes(bytes.Repeat([]byte{n}, connIDBytes))
}

func shortPacket(id quic.ConnectionID) []byte { return append([]byte{0x40}, id.Bytes()...) }

func initialPacket(id quic.ConnectionID) []byte {
	return slices.Concat([]byte{0xc0, 0, 0, 0, 1, connIDBytes}, id.Bytes(), make([]byte, minInitialBytes))
}

// queueWithThreeIDs returns a connection that was dialled as id 1, and has given out ids 2 and 3.
func queueWithThreeIDs(g *packetGate) *packetQueue {
	q := new(packetQueue)
	q.join(g)
	q.noteReceived(&qlog.PacketReceived{Header: qlog.PacketHeader{PacketType: qlog.PacketTypeInitial, DestConnectionID: connID(1)}})
	q.noteSent(&qlog.PacketSent{Header: qlog.PacketHeader{PacketType: qlog.PacketTypeInitial, SrcConnectionID: connID(2)}})
	q.noteSent(&qlog.PacketSent{Frames: []qlog.Frame{{Frame: &qlog.NewConnectionIDFrame{SequenceNumber: 1, ConnectionID: connID(3)}}}})
	return q
}

func TestAHandshakeGetsFewPacketsByAnyOfItsIDs(t *testing.T) {
	var g packetGate
	admitted := 0
	flood := func(id byte) {
		for range 300 {
			for _, packet := range [][]byte{initialPacket(connID(id)), shortPacket(connID(id))} {
				if g.admits(packet, true) {
					admitted++
				}
			}
		}
	}
	flood(1) // This burst comes before the library has made the connection.
	q := queueWithThreeIDs(&g)
	flood(1)
	flood(2)
	flood(3)
	if admitted != maxFirstPackets+maxHandshakePackets {
		t.Errorf("%d packets were admitted", admitted)
	}
	q.noteReceived(&qlog.PacketReceived{Frames: []qlog.Frame{{Frame: &qlog.RetireConnectionIDFrame{}}}})
	afterRetiring := len(g.queues)
	if q.leave(); afterRetiring != 2 || len(g.queues) != 0 {
		t.Errorf("%d ids are kept when one is retired, and %d when the connection has ended", afterRetiring, len(g.queues))
	}
}

func TestTheReaderWaitsForAFullQueueButNotForLong(t *testing.T) {
	for perPacket, want := range map[time.Duration]time.Duration{
		time.Microsecond: (fullQueue - drainedQueue) * time.Microsecond,
		time.Second:      maxDrainWait,
	} {
		synctest.Test(t, func(t *testing.T) {
			var g packetGate
			q := queueWithThreeIDs(&g)
			q.established.Store(true)
			go func() {
				for range fullQueue {
					time.Sleep(perPacket)
					q.noteHandled()
				}
			}()
			began := time.Now()
			for range fullQueue {
				g.admits(shortPacket(connID(3)), true)
			}
			if waited := time.Since(began); waited != want {
				t.Errorf("the reader waited %v, want %v", waited, want)
			}
			time.Sleep(time.Hour)
		})
	}
}

func FuzzPacketGate(f *testing.F) {
	f.Add(initialPacket(connID(1)))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if !new(packetGate).admits(packet, true) {
			t.Error("a first packet was refused")
		}
	})
}
