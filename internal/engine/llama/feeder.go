package llama

import (
	"context"
	"io/fs"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A feeder supplies the slices that the child process asks for. The zero value is for a child that
// has loaded a whole file, and so never asks.
type feeder struct {
	weights engine.Cache
	layout  *manifest.Layout
	keeper  *keeper
	// reserve is nil unless conversations are saved.
	reserve Reserver
	// onAcquire is one request's callback, which is told of the slices that the engine
	// acquires. It may be nil.
	onAcquire func(slices []int)
	// onlyLocal means that the command is not worth a download, so it fails if a slice is not on the disk.
	onlyLocal bool
}

// acquire tells the request's OnAcquire of some slices, and then waits until they are on the disk.
func (f *feeder) acquire(ctx context.Context, slices []int) (release func(), err error) {
	if f.onlyLocal && !f.weights.Ready(slices) {
		return nil, fs.ErrNotExist
	}
	if f.onAcquire != nil {
		f.onAcquire(slices)
	}
	return f.weights.Acquire(ctx, slices)
}

// holdDense keeps the dense slices on disk during a chat. The child process reads them only once,
// but if the chat's experts evicted them, every restart would have to fetch them again.
func (f *feeder) holdDense(ctx context.Context) (release func(), err error) {
	if f.weights == nil {
		return func() {}, nil
	}
	return engine.Hold(engine.Groups(f.weights, f.layout.DenseSlices()), func(group []int) (func(), error) { return f.acquire(ctx, group) })
}

// localLayers returns the layers whose experts are all on the local disk.
func (f *feeder) localLayers() (layers []int) {
	if f.weights == nil {
		return nil
	}
	for first := f.layout.FirstExpert(); first < f.layout.Len(); first += f.layout.Experts() {
		all := make([]int, f.layout.Experts())
		for n := range all {
			all[n] = first + n
		}
		if f.weights.Ready(all) {
			layers = append(layers, f.layout.Layer(first))
		}
	}
	return layers
}

// fitsDisk reports whether the disk has room for the whole model.
func (f *feeder) fitsDisk() bool {
	if f.weights == nil {
		return false
	}
	var paged []int
	for slice := f.layout.Dense(); slice < f.layout.Len(); slice++ {
		paged = append(paged, slice)
	}
	return f.weights.Fits(paged)
}

// supply fetches the slices that the child process needs, and returns where they are on disk. If
// the disk cannot hold them all, it supplies only the first ones. They stay on disk until release
// is called, which can be done as soon as the child has copied them into its memory.
func (f *feeder) supply(ctx context.Context, need ipc.Need) (located []manifest.Location, release func(), err error) {
	// Pinning the slices and releasing them at once marks them as recently used, so that others are
	// evicted first.
	f.weights.Pin(need.Used)()
	for _, slice := range need.Unreadable {
		// Verify the files that the child could not read. That drops the damaged ones, and Acquire
		// then fetches them again.
		_ = f.weights.Verify(slice)
	}
	locating, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if need.Optional {
		if !f.weights.Ready(need.Slices) {
			return nil, func() {}, fs.ErrNotExist
		}
		giveUp() // Locate would wait for a file that it finds to be gone.
	}
	group, release, err := engine.AcquireFirst(f.weights, need.Slices, func(group []int) (func(), error) { return f.acquire(ctx, group) })
	if err != nil {
		return nil, func() {}, err
	}
	located = make([]manifest.Location, len(group))
	for n, slice := range group {
		// Record the file as checked, because the child verifies it as it reads. If that fails, the
		// child reports the slice as unreadable in its next request.
		err := f.keeper.observe(slice, func() (err error) {
			located[n], err = f.weights.Locate(locating, slice)
			return err
		})
		if err != nil {
			release()
			return nil, func() {}, err
		}
		located[n] = withAbsolutePaths(located[n])
	}
	return located, release, nil
}

func withAbsolutePaths(l manifest.Location) manifest.Location {
	l.FormerPath = absolute(l.FormerPath)
	l.Paths = slices.Clone(l.Paths)
	for i, path := range l.Paths {
		l.Paths[i] = absolute(path)
	}
	return l
}
