//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// residents tracks the experts that the plan puts on the GPU. Each is uploaded into llama.cpp's own
// tensors when it is first picked, and is never evicted.
type residents struct {
	lib    *library
	layout *manifest.Layout
	fetch  fetcher
	// stacks holds each layer's tensors of experts on the GPU.
	stacks map[int][]*stack

	buffers sync.Pool
	// mu serializes uploads, because a backend takes one at a time.
	mu sync.Mutex
	// present says, for each slice, whether it has been uploaded to the GPU.
	present []bool
	// counts holds, for each layer, the number of its experts that have been uploaded.
	counts  map[int]int
	uploads int
}

func newResidents(l *library, layout *manifest.Layout, fetch fetcher) *residents {
	return &residents{
		lib: l, layout: layout, fetch: fetch, stacks: make(map[int][]*stack),
		present: make([]bool, layout.Len()), counts: make(map[int]int),
	}
}

// register adds a stack of experts on the GPU, and fills it with zeros. If an optimistic pass
// computed with uninitialized memory, it could get NaNs, which would make a later router pick an
// expert that does not exist.
func (r *residents) register(s *stack) {
	r.lib.tensorFill(s.tensor, 0, 0, r.lib.tensorBytes(s.tensor))
	r.stacks[s.layer] = append(r.stacks[s.layer], s)
}

func (r *residents) complete(layer int) bool { return r.counts[layer] == r.layout.Experts() }

// allComplete reports whether every expert that the plan puts on the GPU has been uploaded.
func (r *residents) allComplete() bool { return r.uploads == len(r.stacks)*r.layout.Experts() }

func (r *residents) missing(slices []int) (missing []int) {
	for _, slice := range slices {
		if !r.present[slice] {
			missing = append(missing, slice)
		}
	}
	return missing
}

// ensure fetches and uploads any of the given experts that are not on the GPU yet.
func (r *residents) ensure(slices []int) error {
	if missing := r.missing(slices); missing != nil {
		return r.fetch(missing, r.upload)
	}
	return nil
}

// completeLayers uploads all the experts of the given layers. It skips layers whose experts the
// plan keeps in RAM.
func (r *residents) completeLayers(layers []int) error {
	for _, layer := range layers {
		if r.stacks[layer] == nil || r.complete(layer) {
			continue
		}
		if err := r.ensure(r.slicesOf(layer)); err != nil {
			return err
		}
	}
	return nil
}

// inCompleteLayers returns the experts of every layer whose experts are all on the GPU.
func (r *residents) inCompleteLayers() (all []int) {
	for layer := range r.layout.Layers() {
		if r.complete(layer) {
			all = append(all, r.slicesOf(layer)...)
		}
	}
	return all
}

func (r *residents) slicesOf(layer int) []int {
	all := make([]int, r.layout.Experts())
	for n := range all {
		all[n] = r.stacks[layer][0].first + n
	}
	return all
}

// download copies an uploaded expert back from the GPU, and returns its slice's bytes.
func (r *residents) download(slice int) []byte {
	data := make([]byte, r.layout.SliceBytes(slice))
	for _, s := range r.stacks[r.layout.Layer(slice)] {
		r.lib.tensorGet(s.tensor, &s.matrix(data)[0], int64(slice-s.first)*s.matrixBytes(), s.matrixBytes())
	}
	return data
}

func (r *residents) upload(slice int, read reader) error {
	size := r.layout.SliceBytes(slice)
	layer := r.layout.Layer(slice)
	buf, _ := r.buffers.Get().(*[]byte)
	if buf == nil || len(*buf) < size {
		buf = new(make([]byte, size))
	}
	defer r.buffers.Put(buf)
	if err := read((*buf)[:size]); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.stacks[layer] {
		r.lib.tensorSet(s.tensor, &s.matrix(*buf)[0], int64(slice-s.first)*s.matrixBytes(), s.matrixBytes())
	}
	r.present[slice] = true
	r.counts[layer]++
	r.uploads++
	return nil
}
