package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
)

// errClosed is the cause of a normal stop, as opposed to a failure.
var errClosed = errors.New("this node is shutting down")

// own makes the node close a resource when it stops. Resources are closed in the reverse order of these calls.
func (n *Node) own(resource io.Closer) { n.resources = append(n.resources, resource) }

// run runs one part of the node in a goroutine. If the part fails, the whole node stops, because a node with a broken
// part would look alive and do nothing.
func (n *Node) run(name string, part func(context.Context) error) {
	n.tasks.Go(func() {
		if err := part(n.ctx); err != nil {
			n.cancel(fmt.Errorf("the node is stopping, because its %s failed: %w", name, err))
		}
	})
}

// Done returns a channel that is closed when the node has stopped working, because of Close or of a failure. After a
// failure, Close returns the error.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Close leaves the swarm, and makes sure that every complete slice is written to the disk.
func (n *Node) Close() error {
	n.closeOnce.Do(func() { n.closeErr = n.stop() })
	return n.closeErr
}

// stop ends the node's tasks and closes its resources. Its error includes the failure that stopped the node, if one
// did.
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
