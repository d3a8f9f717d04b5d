package node

import (
	"context"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

// Progress says what a chatter is waiting for, over all its chats and pulls.
type Progress struct {
	Slices        int   // awaited
	Bytes         int64 // that those still lack
	Peers         int
	ReceivedBytes int64 // since the node started
	// Filling means that the rest of a model is being fetched too, whenever the downlink is idle.
	Filling bool
	// FirstToken is set while a chat that has had to wait for weights has not begun its reply.
	FirstToken *estimate.FirstToken
	ShutOut    string // see Node.ShutOut
}

// Progress never fails. It takes a context and returns an error so that another process can stand in for the node.
func (n *Node) Progress(context.Context) (Progress, error) {
	stats := n.Stats()
	return Progress{
		Slices:        stats.AwaitedSlices + int(n.pulling.slices.Load()),
		Bytes:         stats.AwaitedBytes + n.pulling.bytes.Load(),
		Peers:         stats.Sources,
		ReceivedBytes: stats.ReceivedBytes,
		Filling:       n.filler != nil && n.filler.Filling(),
		FirstToken:    n.FirstToken(),
		ShutOut:       n.ShutOut(),
	}, nil
}

// ShutOut says why the trackers will not have this node, or nothing if they will.
// Fetches carry on regardless, since peers or a web server may still answer.
func (n *Node) ShutOut() string {
	if refusal := n.trackers.ShutOut(); refusal != nil {
		return refusal.Error()
	}
	return ""
}

// backlog counts what pulls still want. The exchange counts only what chats do.
type backlog struct{ slices, bytes atomic.Int64 }

func (b *backlog) add(slices int, bytes int64) {
	b.slices.Add(int64(slices))
	b.bytes.Add(bytes)
}
