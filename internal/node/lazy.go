package node

import "sync"

// Lazy is a node that starts when it is first wanted. A donor's owner may never chat.
type Lazy struct {
	start func() (*Node, error)

	mu     sync.Mutex
	node   *Node
	closed bool
}

// NewLazy returns a node that has not started.
func NewLazy(start func() (*Node, error)) *Lazy { return &Lazy{start: start} }

// Get returns the node, starting it if need be.
func (l *Lazy) Get() (_ *Node, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil, errClosed
	}
	if l.node == nil {
		l.node, err = l.start()
	}
	return l.node, err
}

// Started returns the node, or nil if it has not started.
func (l *Lazy) Started() *Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.node
}

// Close closes the node if it has started, and otherwise sees that it never does.
func (l *Lazy) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if l.node == nil {
		return nil
	}
	return l.node.Close()
}
