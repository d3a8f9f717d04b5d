//go:build linux

package virtual

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are a node's duties in a window.
const (
	idle = iota
	queued
	awake
)

// A rota is the order in which the nodes play a window. Little more than one runs on each core, and wakes the next when it has
// finished. So the busiest, which come first, hardly share their cores, and the window ends with short jobs.
type rota struct {
	length int32
	// called is how many places have been called, and unfinished how many nodes have yet to finish. The runner sleeps on that.
	called     atomic.Int32
	unfinished atomic.Uint32
}

// startRota has some nodes play the window, at most atOnce at a time.
func (s *shared) startRota(ids []int, atOnce int) {
	for place, id := range ids {
		s.sites[place].inRota = id
		s.sites[id].duty.Store(queued)
	}
	s.rota.length = int32(len(ids))
	s.rota.called.Store(0)
	s.rota.unfinished.Store(uint32(len(ids)))
	for range min(atOnce, len(ids)) {
		s.callNext()
	}
}

func (s *shared) callNext() {
	for place := s.rota.called.Add(1) - 1; place < s.rota.length; place = s.rota.called.Add(1) - 1 {
		if duty := &s.sites[s.sites[place].inRota].duty; duty.CompareAndSwap(queued, awake) {
			wake(duty)
			return
		}
	}
}

// awaitDuty returns when node id is to play a window.
func (s *shared) awaitDuty(id int) {
	for duty := &s.sites[id].duty; ; {
		now := duty.Load()
		if now == awake {
			return
		}
		sleepWhile(duty, now)
	}
}

// finishDuty takes node id off the rota, if it is on it.
func (s *shared) finishDuty(id int) {
	was := s.sites[id].duty.Swap(idle)
	if was == awake {
		s.callNext()
	}
	if was != idle && s.rota.unfinished.Add(^uint32(0)) == 0 {
		wake(&s.rota.unfinished)
	}
}

// awaitRota returns when every node has finished the window.
func (s *shared) awaitRota() {
	for left := s.rota.unfinished.Load(); left > 0; left = s.rota.unfinished.Load() {
		sleepWhile(&s.rota.unfinished, left)
	}
}

// These are the operations of futex(2).
const (
	futexWait = 0
	futexWake = 1
)

// sleepWhile waits until a word is woken, unless it no longer has the given value. It may also return early.
func sleepWhile(word *atomic.Uint32, value uint32) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, uintptr(value), 0, 0, 0)
}

func wake(word *atomic.Uint32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1, 0, 0, 0)
}
