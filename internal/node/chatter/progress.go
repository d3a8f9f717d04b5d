package chatter

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

// Progress says what a chatter is waiting for, added up over all its chats and pulls.
type Progress struct {
	// Slices is the number of slices that the chatter is waiting for.
	Slices int
	// Bytes is how much of the awaited slices has yet to arrive.
	Bytes int64
	// Peers is the number of sources that the chatter is waiting for data from.
	Peers int
	// ReceivedBytes is how much of the weights the chatter has downloaded since it started.
	ReceivedBytes int64
	// Filling means that the chatter is also fetching the rest of a model, whenever its downlink is idle.
	Filling bool
	// Saving means that a pull or an import is waiting for the disk.
	Saving bool
	// WebWaitS is how much longer the web server of an awaited slice has asked to be left alone, or zero.
	WebWaitS float64
	// FirstToken estimates the wait of a chat that needs weights before it can begin its reply. It is nil if no chat
	// does.
	FirstToken *estimate.FirstToken
	// ShutOut is the reason why the trackers refuse this chatter, or is empty if they accept it.
	ShutOut string
	// NoTracker means that no tracker answers.
	NoTracker bool
	// Unconfirmed means that no tracker has confirmed that the chatter's catalogue is the newest.
	Unconfirmed bool
	// HasWithdrawn means that the catalogue tells of a withdrawn model, whose name the chatter may not know.
	HasWithdrawn bool
}

// Progress says what the chatter is waiting for. It never fails, but takes a context and returns an error so that a
// client of another process's chatter can have the same method.
func (c *Chatter) Progress(context.Context) (Progress, error) {
	stats := c.cfg.Exchange.Stats()
	progress := Progress{
		Slices:        stats.AwaitedSlices + int(c.fetcher.pulling.slices.Load()),
		Bytes:         stats.AwaitedBytes + c.fetcher.pulling.bytes.Load(),
		Peers:         stats.Sources,
		ReceivedBytes: stats.ReceivedBytes,
		Filling:       c.filler.Filling(),
		Saving:        c.fetcher.saving.Load() > 0,
		WebWaitS:      stats.WebWait.Seconds(),
		FirstToken:    c.FirstToken(),
		NoTracker:     !c.cfg.Trackers.InTouch(),
		Unconfirmed:   !c.cfg.Trackers.Fresh(),
		HasWithdrawn:  c.cfg.Metadata.Catalog().HasWithdrawn,
	}
	if refusal := c.cfg.Trackers.ShutOut(); refusal != nil {
		progress.ShutOut = refusal.Error()
	}
	return progress, nil
}
