package llama

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
)

// readAhead is how many slices are read and verified while one is being sent.
const readAhead = 4

// A feeder answers the child's needs. The zero value is for a child that has the
// whole file, and so has none.
type feeder struct {
	weights engine.Weights
	dense   []int
	buffers [readAhead][]byte
}

// holdDense keeps the dense slices on disk during a chat. The child reads them
// only once, but they must outlast the experts that the chat brings in, or every
// restart would fetch them again.
func (f *feeder) holdDense(ctx context.Context) (release func(), err error) {
	if f.weights == nil {
		return func() {}, nil
	}
	var releases []func()
	release = func() {
		for _, release := range releases {
			release()
		}
	}
	for group := range f.groups(f.dense) {
		held, err := f.weights.Acquire(ctx, group)
		if err != nil {
			release()
			return nil, err
		}
		releases = append(releases, held)
	}
	return release, nil
}

// groups divides slices into as few asks as the disk can hold.
func (f *feeder) groups(all []int) iter.Seq[[]int] {
	return slices.Chunk(all, max(f.weights.MaxAsk(), 1))
}

// feed asks for all the slices together, or for as many as the disk can hold.
// The child copies each into memory, so the disk is then free to evict it.
func (f *feeder) feed(ctx context.Context, need []int, write func([]byte)) error {
	for group := range f.groups(need) {
		release, err := f.weights.Acquire(ctx, group)
		if err != nil {
			return err
		}
		err = f.send(ctx, group, write)
		release()
		if err != nil {
			return err
		}
	}
	return nil
}

// send writes acquired slices in order.
func (f *feeder) send(ctx context.Context, group []int, write func([]byte)) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	// Slice i of the group takes its turn in lane i % readAhead.
	var lanes [readAhead]chan error
	read := func(i int) {
		if i >= len(group) {
			return
		}
		done, buf := make(chan error, 1), &f.buffers[i%readAhead]
		lanes[i%readAhead] = done
		readers.Go(func() {
			var err error
			*buf, err = f.weights.Read(ctx, group[i], *buf)
			done <- err
		})
	}
	for i := range readAhead {
		read(i)
	}
	for i := range group {
		if err := <-lanes[i%readAhead]; err != nil {
			return err
		}
		write([]byte{ipc.SliceFollows})
		write(f.buffers[i%readAhead])
		read(i + readAhead)
	}
	return nil
}
