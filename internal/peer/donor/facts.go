package donor

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// manifestPatience is how long a listed model's manifest counts as being on its way.
const manifestPatience = 15 * time.Second

// A missingSince says when the donor began to wait for the manifests that one version of the catalogue lists.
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

// situation returns what the donor knows now of its swarm and of its owner's wishes.
func (d *Donor) situation() *retain.Donor {
	meta := d.cfg.Metadata
	f := &retain.Donor{Catalog: meta.Catalog(), Self: d.cfg.Host.Self().ID}
	f.Ticket = f.Catalog.Credential(f.Self, meta.Ticket())
	f.HasManifests = len(meta.Missing()) == 0
	f.Current = d.cfg.Trackers.Current()
	f.Corroborated = d.cfg.Trackers.Corroborated()
	f.WasCertain = f.Catalog.Version > 0 && d.sweptVersion.Load() == f.Catalog.Version
	if since := d.missing.Load(); since != nil {
		f.GaveUpOnManifests = since.version == f.Catalog.Version && time.Since(since.at) >= manifestPatience
	}
	if v := d.vacancy.Load(); v != nil {
		f.Leaving = true
		f.DeleteReplaced = v.DeleteReplaced
	}
	return f
}

// about returns what the donor knows of a slice.
func (d *Donor) about(hash manifest.Hash) retain.Slice {
	meta := d.cfg.Metadata
	s := retain.Slice{
		Hash:         hash,
		Listed:       len(meta.Refs(hash)) > 0,
		Mirrored:     d.cfg.Mirrors != nil && d.cfg.Mirrors(hash),
		OfOtherSwarm: d.ofOtherSwarm(hash),
		HandedOn:     d.HandedOn(hash),
		Damaged:      !d.cfg.Store.Has(hash),
	}
	s.Staged = s.Listed && meta.OnlyStaged(hash)
	if d.cfg.Store.Imports.Linked(hash) { // The donor may still have a damaged file of its own to get rid of.
		s.Damaged = d.cfg.Store.Quarantine.Has(hash)
		s.Imported = !s.Damaged
	}
	if v := d.vacancy.Load(); v != nil {
		s.NeededElsewhere = v.StillNeeded(hash)
	}
	for _, r := range meta.Retired() {
		switch {
		case !r.Contains(hash):
		case meta.HasSuccessor(r):
			s.Replaced = true
			s.SuccessorUnknown = s.SuccessorUnknown || slices.ContainsFunc(meta.Missing(), func(m catalog.Model) bool { return m.Name == r.Name() })
		default:
			s.Withdrawn = true
		}
	}
	return s
}

// moment implements retain.Moment.
func (d *Donor) moment() (time.Time, catalog.Stamp) {
	return time.Now(), d.cfg.Metadata.Catalog().Stamp()
}

func (d *Donor) ofOtherSwarm(hash manifest.Hash) bool {
	return d.cfg.OfOtherSwarm != nil && d.cfg.OfOtherSwarm(hash)
}

// count returns how many of the donor's slices, sound or damaged, match.
func (d *Donor) count(matches func(retain.Slice) bool) (n int) {
	for hash := range d.cfg.Store.AllWithQuarantined {
		if slice := d.about(hash); !slice.Imported && matches(slice) {
			n++
		}
	}
	return n
}
