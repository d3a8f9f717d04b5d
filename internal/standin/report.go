package standin

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// reportEvery is how often a node tells its stand-ins about the slices that it has gained or lost.
	reportEvery = 500 * time.Millisecond
	// maxReportedIndexes is the most slices in one list of a Report, which
	// keeps the message well within maxMemberFieldBytes.
	maxReportedIndexes = wire.MaxWhole
)

// Used tells the trackers that this node's engine has used some slices, and a seed if that is standing in.
func (c *Client) Used(refs ...manifest.Ref) { c.cfg.Trackers.Used(refs...) }

// noteChange queues a slice that has been stored or dropped, to be reported to every stand-in that the node is
// connected to.
func (c *Client) noteChange(e store.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		for _, ref := range c.cfg.Metadata.Refs(e.Hash) {
			l.changed[ref] = true
		}
	}
}

// A reporter tells one stand-in what this node holds and uses.
type reporter struct {
	*link
	// attach is the last Attach message that was sent.
	attach wire.Attach
	// offered is the version of the last catalogue that was sent to the stand-in.
	offered uint64
	// reported lists the models for which the stand-in has been sent all that this node holds.
	reported []manifest.ModelID
	// usedSent is how many entries of the list of slices that the engine has used (trackerclient.Client.UsedSoFar) have been sent to the
	// stand-in.
	usedSent int
}

func (r *reporter) run() {
	for pinged := time.Now(); ctxtime.Sleep(r.ctx, reportEvery); {
		news := r.news()
		messages := append(r.attachment(), r.newerCatalog()...)
		var vitals wire.Vitals
		vitals.UpBytesPerS, vitals.Load = r.client.cfg.Load()
		for _, n := range news {
			messages = append(messages, &wire.Report{Vitals: vitals, News: []wire.News{n}})
		}
		if time.Since(pinged) >= wire.Heartbeat {
			pinged = time.Now()
			messages = append(messages, &wire.Report{Vitals: vitals, Ping: true})
		}
		if len(messages) > 0 {
			r.stream.write(messages...)
		}
	}
}

// attachment returns an Attach message if its content has changed since the last one was sent, and otherwise nothing.
func (r *reporter) attachment() []wire.Message {
	cfg := r.client.cfg
	self := cfg.Host.Self()
	attach := wire.Attach{Role: self.Role, Reach: self.Reach, Port: cfg.Host.PublicPort(), CatalogVersion: cfg.Metadata.Catalog().Version}
	if attach == r.attach {
		return nil
	}
	r.attach = attach
	return []wire.Message{&attach}
}

// newerCatalog returns the node's catalogue if the stand-in's is older, as a seed's is after a restore from a backup.
func (r *reporter) newerCatalog() []wire.Message {
	c := r.client
	c.mu.Lock()
	attached := r.attached
	theirs := r.state.CatalogVersion
	c.mu.Unlock()
	version := c.cfg.Metadata.Catalog().Version
	envelope := c.cfg.Metadata.Envelope()
	needsIt := attached && version > max(theirs, r.offered)
	if !needsIt || len(envelope) > maxOfferedBytes {
		return nil
	}
	r.offered = version
	return []wire.Message{&wire.Catalog{Envelope: envelope}}
}

// news returns the changes to this node's slices that it has not yet reported to the peer which is standing in for the
// trackers. They are split into pieces that each fit in a Report.
func (r *reporter) news() (pieces []wire.News) {
	c := r.client
	c.mu.Lock()
	indexed := r.state.Models
	changed := r.changed
	r.changed = make(map[manifest.Ref]bool)
	c.mu.Unlock()
	if c.cfg.Private {
		return nil
	}

	used := c.cfg.Trackers.UsedSoFar()
	var reported []manifest.ModelID
	for _, m := range c.cfg.Metadata.Models() {
		if !slices.Contains(indexed, m.ID()) {
			continue
		}
		reported = append(reported, m.ID())
		var news wire.News
		if slices.Contains(r.reported, m.ID()) {
			news = r.changes(m, changed)
			news.Used = indexesOf(m, used[r.usedSent:])
		} else {
			news = r.holdings(m)
			news.Used = indexesOf(m, used)
		}
		if !r.seed {
			// Only a seed is asked which slices are popular, so a donor is not told what this node uses.
			news.Used = nil
		}
		pieces = append(pieces, split(news)...)
	}
	r.reported = reported
	r.usedSent = len(used)
	return pieces
}

func (r *reporter) holdings(m *manifest.Manifest) wire.News {
	news := wire.News{Model: m.ID()}
	for i := range m.Len() {
		if store.DurableAs(r.client.cfg.Holdings, m.Slice(i)) {
			news.Held = append(news.Held, uint32(i))
		}
	}
	return news
}

func (r *reporter) changes(m *manifest.Manifest, changed map[manifest.Ref]bool) wire.News {
	news := wire.News{Model: m.ID()}
	for ref := range changed {
		switch {
		case ref.Model != m.ID():
		case store.DurableAs(r.client.cfg.Holdings, m.Slice(int(ref.Index))):
			news.Held = append(news.Held, ref.Index)
		default:
			news.Dropped = append(news.Dropped, ref.Index)
		}
	}
	return news
}

func indexesOf(m *manifest.Manifest, refs []manifest.Ref) (indexes []uint32) {
	for _, ref := range refs {
		if ref.Model == m.ID() {
			indexes = append(indexes, ref.Index)
		}
	}
	return indexes
}

// split cuts the lists of slices that are to be reported into pieces, each of which has one short list.
func split(news wire.News) (pieces []wire.News) {
	for held := range slices.Chunk(news.Held, maxReportedIndexes) {
		pieces = append(pieces, wire.News{Model: news.Model, Held: held})
	}
	for dropped := range slices.Chunk(news.Dropped, maxReportedIndexes) {
		pieces = append(pieces, wire.News{Model: news.Model, Dropped: dropped})
	}
	for used := range slices.Chunk(news.Used, maxReportedIndexes) {
		pieces = append(pieces, wire.News{Model: news.Model, Used: used})
	}
	return pieces
}
