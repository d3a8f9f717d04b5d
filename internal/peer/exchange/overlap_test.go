package exchange

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A gatedStore takes each message of chunks only when it is sent that message's result.
type gatedStore struct {
	chunkLog
	results chan error
	closed  atomic.Bool
}

func (s *gatedStore) close() { s.closed.Store(true) }

func (s *gatedStore) receiveChunks(m *wire.Chunks) error {
	err := <-s.results
	s.passed = append(s.passed, string(m.Data[:1]))
	return err
}

func arrive(f *chunkFrame, mark byte, size int) error {
	buf, _ := f.begin(&wire.Chunks{}, size)
	buf[0] = mark
	return f.end()
}

func TestALargeMessageIsStoredWhileTheNextArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &gatedStore{results: make(chan error, 3)}
		frame := chunkFrame{link: store, buffers: new(bufferPool), slots: make(overlapSlots, 1)}
		first := arrive(&frame, 'a', minOverlapBytes)
		go func() {
			for range 3 {
				time.Sleep(time.Second)
				store.results <- nil
			}
		}()
		err := errors.Join(first, arrive(&frame, 'b', minOverlapBytes), arrive(&frame, 'c', 1))
		if err != nil || !slices.Equal(store.passed, []string{"a", "b", "c"}) || len(frame.slots) > 0 {
			t.Errorf("it stored %q, holds %d slots, and says %v", store.passed, len(frame.slots), err)
		}
	})
}

func TestWrongBytesInALargeMessageEndTheLink(t *testing.T) {
	for _, slots := range []int{0, 1} {
		store := &gatedStore{results: make(chan error, 1)}
		store.results <- manifest.ErrMismatch
		frame := chunkFrame{link: store, buffers: new(bufferPool), slots: make(overlapSlots, slots)}
		atOnce := arrive(&frame, 'a', minOverlapBytes)
		later := frame.settle()
		toldLater := errors.Is(later, manifest.ErrMismatch) && store.closed.Load()
		if errors.Is(atOnce, manifest.ErrMismatch) != (slots == 0) || toldLater != (slots == 1) {
			t.Errorf("with %d slots it says %v, and later %v; closed is %t", slots, atOnce, later, store.closed.Load())
		}
	}
}

// A markedDisk has chunks that are filled with their own numbers. It cannot read chunk 9.
type markedDisk struct {
	chunkReader
	reads atomic.Int32
}

func (d *markedDisk) ReadChunks(s manifest.Slice, first, _ int, buf []byte) ([]byte, error) {
	d.reads.Add(1)
	if first == 9 {
		return nil, io.ErrUnexpectedEOF
	}
	return append(buf, bytes.Repeat([]byte{byte(first)}, s.ChunkBytes)...), nil
}

type pipeConn struct {
	network.Conn
	out io.Writer
}

func (c pipeConn) Write(b []byte) (int, error)    { return c.out.Write(b) }
func (pipeConn) SetWriteDeadline(time.Time) error { return nil }
func (pipeConn) Close() error                     { return nil }

// uploadTo starts a link's writer on batches of the given chunks, and returns the peer's end.
func uploadTo(x *Exchange, disk *markedDisk, batches ...[]int) *io.PipeReader {
	in, out := io.Pipe()
	l := &link{x: x, conn: pipeConn{out: out}, onLAN: true, cancel: func() {}}
	for _, chunks := range batches {
		b := batch{asked: time.Now(), from: disk, slice: manifest.Slice{Bytes: 16 * minOverlapBytes, ChunkBytes: minOverlapBytes}}
		for _, chunk := range chunks {
			b.ask.Chunks = b.ask.Chunks.Union(manifest.ChunkRange(chunk, 1))
		}
		l.batches = append(l.batches, b)
	}
	go func() {
		l.write()
		out.Close()
	}()
	return in
}

// stoppedExchange returns an Exchange that reports nothing to a scheduler, and lets one link read ahead.
func stoppedExchange(t *testing.T) *Exchange {
	host, err := network.New(network.Config{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { host.Close() })
	x := &Exchange{cfg: Config{Host: host, Log: slog.New(slog.DiscardHandler)}, readingAhead: make(overlapSlots, 1)}
	x.ctx, x.stop = context.WithCancel(context.Background())
	x.stop()
	return x
}

func TestBatchesThatAreReadAheadGoInOrderAndSayHowLongTheyWaited(t *testing.T) {
	x := stoppedExchange(t)
	synctest.Test(t, func(t *testing.T) {
		r := wire.NewReader(uploadTo(x, new(markedDisk), []int{1}, []int{3, 5}, []int{7, 9, 11}, []int{9}, []int{2}))
		time.Sleep(time.Second)
		var got []string
		for m, err := r.Read(); err == nil; m, err = r.Read() {
			c := m.(*wire.Chunks)
			if bytes.Count(c.Data, []byte{byte(c.First)}) != minOverlapBytes {
				t.Errorf("chunk %d has other bytes", c.First)
			}
			got = append(got, fmt.Sprint(c.First, " after ", c.HeldMs))
		}
		if !slices.Equal(got, []string{"1 after 0", "3 after 1000", "5 after 1000", "7 after 1000", "2 after 1000"}) {
			t.Errorf("it sent %q", got)
		}
	})
}

func TestStalledPeersHoldFewBatchesThatWereReadAhead(t *testing.T) {
	x := stoppedExchange(t)
	synctest.Test(t, func(t *testing.T) {
		var disk markedDisk
		var peers []*io.PipeReader
		for range 4 {
			peers = append(peers, uploadTo(x, &disk, []int{1}, []int{2}, []int{3}))
		}
		synctest.Wait()
		if reads := int(disk.reads.Load()); reads != len(peers)+cap(x.readingAhead) {
			t.Errorf("it has read %d batches for %d peers", reads, len(peers))
		}
		for _, peer := range peers {
			peer.Close()
		}
		synctest.Wait()
		if len(x.readingAhead) > 0 {
			t.Error("a link that has ended still holds its slot")
		}
	})
}
