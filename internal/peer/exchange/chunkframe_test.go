package exchange

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// chunkLog records the chunks that a chunkFrame passes on, which have four bytes each.
type chunkLog struct {
	passed  []string
	reports int
}

func (*chunkLog) expects(*wire.Chunks, int) (manifest.Slice, bool) {
	return manifest.Slice{ChunkBytes: 4}, true
}

func (l *chunkLog) noteArriving(manifest.Ref, int) { l.reports++ }

func (*chunkLog) close() {}

func (l *chunkLog) receiveChunks(m *wire.Chunks) error {
	l.passed = append(l.passed, fmt.Sprintf("%d+%d %s", m.First, m.Count, m.Data))
	return nil
}

func TestEachChunkOfASlowMessageIsKeptAsItBecomesWhole(t *testing.T) {
	for bytePause, want := range map[time.Duration][]string{
		0:               {"5+3 aaaabbbbcc"},
		2 * time.Second: {"5+1 aaaa", "6+1 bbbb", "7+1 cc"},
	} {
		synctest.Test(t, func(t *testing.T) {
			in, out := io.Pipe()
			go func() {
				for _, b := range wire.Append(nil, &wire.Chunks{First: 5, Count: 3, Data: []byte("aaaabbbbcc")}) {
					time.Sleep(bytePause)
					out.Write([]byte{b})
				}
			}()
			var log chunkLog
			frame := chunkFrame{link: &log, buffers: new(bufferPool)}
			r := wire.NewReader(in)
			r.Weights = frame.begin
			r.Progress = frame.advance
			if _, err := r.Read(); err != nil || frame.end() != nil {
				t.Fatal(err)
			}
			if !slices.Equal(log.passed, want) || (log.reports > 0) != (bytePause > 0) {
				t.Errorf("with a byte every %v, it passed on %q after %d reports", bytePause, log.passed, log.reports)
			}
		})
	}
}

func TestAPeerThatReadsNothingHoldsFewBytesOfMessages(t *testing.T) {
	l := &link{writing: true, conn: closedConn{}, cancel: func() {}}
	for range maxUnsent {
		l.send(&wire.Hashes{Data: make([]byte, 8<<10)})
	}
	if held := len(l.control.frames); held > maxUnsentBytes+wire.MaxPeerFieldBytes {
		t.Errorf("it holds %d bytes", held)
	}
}

type closedConn struct{ network.Conn }

func (closedConn) Close() error { return nil }
