package sim

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// disk simulates a node's store. It records which slices are held, but not their bytes.
type disk struct {
	// files holds the state of every slice, indexed by model and then by slice.
	files     [][]file
	capBytes  int64
	usedBytes int64
	// oldest lists the complete slices on the disk, the oldest first.
	oldest []manifest.Ref
	// losses counts the times that a complete slice was removed or has rotted.
	losses int
	// uses counts the times that a slice was finished, or asked for by the engine.
	uses uint32
}

// file is one slice on a disk.
type file struct {
	whole  bool
	rotten bool
	// lastUse is what disk.uses was at the slice's last use.
	lastUse uint32
	// part holds the chunks received so far. It is nil unless the slice is partly downloaded.
	part *part
}

// isOpen reports whether the slice is being downloaded, and has room reserved.
func (f *file) isOpen() bool { return f.part != nil && f.part.reservedBytes > 0 }

// part is an unfinished slice.
type part struct {
	chunks manifest.ChunkSet
	// reservedBytes is the disk space set aside for the whole slice. It becomes zero when the download is abandoned.
	reservedBytes int64
}

func newDisk(h *host) *disk {
	d := &disk{capBytes: math.MaxInt64}
	if h.DiskBytes > 0 {
		d.capBytes = int64(float64(h.DiskBytes) * h.w.plan.Scenario.Scale)
	}
	for _, m := range h.w.models {
		d.files = append(d.files, slices.Repeat([]file{{whole: h.Role == scenario.Seed}}, m.Len()))
	}
	return d
}

func (d *disk) file(ref manifest.Ref) *file { return &d.files[ref.Model][ref.Index] }
func (d *disk) has(ref manifest.Ref) bool   { return d.file(ref).whole }
func (d *disk) freeBytes() int64            { return d.capBytes - d.usedBytes }

// chunks returns what there is of an unfinished slice.
func (d *disk) chunks(ref manifest.Ref) (chunks manifest.ChunkSet) {
	if p := d.file(ref).part; p != nil {
		return p.chunks
	}
	return chunks
}

// begin reserves room for a slice, and reports whether there was any.
func (d *disk) begin(ref manifest.Ref, bytes int) bool {
	f := d.file(ref)
	if f.whole || f.isOpen() {
		return true
	}
	if d.freeBytes() < int64(bytes) {
		return false
	}
	f.part = cmp.Or(f.part, &part{})
	f.part.reservedBytes = int64(bytes)
	d.usedBytes += int64(bytes)
	return true
}

// abandon gives up the room of a slice, if it is unfinished.
func (d *disk) abandon(f *file) {
	if f.part != nil {
		d.usedBytes -= f.part.reservedBytes
		f.part.reservedBytes = 0
	}
}

// reopen abandons what the last process left unfinished.
func (d *disk) reopen() {
	for _, files := range d.files {
		for i := range files {
			d.abandon(&files[i])
		}
	}
}

// finish marks as complete a slice for which begin has reserved room.
func (d *disk) finish(ref manifest.Ref) {
	*d.file(ref) = file{whole: true}
	d.oldest = append(d.oldest, ref)
	d.touch(ref)
}

// touch notes a use of a slice.
func (d *disk) touch(ref manifest.Ref) {
	d.uses++
	d.file(ref).lastUse = d.uses
}

// leastRecentlyUsed returns the complete slice that a chatter would evict first, if any may go.
func (d *disk) leastRecentlyUsed(pinned func(manifest.Ref) bool) (first manifest.Ref, found bool) {
	for _, ref := range d.oldest {
		if (!found || d.file(ref).lastUse < d.file(first).lastUse) && !pinned(ref) {
			first = ref
			found = true
		}
	}
	return first, found
}

// remove deletes a whole slice.
func (d *disk) remove(ref manifest.Ref, bytes int) {
	*d.file(ref) = file{}
	d.usedBytes -= int64(bytes)
	d.losses++
	d.oldest = slices.DeleteFunc(d.oldest, func(r manifest.Ref) bool { return r == ref })
}

// clone copies a disk that has no unfinished slices.
func (d *disk) clone() *disk {
	c := &disk{capBytes: d.capBytes, usedBytes: d.usedBytes, uses: d.uses, oldest: slices.Clone(d.oldest)}
	for _, files := range d.files {
		c.files = append(c.files, slices.Clone(files))
	}
	return c
}
