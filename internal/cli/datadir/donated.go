package datadir

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A DonatedModel says how much of one version of a model lies in a donor's own files.
type DonatedModel struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Slices  int    `json:"slices"`
	Bytes   int64  `json:"bytes"`
}

// DonatedModels returns the versions of one swarm's models of which the folder's donor has slices. The donor need not be running.
func (d Dir) DonatedModels(root catalog.Key) []DonatedModel {
	// The error is ignored, since a folder that was never a donor's has no donated slices.
	files, _ := store.Survey(d.slices(wire.Donor))
	files = slices.DeleteFunc(files, func(f store.File) bool { return !f.Final })
	donated := []DonatedModel{}
	for _, m := range swarmdir.Manifests(d.Node(wire.Donor), root) {
		if share := shareOf(m, files); share.Slices > 0 {
			donated = append(donated, share)
		}
	}
	return donated
}

func shareOf(m *manifest.Manifest, files []store.File) DonatedModel {
	share := DonatedModel{Name: m.Name(), Version: inventory.VersionOf(m.Hash())}
	for _, f := range files {
		if m.Contains(f.Slice.Hash) {
			share.Slices++
			share.Bytes += int64(f.Slice.Bytes)
		}
	}
	return share
}
