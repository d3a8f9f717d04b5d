package donor

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
)

// A listed model whose manifest the donor lacks may share slices with a retired one. So no retired slice makes way while such a
// manifest is likely to be on its way. But nobody may have it, if the seed has been down since the model was published. After
// manifestPatience the retired slices therefore make way again, though only on a witness's word, and not those of a version
// that this very model has replaced. A replacement is announced only once a seed has it.
const manifestPatience = 15 * time.Second

// A missingSince says when the donor first found that it lacked a manifest that one version of the catalogue lists.
type missingSince struct {
	version uint64
	at      time.Time
}

// noteMissing starts the wait for the missing manifests of a catalogue, unless it has begun.
func (d *Donor) noteMissing(version uint64) {
	if known := d.missing.Load(); known == nil || known.version != version {
		d.missing.Store(&missingSince{version, time.Now()})
	}
}

// awaitsManifest reports whether a listed manifest is missing, and may still be expected soon.
func (d *Donor) awaitsManifest() bool {
	since := d.missing.Load()
	overdue := since != nil && since.version == d.cfg.Metadata.Catalog().Version && time.Since(since.at) >= manifestPatience
	return !overdue && len(d.cfg.Metadata.Missing()) > 0
}

// mayBeInMissingVersion reports whether a slice is of a version that has been replaced by one whose manifest is missing.
func (d *Donor) mayBeInMissingVersion(hash manifest.Hash) bool {
	meta := d.cfg.Metadata
	return slices.ContainsFunc(meta.Missing(), func(entry catalog.Model) bool {
		return slices.ContainsFunc(meta.Retired(), func(r metadata.Retired) bool {
			return r.Name() == entry.Name && meta.HasSuccessor(r) && r.Contains(hash)
		})
	})
}
