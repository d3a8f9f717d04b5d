package node

import (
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
	sibling := n.cfg.siblingMetadata()
	if sibling == nil {
		return
	}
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
