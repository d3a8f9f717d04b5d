//go:build linux

package virtual

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// connect has node 0 dial node 1.
func (b *bench) connect() (dialler transport.TCPConn, acceptor net.Conn) {
	listener := must(b.stacks[1].ListenTCP(b.Listen(1)))
	b.await(func() {
		dialler = must(b.stacks[0].DialTCP(b.t.Context(), b.public(1)))
		acceptor = must(listener.Accept())
	})
	return dialler, acceptor
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// The rates are in virtual time. Linux's TCP on kernel links gets 19.5, 0.99, 4.2 and 0.7 Mbit/s in the first four cases.
func TestAStreamArrivesWholeAtCubicsRate(t *testing.T) {
	for name, tt := range map[string]struct {
		mbit, lossPercent float64
		bytes             int
		minMbit, maxMbit  float64
	}{
		"a clean link":   {20, 0, 20e6, 18.5, 20},
		"a slow link":    {1, 0, 2e6, 0.9, 1},
		"a little loss":  {100, 0.25, 20e6, 3, 6},
		"a lot of loss":  {100, 5, 1e6, 0.2, 1},
		"a sixth of all": {100, 15, 300e3, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, []plan.Node{home(tt.mbit, tt.lossPercent), home(tt.mbit, tt.lossPercent)}, func(b *bench) {
				sender, receiver := b.connect()
				sent := randomBytes(tt.bytes)
				go func() {
					sender.Write(sent)
					sender.Close()
				}()
				took := b.await(func() {
					if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, sent) {
						t.Errorf("got %d bytes that differ from the %d sent, and %v", len(got), len(sent), err)
					}
				})
				mbit := float64(tt.bytes) * 8 / 1e6 / took.Seconds()
				if t.Logf("%.2f Mbit/s", mbit); mbit < tt.minMbit || mbit > tt.maxMbit {
					t.Errorf("want %v to %v Mbit/s", tt.minMbit, tt.maxMbit)
				}
				receiver.Close()
				b.run(2 * orphanLife)
				if left := len(b.stacks[0].tcp.conns); left > 0 {
					t.Errorf("%d connections are left", left)
				}
			})
		})
	}
}

func TestAWriterWaitsForASlowReader(t *testing.T) {
	onBench(t, []plan.Node{home(100, 0), home(100, 0)}, func(b *bench) {
		sender, receiver := b.connect()
		sent := randomBytes(2 * (sendBufferBytes + receiveWindowBytes))
		written := make(chan error, 1)
		go func() {
			_, err := sender.Write(sent)
			written <- errors.Join(err, sender.CloseWrite())
		}()
		if b.run(time.Minute); len(written) > 0 {
			t.Fatalf("the write ended with %v before anything was read", <-written)
		}
		b.await(func() {
			if got, err := io.ReadAll(receiver); errors.Join(err, <-written) != nil || !bytes.Equal(got, sent) {
				t.Errorf("got %d bytes of %d, and %v", len(got), len(sent), err)
			}
		})
	})
}

func TestADialIsRefusedByAMachineAndIgnoredByARouter(t *testing.T) {
	onBench(t, []plan.Node{behind(scenario.Symmetric), home(10, 0), behind(scenario.Cone)}, func(b *bench) {
		must(b.stacks[2].ListenTCP(b.Listen(2)))
		for id, want := range map[int]error{1: syscall.ECONNREFUSED, 2: context.DeadlineExceeded} {
			ctx, cancel := context.WithTimeout(b.t.Context(), 10*time.Second)
			b.await(func() {
				if _, err := b.stacks[0].DialTCP(ctx, b.public(id)); !errors.Is(err, want) {
					t.Errorf("dialling node %d: %v, want %v", id, err, want)
				}
			})
			cancel()
		}
	})
}

func TestAConnectionOutlastsACutButNotADeath(t *testing.T) {
	for name, tt := range map[string]struct {
		fault func(*bench)
		want  error
	}{
		"a cut that heals": {func(b *bench) { defer b.Cut([]int{1})(); b.run(100 * time.Second) }, nil},
		"a death":          {func(b *bench) { b.Silence(1) }, syscall.ETIMEDOUT},
		"a restart":        {func(b *bench) { b.restart(1) }, syscall.ECONNRESET},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, []plan.Node{home(10, 0), home(10, 0)}, func(b *bench) {
				dialler, acceptor := b.connect()
				dialler.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Minute})
				if tt.want == nil {
					time.AfterFunc(time.Second, func() { acceptor.Write([]byte{1}) })
				}
				tt.fault(b)
				b.await(func() {
					if _, err := dialler.Read(make([]byte, 1)); !errors.Is(err, tt.want) {
						t.Errorf("got %v, want %v", err, tt.want)
					}
				})
			})
		})
	}
}
