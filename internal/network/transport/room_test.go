package transport

import (
	"context"
	"net/netip"
	"testing"
	"time"
)

type noRoom struct{ admitAll }

func (noRoom) HasRoom(netip.Addr) bool { return false }

func TestOnlyAServerWithNoRoomIsFull(t *testing.T) {
	for name, tt := range map[string]struct {
		cfg     Config
		timeout time.Duration
		full    bool
	}{
		"room":    {Config{Server: true, Admission: admitAll{}}, patience, false},
		"none":    {Config{Server: true, Admission: noRoom{}}, patience, true},
		"silence": {Config{Admission: noRoom{}}, 100 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			tt.cfg.Key, tt.cfg.Addr = newKey(), "127.0.0.1:0"
			asked, err := Listen(tt.cfg)
			if err != nil {
				t.Fatal(err)
			}
			defer asked.Close()
			ctx, cancel := context.WithTimeout(t.Context(), tt.timeout)
			defer cancel()
			full, err := listen(t, newKey()).IsFull(ctx, asked.addr)
			if answered := err == nil; full != tt.full || answered != tt.cfg.Server {
				t.Errorf("full is %v, and answered %v", full, answered)
			}
		})
	}
}

type sentPackets [][]byte

func (s *sentPackets) WriteMsgUDPAddrPort(b, _ []byte, _ netip.AddrPort) (n, oobn int, _ error) {
	*s = append(*s, b)
	return len(b), 0, nil
}

// A forged packet must not be amplified, start an endless exchange, or pass for an answer without the nonce.
func FuzzRoomPackets(f *testing.F) {
	const nonce = "\x00\x00\x00\x00\x00\x00\x00\x07"
	for _, packet := range []string{"\x04" + nonce, "\x05" + nonce, "\x06" + nonce, "\x06abcdefgh", "\x04"} {
		f.Add([]byte(packet))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		var sent sentPackets
		answer := make(chan bool, 1)
		q := roomQueries{socket: &sent, hasRoom: noRoom{}.HasRoom, waiting: map[uint64]chan<- bool{7: answer}}
		for range 2 {
			q.receive(packet, netip.AddrPort{})
		}
		for _, reply := range sent {
			if len(reply) > len(packet) || packet[0] != askMark || reply[0] == askMark {
				t.Errorf("%x was answered with %x", packet, reply)
			}
		}
		if len(answer) > 0 && string(packet[1:]) != nonce {
			t.Errorf("%x passed for the answer", packet)
		}
	})
}
