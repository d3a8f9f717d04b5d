package llama

import (
	"context"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A feeder answers the child's needs. The zero value is for a child that has the
// whole file, and so has none.
type feeder struct {
	weights engine.Cache
	layout  *manifest.Layout
	keeper  *keeper
}

// holdDense keeps the dense slices on disk during a chat. The child reads them
// only once, but they must outlast the experts that the chat brings in, or every
// restart would fetch them again.
func (f *feeder) holdDense(ctx context.Context) (release func(), err error) {
	if f.weights == nil {
		return func() {}, nil
	}
	return engine.Hold(engine.Groups(f.weights, f.layout.DenseSlices()), func(group []int) (func(), error) { return f.weights.Acquire(ctx, group) })
}

// touch tells the disk that slices are in use, so that it evicts others first.
func (f *feeder) touch(slices []int) { f.weights.Pin(slices)() }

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

// feed asks for all the slices together, or for as many as the disk can hold.
// The child copies each into memory, so the disk is then free to evict it.
func (f *feeder) feed(ctx context.Context, need []int, lanes [ipc.Lanes]*os.File) error {
	var next [ipc.Lanes]int // for each lane, the place in need of its next slice
	for lane := range next {
		next[lane] = lane
	}
	defer func() {
		for lane, pipe := range lanes {
			if next[lane] < len(need) {
				ipc.SendFailure(pipe)
			}
		}
	}()

	acquired := 0
	for group := range engine.Groups(f.weights, need) {
		release, err := f.weights.Acquire(ctx, group)
		if err != nil {
			return err
		}
		acquired += len(group)
		senders, ctx := errgroup.WithContext(ctx)
		for lane, pipe := range lanes {
			senders.Go(func() error {
				for ; next[lane] < acquired && ctx.Err() == nil; next[lane] += ipc.Lanes {
					if err := f.send(ctx, need[next[lane]], pipe); err != nil {
						return err
					}
				}
				return ctx.Err()
			})
		}
		err = senders.Wait()
		release()
		if err != nil {
			return err
		}
	}
	return nil
}

// send writes a slice to a lane.
func (f *feeder) send(ctx context.Context, slice int, lane io.Writer) error {
	return f.keeper.observe(slice, func() error {
		return f.weights.Stream(ctx, slice, func(piece []byte) { ipc.SendPiece(lane, piece) })
	})
}
