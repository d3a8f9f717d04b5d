package exchange

import (
	"bytes"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A countedConn adds what is written to it to a total.
type countedConn struct {
	pipeConn
	subnet netip.Prefix
	total  *atomic.Int64
}

func (c countedConn) Subnet() netip.Prefix { return c.subnet }

func (c countedConn) Write(b []byte) (int, error) {
	c.total.Add(int64(len(b)))
	return c.pipeConn.Write(b)
}

func TestUploadsToManyNetworksKeepToTheCapInEverySecond(t *testing.T) {
	const capBytesPerS, networks, chunkBytes = 125_000, 12, 64 << 10
	chunks := manifest.ChunkRange(1, 1).Union(manifest.ChunkRange(3, 1)).Union(manifest.ChunkRange(5, 1))
	x := stoppedExchange(t)
	synctest.Test(t, func(t *testing.T) {
		x.up = network.NewCap(rate.NewLimiter(capBytesPerS, capBytesPerS/20))
		var total atomic.Int64
		var writers sync.WaitGroup
		var received [networks]bytes.Buffer
		for i := range networks {
			subnet := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(i), 0}), 24)
			l := &link{x: x, ctx: t.Context(), conn: countedConn{pipeConn{out: &received[i]}, subnet, &total}}
			slice := manifest.Slice{Bytes: 8 * chunkBytes, ChunkBytes: chunkBytes}
			l.batches = []batch{{ask: wire.Ask{Chunks: chunks}, asked: time.Now(), from: new(markedDisk), slice: slice}}
			writers.Go(l.write)
		}
		for second := range 20 {
			time.Sleep(time.Second)
			if sent := total.Swap(0); sent > 2*capBytesPerS {
				t.Errorf("%d bytes left in second %d", sent, second)
			}
		}
		writers.Wait()

		if sent, want := x.sentBytes.Load(), int64(networks*chunks.Len()*chunkBytes); sent != want || total.Load() > 0 {
			t.Errorf("%d bytes were counted, want %d; %d came late", sent, want, total.Load())
		}
		for i := range received {
			r := wire.NewReader(&received[i])
			for _, chunk := range []byte{1, 3, 5} {
				if m, err := r.Read(); err != nil || bytes.Count(m.(*wire.Chunks).Data, []byte{chunk}) != chunkBytes {
					t.Fatalf("chunk %d did not arrive whole: %v", chunk, err)
				}
			}
		}
	})
}
