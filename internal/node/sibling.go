package node

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
)

// SavedCatalog returns the signed catalogue of a swarm that the volunteer in dir has saved, or nil if there is none. It
// has not been verified.
func SavedCatalog(dir string, root catalog.Key) []byte {
	envelope, _ := os.ReadFile(metadata.CatalogPath(libraryOf(dir, root)))
	return envelope
}

// SaveTheftNotice has the volunteer in dir take a notice of a theft before its next chat, if it has been in that swarm.
func SaveTheftNotice(dir string, root catalog.Key, notice []byte) {
	metadata.SaveTheftNotice(libraryOf(dir, root), root, notice)
}

func libraryOf(dir string, root catalog.Key) string {
	return filepath.Join(swarmdir.Find(dir, root), swarmdir.Library)
}

// shareCatalogWithSibling makes a machine's donor and chatter one node as far as the catalogue goes: whatever one has
// heard, so has the other. Errors are ignored, because a catalogue that is refused or cannot be saved comes again from a
// tracker.
func (n *Node) shareCatalogWithSibling() {
	if n.cfg.SiblingDir != "" {
		root := n.cfg.Invite.Root
		_, _ = n.metadata.Offer(SavedCatalog(n.cfg.SiblingDir, root))
		n.metadata.OfferTheftNotice(metadata.SavedTheftNotice(libraryOf(n.cfg.SiblingDir, root), root))
	}
	if n.cfg.Sibling == nil {
		if n.cfg.SiblingDir != "" {
			n.tasks.Go(n.tellStoppedSibling)
		}
		return
	}
	sibling := n.cfg.Sibling.metadata
	_, _ = n.metadata.Offer(sibling.Envelope())
	pass := func(from, to *metadata.Store) {
		for c := range from.Watch(n.ctx) {
			if c.Version > to.Catalog().Version {
				_, _ = to.Offer(from.Envelope())
			}
			to.OfferTheftNotice(from.TheftNotice())
		}
	}
	n.tasks.Go(func() { pass(sibling, n.metadata) })
	n.tasks.Go(func() { pass(n.metadata, sibling) })
}

// tellStoppedSibling saves what the node hears in its sibling's library, until the node stops, so that the news outlives a donor's
// folder. It leaves the catalogue of a sibling that is running alone, since two writers would delete each other's temporary files.
func (n *Node) tellStoppedSibling() {
	dir := n.cfg.SiblingDir
	root := n.cfg.Invite.Root
	for range n.metadata.Watch(n.ctx) {
		envelope := n.metadata.Envelope()
		if differs := envelope != nil && !bytes.Equal(envelope, SavedCatalog(dir, root)); differs && !InUse(dir) {
			if library := swarmdir.Open(dir, root); library != nil && library.Catalog().Version < n.metadata.Catalog().Version {
				_, _ = library.Offer(envelope)
			}
		}
		if notice := n.metadata.TheftNotice(); notice != nil {
			SaveTheftNotice(dir, root, notice)
		}
	}
}
