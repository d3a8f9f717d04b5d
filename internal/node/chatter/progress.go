package chatter

import (
	"context"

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
func (c *Chatter) Progress(context.Context) (Progress, error) {
	stats := c.cfg.Exchange.Stats()
	progress := Progress{
		Slices:        stats.AwaitedSlices + int(c.fetcher.pulling.slices.Load()),
		Bytes:         stats.AwaitedBytes + c.fetcher.pulling.bytes.Load(),
		Peers:         stats.Sources,
		ReceivedBytes: stats.ReceivedBytes,
		Filling:       c.filler.Filling(),
		FirstToken:    c.FirstToken(),
	}
	if refusal := c.cfg.Trackers.ShutOut(); refusal != nil {
		progress.ShutOut = refusal.Error()
	}
	return progress, nil
}
