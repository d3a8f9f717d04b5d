package tracker

import "sync"

// A priorityMutex is a mutex with one privileged caller, which never waits behind more than one other.
//
// The goroutine that reads the socket speaks for tens of thousands of peers. With a plain mutex it would get one turn
// in every round of the waiters, so a few hundred sessions over TCP, or newcomers, could all but stop it.
type priorityMutex struct {
	// queue is where the other callers wait, so that only one of them at a time waits for held.
	queue sync.Mutex
	held  sync.Mutex
}

func (m *priorityMutex) Lock() {
	m.queue.Lock()
	defer m.queue.Unlock()
	m.held.Lock()
}

// LockFirst is Lock for the goroutine that reads the socket.
func (m *priorityMutex) LockFirst() { m.held.Lock() }

func (m *priorityMutex) Unlock() { m.held.Unlock() }
