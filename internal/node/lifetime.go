package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
)

// errClosed is why a node stops when nothing is wrong.
var errClosed = errors.New("this node is shutting down")

// own has the node close a resource when it stops, before those that were opened earlier.
func (n *Node) own(resource io.Closer) { n.resources = append(n.resources, resource) }

// run starts a part. A node with a broken part would look alive and do nothing, so one failure stops them all.
func (n *Node) run(name string, part func(context.Context) error) {
	n.tasks.Go(func() {
		if err := part(n.ctx); err != nil {
			n.cancel(fmt.Errorf("the %s failed: %w", name, err))
		}
	})
}

// Done is closed when the node has stopped working, whether by Close or by a failure, which Close then returns.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Close leaves the swarm, and makes sure that every complete slice is written to the disk.
func (n *Node) Close() error {
	n.closeOnce.Do(func() { n.closeErr = n.stop() })
	return n.closeErr
}

func (n *Node) stop() (err error) {
	n.cancel(errClosed)
	if cause := context.Cause(n.ctx); !errors.Is(cause, errClosed) {
		err = cause
	}
	n.tasks.Wait()
	for _, resource := range slices.Backward(n.resources) {
		err = errors.Join(err, resource.Close())
	}
	return err
}
