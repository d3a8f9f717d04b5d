package donor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrUnanchored tells an owner why some slices are still on the disk.
var ErrUnanchored = errors.New("no other copy of them was proved by the swarm's seed, the model's web server or a donor that the operator trusts")

var errUntrusted = errors.New("the other donor's copy does not count, because the operator has not said to trust that donor")

func (d *Donor) isSeed(id wire.PeerID) bool {
	return slices.Contains(d.cfg.Metadata.Catalog().Seeds, id)
}

// rememberedSeeds returns the seeds that trackers have named, and any others whose addresses the catalogue or the invite gives.
// An invite may name a seed that the catalogue does not, which would pass for a donor.
func (d *Donor) rememberedSeeds() []wire.Source {
	seeds := slices.DeleteFunc(d.cfg.Trackers.Remembered(), func(s wire.Source) bool { return !d.isSeed(s.ID) })
	for _, seed := range d.cfg.Metadata.Seeds() {
		if d.isSeed(seed.ID) && !slices.ContainsFunc(seeds, func(s wire.Source) bool { return s.ID == seed.ID }) {
			seeds = append(seeds, wire.Source{Peer: seed, Whole: true})
		}
	}
	return seeds
}

// anchorsOf returns those of a slice's holders that may be anchors, and then its web origins, which cost a download.
func (d *Donor) anchorsOf(hash manifest.Hash, holders []wire.Source) (anchors []retain.Anchor) {
	signed := d.cfg.Metadata.Catalog()
	for _, h := range holders {
		if signed.Evicts() || d.isSeed(h.ID) {
			anchors = append(anchors, retain.Anchor{Peer: h.Peer, Relayed: !d.cfg.Host.Reaches(h.Peer)})
		}
	}
	rests := func(a retain.Anchor) bool { return !d.webRests.over(a.URL, hash) }
	return append(anchors, slices.DeleteFunc(d.webOriginsOf(hash), rests)...)
}

func (d *Donor) webOriginsOf(hash manifest.Hash) (anchors []retain.Anchor) {
	if d.cfg.Web == nil {
		return nil
	}
	meta := d.cfg.Metadata
	for _, entry := range meta.Catalog().All() {
		if m, ok := meta.Model(entry.ID()); ok && entry.URL != "" && m.Contains(hash) {
			anchors = append(anchors, retain.Anchor{URL: entry.URL, Model: m})
		}
	}
	for _, r := range meta.Retired() {
		if r.URL != "" && r.Contains(hash) && !meta.Disowned(r.Hash()) {
			anchors = append(anchors, retain.Anchor{URL: r.URL, Model: r.Manifest})
		}
	}
	return anchors
}

// askAnchor has an anchor prove some slices, at most wire.MaxHashedSpots, and calls proved for each that it does, until that returns
// false. A peer has patience for each slice. The donor is no witness for those slices meanwhile (witness.go).
func (d *Donor) askAnchor(ctx context.Context, e errand, patience time.Duration, proved func(retain.Proof) (more bool)) error {
	var hashes []manifest.Hash
	for _, s := range e.samples {
		hashes = append(hashes, s.Slice.Hash)
	}
	defer d.cfg.Trackers.Deleting(hashes...)()
	if e.OnWeb() {
		return d.askWeb(ctx, e.Anchor, hashes, proved)
	}
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	mustKeep := !d.isSeed(e.Peer.ID) && !e.anyDonor
	claim := audit.Claim{Peer: e.Peer, Samples: e.samples, Keeper: mustKeep, Patience: patience, StopAfter: e.stopAfter}
	testimony, err := d.examineWitness(ctx, claim)
	if answered := err == nil || len(testimony.Proved) > 0; answered && d.isSeed(e.Peer.ID) {
		d.way.withheld.hear(e.Peer.ID, true)
	}
	for _, proof := range testimony.Proofs() {
		if proof.Imported { // The witness may have files of its own for the other slices.
			continue
		}
		if !e.anyDonor && !retain.Anchored(d.cfg.Metadata.Catalog(), proof) {
			return errUntrusted
		}
		if !proved(proof) {
			break
		}
	}
	return err
}

// findAnchorsProof asks the anchors of one slice in turn, and returns the first proof, if there is any.
func (d *Donor) findAnchorsProof(ctx context.Context, sample audit.Sample) (proofs []retain.Proof) {
	var holders []wire.Source
	if d.cfg.Trackers.Led() {
		lookup, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		lists, _ := d.cfg.Trackers.Holders(lookup, []manifest.Ref{sample.Ref}) // If no tracker answers, only a web origin is asked.
		holders = slices.Concat(lists...)
	} else {
		holders = d.rememberedSeeds()
	}
	for _, a := range d.anchorsOf(sample.Slice.Hash, holders) {
		if proofs, _ = d.askForOne(ctx, a, sample); len(proofs) > 0 { // An anchor that fails is passed over.
			break
		}
	}
	return proofs
}

// askForOne returns an anchor's proof of one of some slices, if it gives any.
func (d *Donor) askForOne(ctx context.Context, a retain.Anchor, samples ...audit.Sample) (proofs []retain.Proof, err error) {
	err = d.askAnchor(ctx, errand{Anchor: a, samples: samples}, witnessTimeout, func(proof retain.Proof) bool {
		proofs = append(proofs, proof)
		return false
	})
	return proofs, err
}
