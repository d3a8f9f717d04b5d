//go:build unix

package test

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Promise 1: a lying peer costs a retry. The liar is at first the only holder, so that the chatter is sure to meet it.
func TestBadChunksCostARetry(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Chunks, *forgery) []byte{
		"corrupt": func(c *wire.Chunks, _ *forgery) []byte {
			c.Data[len(c.Data)/2] ^= 1
			return wire.Append(nil, c)
		},
		"truncated": func(c *wire.Chunks, _ *forgery) []byte {
			c.Data = c.Data[:len(c.Data)-1]
			return wire.Append(nil, c)
		},
		"oversized": func(c *wire.Chunks, _ *forgery) []byte {
			c.Data = append(c.Data, make([]byte, 1<<20)...)
			return wire.Append(nil, c)
		},
		"of another slice": func(c *wire.Chunks, f *forgery) []byte {
			c.Data = f.neighbour(c.Ref)[c.First*chunkBytes:][:len(c.Data)]
			return wire.Append(nil, c)
		},
		"out of order": func(c *wire.Chunks, f *forgery) []byte {
			own := f.slice(c.Ref)
			c.Data = slices.Concat(own, own)[(c.First+1)*chunkBytes:][:len(c.Data)]
			return wire.Append(nil, c)
		},
		"with hashes to match": func(c *wire.Chunks, f *forgery) []byte {
			c.Data = f.neighbour(c.Ref)[c.First*chunkBytes:][:len(c.Data)]
			return wire.Append(nil, c)
		},
		"cut off": func(c *wire.Chunks, _ *forgery) []byte {
			frame := wire.Append(nil, c)
			return frame[:len(frame)-len(c.Data)/2]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			f := &forgery{spoil: spoil, forgeHashes: name == "with hashes to match"}
			f.node = s.insider(node.Config{Edge: f})
			_, err := f.node.Import(t.Context(), model, s.file)
			check(t, err)
			s.seed.kill()

			chatter := s.volunteer()
			chat := chatter.beginChat()
			eventually(t, "the liar has lied", func() bool { return f.lies.Load() > 0 || chat.hasExited() })
			s.startSeed()
			chat.wantReply(s.want)
			chatter.soundSlices(wire.Chatter)
			if f.lies.Load() == 0 {
				t.Error("the liar was never asked")
			}
		})
	}
}

// forgery is a network.Edge that spoils every expert that an otherwise honest node sends to a peer.
// The dense slices pass, since a bad header would fail a chat whether or not anything was verified.
type forgery struct {
	node        *node.Chatter
	spoil       func(*wire.Chunks, *forgery) (frame []byte)
	forgeHashes bool
	lies        atomic.Int64
}

func (*forgery) Connect(context.Context, network.Attempt) error            { return nil }
func (*forgery) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }

func (f *forgery) Wrap(c network.Conn, info network.Info) network.Conn {
	if info.Protocol != network.Exchange {
		return c // it passes the tracker's audits
	}
	return forgedConn{c, f}
}

func (f *forgery) slice(ref manifest.Ref) []byte {
	slice, _ := f.node.Metadata().Slice(ref)
	data, _ := f.node.Store().Read(slice, nil)
	return data
}

// neighbour returns the bytes of another expert.
func (f *forgery) neighbour(ref manifest.Ref) []byte {
	ref.Index ^= 1
	return f.slice(ref)
}

func (f *forgery) frame(m wire.Message) []byte {
	const denseSlices = denseBytes / sliceBytes
	switch m := m.(type) {
	case *wire.Hashes:
		if f.forgeHashes && m.Ref.Index >= denseSlices {
			f.lies.Add(1)
			m.Data = manifest.Cut(f.neighbour(m.Ref), chunkBytes).Bytes()
		}
	case *wire.Chunks:
		if m.Ref.Index >= denseSlices {
			f.lies.Add(1)
			return f.spoil(m, f)
		}
	}
	return wire.Append(nil, m)
}

type forgedConn struct {
	network.Conn
	forgery *forgery
}

func (c forgedConn) Write(frames []byte) (int, error) {
	var forged []byte
	r := wire.NewReader(bytes.NewReader(frames))
	for m, err := r.Read(); err == nil; m, err = r.Read() {
		forged = append(forged, c.forgery.frame(m)...)
	}
	_, err := c.Conn.Write(forged)
	return len(frames), err
}
