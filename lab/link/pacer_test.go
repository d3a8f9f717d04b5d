//go:build linux

package link

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/calibration"
)

// pipeEnd is a network.Conn that can only read, write and close.
type pipeEnd struct {
	network.Conn
	pipe net.Conn
}

func (e pipeEnd) Read(p []byte) (int, error)  { return e.pipe.Read(p) }
func (e pipeEnd) Write(p []byte) (int, error) { return e.pipe.Write(p) }
func (e pipeEnd) Close() error                { return e.pipe.Close() }

func TestAPacerHoldsWeightsToTheSlowerEnd(t *testing.T) {
	// Ten frames have 10 MB at real size, which take 10 s at 8 Mbit/s.
	frame := wire.Append(nil, &wire.Chunks{Count: 1, Data: make([]byte, 1000)})
	for _, c := range []struct{ upMbit, downMbit float64 }{{8, 8000}, {8000, 8}, {8, 8}} {
		synctest.Test(t, func(t *testing.T) {
			a, b := net.Pipe()
			info := network.Info{Protocol: network.Exchange}
			sender := NewPacer(1, c.upMbit, 1000).Wrap(pipeEnd{pipe: a}, info)
			receiver := NewPacer(c.downMbit, 1, 1000).Wrap(pipeEnd{pipe: b}, info)
			defer sender.Close()
			began := time.Now()
			go func() {
				for range 10 {
					sender.Write(frame)
				}
			}()
			got := make([]byte, 10*len(frame))
			if _, err := io.ReadFull(receiver, got); err != nil || !bytes.Equal(got, bytes.Repeat(frame, 10)) {
				t.Fatalf("the frames did not arrive whole: %v", err)
			}
			// A fast sender's first frame finds the downlink idle, and passes at once.
			if tookS := time.Since(began).Seconds() * calibration.UsableShare; tookS < 8.99 || tookS > 10.01 {
				t.Errorf("%+v: took %.2f s, want 9 to 10", c, tookS)
			}
		})
	}
}
