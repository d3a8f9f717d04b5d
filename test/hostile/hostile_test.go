//go:build linux

package hostile

import (
	"runtime"
	"testing"
	"time"
)

// fewIdentities keep the attackers, who share the tests' CPU, from being the bottleneck.
const fewIdentities = 24

func TestPromisesHoldUnderAttack(t *testing.T) {
	for _, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			o := trial(t, a.worstIn, a.by(fewIdentities), 1)
			t.Logf("the chat took %v, and the repair %v", o.chats[0], o.repair)
		})
	}
}

// This weighs the whole process's heap, so it does not run in parallel.
func TestUnfinishedFramesHoldLittleMemory(t *testing.T) {
	const mostBytesEach = 600 << 10 // for an attacker's own Host too
	s := newLaunch(t)
	before := heapBytes()
	m := s.unleash(fewIdentities, (*identity).leaveFrameUnfinished)
	s.await("every frame to be left", func() bool { return m.blows.Load() >= fewIdentities })
	time.Sleep(time.Second) // for the seed to read them
	if each := (heapBytes() - before) / fewIdentities; each > mostBytesEach {
		t.Errorf("each identity holds %d kB", each>>10)
	}
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
