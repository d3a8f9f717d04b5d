package standin

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A pipeConn is a network.Conn that can only be written to and closed.
type pipeConn struct {
	network.Conn
	pipe net.Conn
}

func (c pipeConn) Write(b []byte) (int, error)        { return c.pipe.Write(b) }
func (c pipeConn) SetWriteDeadline(t time.Time) error { return c.pipe.SetWriteDeadline(t) }
func (c pipeConn) Close() error                       { return c.pipe.Close() }

func TestAVisitLastsUntilOneManifestHasBeenSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const manifestBytes, bytesPerS = 500_000, 10_000
		near, far := net.Pipe()
		m := &member{stream: newStream(pipeConn{pipe: near})}
		m.beginVisit()
		go func() {
			for range 2 {
				m.answer([]wire.Message{&wire.Manifest{Raw: make([]byte, manifestBytes)}})
			}
		}()
		var got int64
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			var n int64
			n, err = io.CopyN(io.Discard, far, bytesPerS)
			got += n
		}
		if got < manifestBytes || got >= 2*manifestBytes {
			t.Errorf("a visitor on a slow link got %d bytes of two manifests of %d", got, manifestBytes)
		}
	})
}
