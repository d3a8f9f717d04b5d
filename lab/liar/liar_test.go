package liar

import (
	"bytes"
	"io"
	"net"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

type bareEdge struct{ network.Edge }

func (bareEdge) Wrap(c network.Conn, _ network.Info) network.Conn { return c }

type pipeConn struct {
	network.Conn
	pipe net.Conn
}

func (c pipeConn) Read(p []byte) (int, error)  { return c.pipe.Read(p) }
func (c pipeConn) Write(p []byte) (int, error) { return c.pipe.Write(p) }

// connect returns the two ends of a liar's connection. Its catalogue has one
// model, of three slices, whose id is zero.
func connect(t *testing.T, misbehaviour scenario.Misbehaviour, p network.Protocol) (node, peer io.ReadWriter) {
	near, far := net.Pipe()
	t.Cleanup(func() {
		near.Close()
		time.Sleep(2 * trickleEvery)
	})
	edge := Wrap(bareEdge{}, misbehaviour, func() []catalog.Model { return []catalog.Model{{Slices: 3}} })
	return edge.Wrap(pipeConn{pipe: near}, network.Info{Protocol: p}), far
}

// collect gathers the messages that arrive on r.
func collect(r io.Reader) (sofar func() []wire.Message) {
	heard := make(chan wire.Message, 1000)
	go func() {
		for frames := wire.NewReader(r); ; {
			m, err := frames.Read()
			if err != nil {
				return
			}
			heard <- m
		}
	}()
	return func() (all []wire.Message) {
		for synctest.Wait(); len(heard) > 0; {
			all = append(all, <-heard)
		}
		return all
	}
}

func TestMisbehaviours(t *testing.T) {
	type messages = []wire.Message
	one := manifest.ChunkRange(0, 1)
	all := []uint32{0, 1, 2}
	greeting := &wire.Greeting{}
	ask := &wire.Request{Received: 7, Asks: []wire.Ask{{Chunks: one}}}
	receipt := &wire.Request{Received: 7}
	chunk := &wire.Chunks{Count: 1, Data: []byte{1}}
	tests := map[string]struct {
		misbehaviour         scenario.Misbehaviour
		protocol             network.Protocol
		peerSays, nodeSays   messages
		nodeHears, peerHears messages
	}{
		"a leech refuses, after its greeting, and still asks": {
			scenario.Leech, network.Exchange,
			messages{ask, chunk}, messages{greeting, ask},
			messages{receipt, chunk}, messages{greeting, ask, &wire.Refuse{Chunks: one, Busy: true}},
		},
		"a leech proves nothing": {
			scenario.Leech, network.Proof,
			nil, messages{&wire.Hashes{}, chunk},
			nil, messages{&wire.Refuse{Chunks: one, Busy: true}},
		},
		"a boaster has everything until it is asked": {
			scenario.Boast, network.Exchange,
			messages{&wire.Follow{}, ask}, messages{greeting},
			messages{&wire.Follow{}, receipt}, messages{greeting, &wire.Have{Whole: all}, &wire.Refuse{Chunks: one}},
		},
		"a boaster reports everything, once, and no loss": {
			scenario.Boast, network.Tracker,
			messages{&wire.State{Models: []manifest.ModelID{0}}}, messages{&wire.Report{}, &wire.Report{News: []wire.News{{Dropped: all}}}},
			messages{&wire.State{Models: []manifest.ModelID{0}}}, messages{&wire.Report{News: []wire.News{{Held: all}}}, &wire.Report{News: []wire.News{{}}}},
		},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, peer := connect(t, tt.misbehaviour, tt.protocol)
				nodeHeard := collect(node)
				peerHeard := collect(peer)
				wire.Write(peer, tt.peerSays...)
				if got := nodeHeard(); !reflect.DeepEqual(got, tt.nodeHears) {
					t.Errorf("the node heard %+v, want %+v", got, tt.nodeHears)
				}
				wire.Write(node, tt.nodeSays...)
				if got := peerHeard(); !reflect.DeepEqual(got, tt.peerHears) {
					t.Errorf("the peer heard %+v, want %+v", got, tt.peerHears)
				}
			})
		})
	}
}

func TestCorrupterDamagesATenth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, peer := connect(t, scenario.Corrupt, network.Exchange)
		heard := collect(peer)
		data := make([]byte, 8*100)
		for range 1000 {
			wire.Write(node, &wire.Chunks{Count: 8, Data: data})
		}
		wrong := 0
		for _, m := range heard() {
			wrong += len(data) - bytes.Count(m.(*wire.Chunks).Data, []byte{0})
		}
		if wrong < 620 || wrong > 980 { // over six deviations
			t.Errorf("%d wrong bytes in 8000 chunks", wrong)
		}
	})
}

func TestStallerTricklesAndStillAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, peer := connect(t, scenario.Stall, network.Exchange)
		collect(node)
		go wire.Write(node, &wire.Greeting{})
		wire.NewReader(peer).Read()

		ask := &wire.Request{Asks: []wire.Ask{{Chunks: manifest.ChunkRange(0, 1)}}}
		wire.Write(peer, ask)
		began := time.Now()
		trickle := make([]byte, 10)
		io.ReadFull(peer, trickle)
		if time.Since(began) != 10*time.Second {
			t.Errorf("ten bytes took %v", time.Since(began))
		}

		heard := collect(io.MultiReader(bytes.NewReader(trickle), peer))
		wire.Write(node, ask)
		if got, want := heard(), []wire.Message{&wire.Wish{}, ask}; !reflect.DeepEqual(got, want) {
			t.Errorf("the peer heard %+v, want %+v", got, want)
		}
	})
}
