package node

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// borrowing is a pager that first looks in another store on the same machine. It copies what it finds,
// because a donor may be asked to drop a slice while an engine is using it.
type borrowing struct {
	engine.Cache
	manifest *manifest.Manifest
	from, to *store.Store
}

func (b borrowing) Acquire(ctx context.Context, indexes []int) (release func(), err error) {
	defer b.to.Pin(hashesOf(b.manifest, indexes)...)()
	var data []byte
	for _, i := range indexes {
		slice := b.manifest.Slice(i)
		if b.to.Has(slice.Hash) || !b.from.Has(slice.Hash) {
			continue
		}
		data, err = b.from.Read(slice, data)
		if err == nil {
			_ = b.to.Add(slice, data) // whatever is still missing, the pager fetches or explains
		}
	}
	return b.Cache.Acquire(ctx, indexes)
}
