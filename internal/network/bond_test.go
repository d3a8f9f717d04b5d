package network

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func streamsWith(h, peer *Host) (n int) {
	for _, p := range h.sockets.Streams() {
		if p.Remote() == peer.id {
			n++
		}
	}
	return n
}

// A reader that pauses holds TCP back as loss would. Only the caller can dial, whichever end writes.
func TestWithoutUDPAWriterThatTCPHoldsBackGetsLanes(t *testing.T) {
	for name, writing := range map[string]int{"the caller writes": 0, "the callee writes": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.noUDP = true
			// A seed's receive window is small, and so is soon full.
			hosts := []*Host{w.start(wire.ReachDialable, Config{Role: wire.Seed}), w.start(wire.ReachDialable, Config{Role: wire.Seed})}
			accepted := make(chan Conn, 1)
			hosts[1].Handle(Exchange, func(c Conn) { accepted <- c })
			dialled, err := hosts[0].Dial(t.Context(), hosts[1].Self(), Exchange, DialOptions{})
			if err != nil {
				t.Fatal(err)
			}
			ends := []Conn{dialled, <-accepted}
			writer, reader := ends[writing], ends[1-writing]

			var enough atomic.Bool
			sent, got := sha256.New(), sha256.New()
			written := make(chan error, 1)
			go func() {
				defer writer.Close()
				random := rand.NewChaCha8([32]byte{})
				var err error
				for more := true; more && err == nil; {
					more = !enough.Load()
					_, err = io.CopyN(io.MultiWriter(sent, writer), random, 200_000)
				}
				written <- err
			}()
			eventually(t, "both ends to have lanes", func() bool {
				time.Sleep(time.Second)
				if _, err := io.CopyN(got, reader, 300_000); err != nil {
					t.Fatal(err)
				}
				return min(streamsWith(hosts[0], hosts[1]), streamsWith(hosts[1], hosts[0])) > 2
			})
			eventually(t, "the lanes to leave the places for callers free", func() bool {
				a := hosts[1].admission
				a.mu.Lock()
				defer a.mu.Unlock()
				return a.quota.taken == 1
			})
			enough.Store(true)
			_, readErr := io.Copy(got, reader)
			reader.Close()
			if writeErr := <-written; readErr != nil || writeErr != nil || !bytes.Equal(got.Sum(nil), sent.Sum(nil)) {
				t.Errorf("the bytes differ, or the write gave %v, or the read %v", writeErr, readErr)
			}
			eventually(t, "the lanes to end with their connection", func() bool {
				return streamsWith(hosts[0], hosts[1])+streamsWith(hosts[1], hosts[0]) == 0
			})
		})
	}
}

func TestAnOwnerWhoLowersTheLimitOnConnectionsGetsFewLanes(t *testing.T) {
	w := newWorld(t)
	const conns = 30
	// Any limit that the owner sets bounds lanes and connections together, even the usual number.
	for setting, want := range map[int]int{0: 248, volunteerConns - 1: volunteerConns - 1, volunteerConns: volunteerConns, 200: 200} {
		h := w.start(wire.ReachDialable, Config{MaxConns: setting})
		if got := conns + bondLanesFor(h.MaxConns(), conns, h.limitIsOwners); got != want {
			t.Errorf("with MaxConns %d it may have %d sockets, and not %d", setting, got, want)
		}
	}
}
