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
		for _, in := range a.worstIn {
			t.Run(string(in)+"/"+a.name, func(t *testing.T) {
				t.Parallel()
				// A second chat prefetches what the first one used, and so asks in another way.
				o := trial(t, in, a.by(fewIdentities), map[scene]int{launch: 1, settled: 2}[in])
				t.Logf("the chats took %v, and the repair %v", o.chats, o.repair)
			})
		}
	}
}

// This weighs the whole process's heap, so it does not run in parallel.
func TestUnfinishedFramesHoldLittleMemory(t *testing.T) {
	const mostBytesEach = 600 << 10 // for an attacker's own Host too
	s := newLaunch(t)
	before := heapBytes()
	m := s.startBotnet(fewIdentities, (*identity).leaveFrameUnfinished, s.holders())
	s.await("every frame to be left", func() bool { return m.hits.Load() >= fewIdentities })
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
