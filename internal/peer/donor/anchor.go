package donor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrUnanchored tells an owner why some slices are still on the disk.
var ErrUnanchored = errors.New("no other copy of them was proved by the swarm's seed, the model's web server or a donor that the operator trusts")

var errUntrusted = errors.New("the other donor's copy does not count, because the operator has not said to trust that donor")

// An anchor is somebody to ask for the proof that a deletion needs (grounds.go). Only its answer shows whether a donor is one.
type anchor struct {
	// peer is a seed or a donor, unless url is set.
	peer wire.Peer
	// url is where a web server has the files of model.
	url   string
	model *manifest.Manifest
}

// An anchorID tells anchors apart.
type anchorID struct {
	peer  wire.PeerID
	model *manifest.Manifest
}

func (a anchor) id() anchorID { return anchorID{a.peer.ID, a.model} }

func (a anchor) onWeb() bool { return a.url != "" }

func (a anchor) String() string {
	if a.onWeb() {
		return a.url
	}
	return a.peer.ID.String()
}

func (d *Donor) isSeed(id wire.PeerID) bool {
	return slices.Contains(d.cfg.Metadata.Catalog().Seeds, id)
}

// anchorsOf returns those of a slice's holders that may be anchors, and then its web origins, which cost a download.
func (d *Donor) anchorsOf(hash manifest.Hash, holders []wire.Source) (anchors []anchor) {
	meta := d.cfg.Metadata
	signed := meta.Catalog()
	for _, h := range holders {
		if signed.Evicts() || d.isSeed(h.ID) {
			anchors = append(anchors, anchor{peer: h.Peer})
		}
	}
	if d.cfg.Web == nil {
		return anchors
	}
	for _, entry := range signed.Models {
		if m, ok := meta.Model(entry.ID()); ok && entry.URL != "" && m.Contains(hash) {
			anchors = append(anchors, anchor{url: entry.URL, model: m})
		}
	}
	for _, r := range meta.Retired() {
		if r.URL != "" && r.Contains(hash) && !meta.Disowned(r.Hash()) {
			anchors = append(anchors, anchor{url: r.URL, model: r.Manifest})
		}
	}
	return slices.DeleteFunc(anchors, func(a anchor) bool { return a.onWeb() && !d.webRests.over(a.url, hash) })
}

// askAnchor has an anchor prove some slices, at most wire.MaxHashedSpots, and calls proved for each that it does, until that returns
// false. A peer has patience for each slice. The donor is no witness for those slices meanwhile (witness.go).
func (d *Donor) askAnchor(ctx context.Context, a anchor, samples []audit.Sample, patience time.Duration,
	proved func(manifest.Hash, audit.Testimony) (more bool),
) error {
	var hashes []manifest.Hash
	for _, s := range samples {
		hashes = append(hashes, s.Slice.Hash)
	}
	defer d.cfg.Trackers.Deleting(hashes...)()
	if a.onWeb() {
		return d.askWeb(ctx, a, hashes, proved)
	}
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	testimony, err := d.examineWitness(ctx, audit.Claim{Peer: a.peer, Samples: samples, Keeper: !d.isSeed(a.peer.ID), Patience: patience})
	if len(testimony.Proved) > 0 && !anyFromAnchor(d.cfg.Metadata.Catalog(), testimony) {
		return errUntrusted
	}
	for _, s := range testimony.Proved {
		if !proved(s.Slice.Hash, testimony) {
			break
		}
	}
	return err
}

// findAnchorsProof asks the anchors of one slice in turn, and returns the first proof.
func (d *Donor) findAnchorsProof(ctx context.Context, sample audit.Sample) (proof audit.Testimony, found bool) {
	var holders []wire.Source
	if d.cfg.Trackers.Led() {
		lookup, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		lists, _ := d.cfg.Trackers.Holders(lookup, []manifest.Ref{sample.Ref}) // If no tracker answers, only a web origin is asked.
		holders = slices.Concat(lists...)
	} else {
		holders = slices.DeleteFunc(d.cfg.Trackers.Remembered(), func(s wire.Source) bool { return !d.isSeed(s.ID) })
	}
	for _, a := range d.anchorsOf(sample.Slice.Hash, holders) {
		// An anchor that fails is passed over.
		_ = d.askAnchor(ctx, a, []audit.Sample{sample}, witnessTimeout, func(_ manifest.Hash, t audit.Testimony) bool {
			proof = t
			found = true
			return false
		})
		if found {
			break
		}
	}
	return proof, found
}

// onAnchorsProof is for the deletion of a file that the store does not count as a whole slice. If an anchor proves the slice, it calls
// remove, which must call safe just before it deletes the file.
func (d *Donor) onAnchorsProof(ctx context.Context, hash manifest.Hash, remove func(safe func() bool) bool) (removed bool) {
	for _, m := range d.cfg.Metadata.All() {
		refs := m.Refs(hash)
		if len(refs) == 0 {
			continue
		}
		defer d.cfg.Trackers.Deleting(hash)()
		proof, found := d.findAnchorsProof(ctx, audit.Sample{Ref: refs[0], Slice: m.Slice(int(refs[0].Index))})
		g := grounds{proofs: []audit.Testimony{proof}}
		return found && remove(func() bool { return g.suffice(hash, d.cfg.Metadata.Catalog()) })
	}
	return false
}
