//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"slices"
	"sync"
)

const (
	stagingBytes = 64 << 20
	// overreadBytes is how far past the end of a matrix a GPU kernel may read. The kernel
	// multiplies those bytes by zero, so they can be anything except a NaN.
	overreadBytes = 512
	// copiers is how many threads fill the staging buffer. Several are needed because one copies
	// more slowly than the bus to the GPU.
	copiers = 4
)

// A streamer copies experts from RAM to the GPU, for the length of one multiplication.
//
// For a large batch that is faster than computing on the CPU, so llama.cpp copies the picked
// matrices of a stack into a scratch tensor on the GPU. But it would copy them one at a time, and
// from a tensor that is unreadable. The streamer intercepts those copies and only records them. It
// does the copying itself when the gate reaches the multiplication, after loading all the missing
// experts with a single request.
type streamer struct {
	*experts
	gpu *device
	// upload is the backend's original function for copying to the GPU, which intercept replaces.
	upload func(_ *backend, to *tensor, from uintptr, offset, size int64)
	// awaited maps each scratch tensor on the GPU to the stack whose experts have yet to be copied
	// into it.
	awaited map[*tensor]*stack
	// staging is a buffer in page-locked RAM, which the GPU can read directly.
	staging []byte
}

// intercept replaces the backend's function for copying to the GPU. It postpones copies of experts,
// and passes on all others.
func (st *streamer) intercept(b *backend, to *tensor, from uintptr, offset, size int64) uintptr {
	if s := st.byAddress[from-uintptr(offset)]; s != nil {
		st.awaited[to] = s
	} else {
		st.upload(b, to, from, offset, size)
	}
	return 0
}

func (st *streamer) awaits(scratch *tensor) bool { return st.awaited[scratch] != nil }

func (st *streamer) awaitsAny() bool { return len(st.awaited) > 0 }

func (st *streamer) reset() { clear(st.awaited) }

// fill copies the picked experts' matrices into a scratch tensor on the GPU, making the copy that
// intercept postponed.
func (st *streamer) fill(b *backend, scratch, picks *tensor) error {
	s := st.awaited[scratch]
	delete(st.awaited, scratch)
	wanted, err := st.loadPicked(routing{s.layer, picks}, func() {})
	if err != nil {
		return err
	}
	each := s.matrixBytes() + overreadBytes
	if int64(len(st.staging)) < each {
		st.staging = st.lib.pinnedBytes(st.gpu, max(each, stagingBytes))
		if st.staging == nil {
			return st.lib.failure("allocate memory for the GPU")
		}
	}
	for group := range slices.Chunk(wanted, len(st.staging)/int(each)) {
		st.send(b, s, scratch, group)
	}
	return nil
}

// send copies one stack's matrices for a group of experts to the GPU. The group must fit in the
// staging buffer. Experts with consecutive numbers are copied in one transfer.
func (st *streamer) send(b *backend, s *stack, scratch *tensor, group []int) {
	type run struct{ staged, offset, size int64 }
	var (
		runs   []run
		places = make([][]byte, len(group))
		staged int64
		size   = s.matrixBytes()
	)
	for i, slice := range group {
		if i == 0 || slice != group[i-1]+1 {
			runs = append(runs, run{staged: staged, offset: int64(slice-s.first) * size})
		}
		last := &runs[len(runs)-1]
		places[i] = st.staging[staged:][:size]
		staged += size
		last.size += size
		if i == len(group)-1 || group[i+1] != slice+1 {
			padding := min(overreadBytes, size, scratch.dims[2]*size-last.offset-last.size)
			clear(st.staging[staged:][:padding])
			staged += padding
			last.size += padding
		}
	}

	var copying sync.WaitGroup
	for worker := range copiers {
		copying.Go(func() {
			for i := worker; i < len(group); i += copiers {
				copy(places[i], s.matrix(st.arena.place(group[i])))
			}
		})
	}
	copying.Wait()
	for _, r := range runs {
		st.upload(b, scratch, addressOf(st.staging[r.staged:]), r.offset, r.size)
	}
	st.lib.synchronize(b)
}
