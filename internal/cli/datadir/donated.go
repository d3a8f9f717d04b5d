package datadir

import (
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// DonatedModels returns what the folder's donor has in its own files, and has sent, of one swarm's models. It need not be running.
func (d Dir) DonatedModels(root catalog.Key) []inventory.Donated {
	held := func(yield func(manifest.Slice) bool) {
		more := true
		_ = store.VisitFiles(d.slices(wire.Donor), func(f store.File) { // A folder that was never a donor's has no donated slices.
			more = more && (!f.Final || yield(f.Slice))
		})
	}
	sent := inventory.ReadSent(filepath.Join(swarmdir.Find(d.Node(wire.Donor), root), swarmdir.Sent))
	return inventory.DonatedOf(swarmdir.Manifests(d.Node(wire.Donor), root), held, sent)
}
